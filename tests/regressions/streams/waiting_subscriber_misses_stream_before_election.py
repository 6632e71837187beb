"""A waiting `subscribe` misses a short stream that ends just before the leader fails.

`subscribe --wait 8` waits for four creators, and `publish --frames 1` exits with 0 for each. The leader is
then killed. The script fails if a subscriber reports that its creator has no live stream. The subscribers are
suspended while the publishers run, so that none locates its stream first; --case=race does not suspend them.
--control kills no controller. --signal=SIGTERM stops the leader gracefully.
"""

import signal

from harness.case import run_main
from harness.client_processes import start_command
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import count_locate_refusals, start_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]
IS_RACE_CASE = get_option("case", "") == "race"


def count_missed_streams(cluster, creators):
    leader = cluster.find_leader()
    subscribers = []
    for creator in creators:
        refusal_count = count_locate_refusals(cluster)
        subscribers.append(
            start_command(cluster, "subscribe", "--creator", creator, "--format", "json", "--wait", 8)
        )
        wait_until(
            lambda: count_locate_refusals(cluster) >= refusal_count + 3, 20, "three refusals"
        )
        if not IS_RACE_CASE:
            subscribers[-1].send_signal(signal.SIGSTOP)
    publishers = [
        start_command(cluster, "publish", "--creator", creator, "--synthetic", "--frames", 1)
        for creator in creators
    ]
    require_condition([process.wait() for process in publishers] == [0] * len(creators), "a publisher failed")
    if not IS_CONTROL:
        cluster.signal_node(leader, signal.Signals[get_option("signal", "SIGKILL")])
    for process in subscribers:
        process.send_signal(signal.SIGCONT)
    results = [wait_for_exit(process, 20) for process in subscribers]
    failures = [messages for exit_code, messages in results if exit_code != 0]
    print(f"{len(failures)} of {len(creators)} subscribers failed", *failures[:1])
    if not IS_CONTROL:
        cluster.processes[leader].wait(40)
        start_nodes(cluster, [leader])
    return len(failures)


def main():
    with create_cluster() as cluster:
        for first_creator in range(1, 41 if IS_RACE_CASE else 5, 4):
            wait_for_admission(cluster)
            if count_missed_streams(cluster, range(first_creator, first_creator + 4)):
                return True
    return False


if __name__ == "__main__":
    run_main(main)
