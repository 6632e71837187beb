"""With `witness` and no controller, a relay sheds nothing when one of two failure domains is overloaded.

Each domain has three workers. Two of one domain are killed, and the leader sheds the newest streams. The
controllers are then killed. The script fails if the two oldest streams lose over 5% of their frames from 8 s
after that. --controllers-first kills the controllers before the workers. --control also kills two workers of
the other domain, which leaves the same capacity.
"""

import collections
import sys
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=30, core_count=2),
    Variant("--controllers-first", seconds=30, core_count=2),
]
SETTINGS = 'verifier = "witness"\n[worker]\nslot_count = 4\nservice_median_ms = 20\nservice_p99_ms = 26'
STREAM_COUNT, OLDEST_COUNT = 11, 2


def count_outcomes(viewers, seconds):
    start_indexes = [len(viewer.frames) for viewer in viewers]
    time.sleep(seconds)
    counters = [
        collections.Counter(outcome for _, _, outcome in viewer.frames[index:])
        for viewer, index in zip(viewers, start_indexes)
    ]
    black_counts = [counter.total() - counter["verified"] for counter in counters]
    print(f"{dict(sum(counters, collections.Counter()))}; black frames, oldest stream first: {black_counts}")
    return sum(counters[:OLDEST_COUNT], collections.Counter())


def main():
    with LocalCluster(2, 6, 2, SETTINGS) as cluster:
        time.sleep(3)
        publishers, viewers = [], []
        for creator in range(1, STREAM_COUNT + 1):
            publishers.append(start_publisher(cluster, creator, "--columns", 4, "--rows", 4))
            viewers.append(Viewer(cluster, "cli", creator))
        before = count_outcomes(viewers, 3)
        require_condition(before["verified"] > 0.95 * before.total(), f"before the faults: {before}")
        groups = [
            [f"worker-{index}" for index in ((0, 1, 2, 3) if IS_CONTROL else (0, 2))],
            cluster.list_nodes("controller"),
        ]
        for names in reversed(groups) if "--controllers-first" in sys.argv else groups:
            for name in names:
                cluster.kill_node(name)
            time.sleep(3)
        time.sleep(5)
        after = count_outcomes(viewers, 6)
    require_condition(after.total() > 0, "the oldest streams have no output")
    return after["verified"] < 0.95 * after.total()


if __name__ == "__main__":
    run_main(main)
