"""A stream cannot end while its relay is cut off from the leader alone, although all controllers and the
store work.

`publish` sends 150 frames. After its admission, the link between its primary relay and the leader drops all
packets; the relay keeps its lease through the two followers. The script fails if `publish` does not exit with
0 before it would report the end to the controllers itself, 15 s after its last frame.
With --control the relay is cut off from one follower instead. It requires network namespaces.
"""

import subprocess
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with LocalCluster(3, 4, is_routed=True) as cluster:
        time.sleep(3)
        start_time = get_time()
        publisher = subprocess.Popen(
            cluster.create_command("publish", "--creator", 1, "--synthetic", "--frames", 150),
            preexec_fn=set_parent_death_signal,
        )
        wait_until(cluster.list_streams, 10, "the stream's admission")
        time.sleep(1)
        relay, leader = cluster.find_relays(1)[0], cluster.find_leader()
        controller = next(name for name in cluster.list_nodes("controller") if (name == leader) != IS_CONTROL)
        cluster.set_blocked_pairs([(relay, controller), (controller, relay)])
        exit_code = publisher.wait(90)
        duration = get_time() - start_time
        print(f"publish exited with {exit_code} after {duration:.1f} s; the stream lasts 5 s")
    return exit_code != 0 or duration >= 20


if __name__ == "__main__":
    run_main(main)
