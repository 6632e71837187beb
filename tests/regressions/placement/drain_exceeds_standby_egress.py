"""A drain moves two streams to one standby that has egress for the viewers of either, but not of both.

Three relays in two failure domains each have egress for 12 viewers. The first has two streams with five
viewers each, the second has eight viewers, and the third none. The first gets SIGTERM. The script fails if an
accepted viewer receives under 90% of the frames in the next 6 s.
With --control the second relay has no viewers either.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


BYTES_PER_SECOND, MEASURED_SECONDS = 375_000, 6
VIEWER_COUNTS = {"relay-0": 5, "relay-1": 0 if IS_CONTROL else 4, "relay-2": 0}  # Of each stream.
SETTINGS = f"[relay]\nmax_egress_bytes_per_second = {12 * BYTES_PER_SECOND}"


def main():
    with LocalCluster(3, 4, 2, SETTINGS) as cluster:
        time.sleep(3)
        publishers = {
            creator: start_publisher(
                cluster, creator, "--bytes-per-second", BYTES_PER_SECOND, "--columns", 4, "--rows", 3
            )
            for creator in range(1, 7)
        }
        primaries = {creator: cluster.find_relays(creator)[0] for creator in publishers}
        require_condition(
            sorted(primaries.values()) == sorted(2 * list(VIEWER_COUNTS)), f"unequal primaries: {primaries}"
        )
        viewers = [
            Viewer(cluster, "cli", creator)
            for creator, primary in primaries.items()
            for _ in range(VIEWER_COUNTS[primary])
        ]

        def count_frames():
            return [sum(outcome == "verified" for _, _, outcome in viewer.frames) for viewer in viewers]

        wait_until(lambda: min(count_frames()) > 120, 20, "120 verified frames for each viewer")
        cluster.terminate_nodes(["relay-0"])
        initial_counts = count_frames()
        time.sleep(MEASURED_SECONDS)
        counts = [count - initial_count for count, initial_count in zip(count_frames(), initial_counts)]
        print(f"placements: {[cluster.find_relays(creator) for creator in publishers]}")
    print(f"frames of each viewer in {MEASURED_SECONDS} s, expected {30 * MEASURED_SECONDS}: {counts}")
    return min(counts) < 0.9 * 30 * MEASURED_SECONDS


if __name__ == "__main__":
    run_main(main)
