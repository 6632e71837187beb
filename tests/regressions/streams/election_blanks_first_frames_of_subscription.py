"""A subscription that starts during an election gets verified frames as black.

The leader is paused as soon as a stream is open, and `subscribe --from 0` starts. A follower that forwarded
the lookup to it would wait for 1 s, and the relay retains 500 ms. The script fails if over 15 frames are
`not_retained`.
--control pauses no controller.
"""

import signal

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    with LocalCluster(2, 3) as cluster:
        wait_for_admission(cluster)
        leader = cluster.find_leader()
        start_publisher(cluster, 1)
        if not IS_CONTROL:
            cluster.signal_node(leader, signal.SIGSTOP)
        viewer = Viewer(cluster, "cli", 1)
        wait_until(lambda: "verified" in [frame[2] for frame in list(viewer.frames)], 40, "a verified frame")
        black_count = sum(frame[2] == "not_retained" for frame in list(viewer.frames))
        print(f"{black_count} frames were not retained")
        return black_count > 15


if __name__ == "__main__":
    run_main(main)
