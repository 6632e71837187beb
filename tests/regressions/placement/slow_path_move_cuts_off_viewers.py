"""A publisher leaves a briefly slow relay for one whose egress is full, and its viewers get no more frames.

Each of two relays has egress for ten viewers, and one stream with nine viewers. For 6 s, one relay's path to
the clients has 80 ms each way. The script fails if an accepted viewer receives under 90% of the frames in the
8 s after that.
With --control the other stream has no viewers.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.relay_proxies import start_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=2)]


VIEWER_COUNT, BYTES_PER_SECOND, MEASURED_SECONDS = 9, 375_000, 8
SETTINGS = f"[relay]\nmax_egress_bytes_per_second = {10 * BYTES_PER_SECOND}"


def main():
    with LocalCluster(2, 4, 3, SETTINGS, is_routed=True) as cluster:
        relays, delays = cluster.list_nodes("relay"), start_proxies(cluster)
        time.sleep(3)
        for creator in (1, 2):
            start_publisher(
                cluster, creator, "--bytes-per-second", BYTES_PER_SECOND, "--columns", 4, "--rows", 3
            )
        primary = cluster.find_relays(1)[0]
        require_condition(primary != cluster.find_relays(2)[0], "both streams have the same primary")
        viewers = [
            Viewer(cluster, "cli", creator)
            for creator in ((1,) if IS_CONTROL else (1, 2))
            for _ in range(VIEWER_COUNT)
        ]

        def count_frames():
            return [len(viewer.frames) for viewer in viewers]

        wait_until(lambda: min(count_frames()) > 90, 20, "90 frames for each viewer")
        for delay in (0.02, 0.04, 0.06, 0.08):  # A single step would count as a silence.
            delays[relays.index(primary)] = delay
            time.sleep(0.25)
        time.sleep(5)
        delays[relays.index(primary)] = 0
        initial_counts = count_frames()
        time.sleep(MEASURED_SECONDS)
        counts = [count - initial_count for count, initial_count in zip(count_frames(), initial_counts)]
        print(f"primary before: {primary}; after: {cluster.find_relays(1)[0]}")
    print(f"frames of each viewer in {MEASURED_SECONDS} s, expected {30 * MEASURED_SECONDS}: {counts}")
    return min(counts) < 0.9 * 30 * MEASURED_SECONDS


if __name__ == "__main__":
    run_main(main)
