"""A relay that restarts while every worker is wrong doubles the quarantine of the recovered pool everywhere.

It defers its binding verdicts until its first correct canary, and then publishes them with an age of 0. The
workers recover just after that relay has seen their wrong canaries. The script fails if a stream on other
relays is black for over 2.5 s after that; a quarantine takes 1.6 s. With --control no relay restarts.
"""

import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import wait_for_lease_groups
from harness.summaries import list_frames, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]

MAX_BLACK_SECONDS = 2.5


def main():
    with LocalCluster(3, 3) as cluster:
        wait_for_lease_groups(cluster)
        load = Load(cluster, [1])
        relay = next(name for name in cluster.list_nodes("relay") if name not in cluster.find_relays(1))
        workers = cluster.list_nodes("worker")

        def count_wrong_canaries():
            return sum(cluster.get_metrics(name).get('canaries_total{outcome="wrong"}', 0)
                       for name in (cluster.list_nodes("relay") if IS_CONTROL else [relay]))

        for worker in workers:
            cluster.set_fault(worker, "garbage")
        if not IS_CONTROL:
            cluster.kill_node(relay)
            cluster.start_node(relay)
        wait_until(lambda: count_wrong_canaries() >= len(workers), 20, "a wrong canary of each worker")
        for worker in workers:
            cluster.set_fault(worker, "none")
        recovery_time = get_time()
        time.sleep(7)
        records = load.stop_streams()
        require_verified_frames(records, recovery_time + 5)
        seconds = next(time for time, outcome, _ in list_frames(records, recovery_time + 0.2)
                       if outcome == "ok") - recovery_time
        print(f"the first verified frame came {seconds:.2f} s after the workers had recovered")
        return seconds > MAX_BLACK_SECONDS


if __name__ == "__main__":
    run_main(main)
