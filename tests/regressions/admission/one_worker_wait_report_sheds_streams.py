"""One worker of six that misreports its wait for a slot makes the leader shed streams of a nearly idle pool.

All workers take 40 ms and return correct frames. For 10 s a proxy changes the load fields of worker-0's
results: it reports the attempt's whole time as its wait for a slot, and no busy slot or queue. The script
fails if more than 1% of the frames are black. With --control the proxy changes nothing.
"""

import struct
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.processes import FORK
from harness.summaries import count_blanks, list_frames, print_phases
from harness.variant import Variant
from harness.worker_proxy import start_worker_proxy

VARIANTS = [Variant(seconds=40, core_count=2)]


WAIT_OFFSET, BUSY_SLOTS_OFFSET = 56, 62


def main():
    is_faulty, has_rewritten = FORK.Event(), FORK.Event()

    def rewrite_result(body, dispatch_time):
        if is_faulty.is_set() and not IS_CONTROL:
            struct.pack_into("<I", body, WAIT_OFFSET, int((get_time() - dispatch_time) * 1e6))
            struct.pack_into("<HII", body, BUSY_SLOTS_OFFSET, 0, 0, 0)
            has_rewritten.set()

    def prepare(cluster):
        return start_worker_proxy(cluster, "worker-0", rewrite_result)

    settings = "[worker]\nservice_median_ms = 40\nservice_p99_ms = 45"
    with LocalCluster(2, 6, 3, settings, prepare_directory=prepare) as cluster:
        time.sleep(3)
        leader, capacities = cluster.find_leader(), []
        load = Load(cluster, range(1, 7))
        start_time = get_time()

        def sample_capacity(second_count):
            for _ in range(second_count):
                time.sleep(1)
                metrics = cluster.get_metrics(leader)
                capacities.append((round(metrics["pool_capacity"]), round(metrics["shed_streams"])))

        sample_capacity(4)
        fault_time = get_time()
        is_faulty.set()
        sample_capacity(10)
        is_faulty.clear()
        recovery_time = get_time()
        sample_capacity(15)
        records = load.stop_streams()
    print("(pool_capacity, shed_streams) of each second:", capacities)
    print_phases(
        records, [(start_time, "before"), (fault_time, "worker-0 misreports"), (recovery_time, "after")]
    )
    require_condition(IS_CONTROL or has_rewritten.is_set(), "the proxy rewrote no result")
    return count_blanks(records, fault_time) > len(list_frames(records, fault_time)) / 100


if __name__ == "__main__":
    run_main(main)
