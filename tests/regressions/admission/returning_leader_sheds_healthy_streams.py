"""A leader that returns from an outage sheds healthy streams again, for a shortage that ended long before.

All workers are paused for 3 s, so the pool is empty. After 2 s of that, the controllers are paused for
12 s, and the relays restore every stream by themselves. The script fails if over 10% of the frames of the 3 s
after the controllers' return are shed. With --control the workers are not paused.
"""

import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.summaries import format_summary, list_frames, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=35)]


def signal_nodes(cluster, role, signal_number):
    for name in cluster.list_nodes(role):
        cluster.signal_node(name, signal_number)


def list_outcomes(records, start_time, end_time):
    return [outcome for _, outcome, _ in list_frames(records, start_time, end_time)]


def main():
    with LocalCluster(3, 4) as cluster:
        wait_for_lease_groups(cluster)
        load = Load(cluster, range(1, 7), timeout=40)
        time.sleep(3)
        if not IS_CONTROL:
            signal_nodes(cluster, "worker", signal.SIGSTOP)
        time.sleep(2)
        signal_nodes(cluster, "controller", signal.SIGSTOP)
        time.sleep(1)
        signal_nodes(cluster, "worker", signal.SIGCONT)
        time.sleep(11)
        return_time = get_time()
        signal_nodes(cluster, "controller", signal.SIGCONT)
        time.sleep(3.5)
        records = load.stop_streams()
    print("3 s before the controllers' return:", format_summary(records, return_time - 3, return_time))
    print("after it:", format_summary(records, return_time))
    require_condition("shed" not in list_outcomes(records, return_time - 3, return_time - 0.2),
                      "streams were still shed before the controllers returned")
    require_condition(IS_CONTROL or {"shed", "no_worker"} & set(list_outcomes(records, 0, return_time)),
                      "no stream lacked workers")
    require_verified_frames(records, return_time - 3, return_time)
    outcomes = list_outcomes(records, return_time, return_time + 3)
    return outcomes.count("shed") > len(outcomes) / 10


if __name__ == "__main__":
    run_main(main)
