"""`publish` gets a final NO_CAPACITY from a healthy, nearly idle pool just after relays restart.

In each of 8 rounds both relays are killed and started again, while new publishers arrive. No worker fails.
The fault is "the healthy workers allow 0". --control restarts no relay.
"""

import time

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=45, core_count=2)]


def main():
    with create_cluster(relay_count=2) as cluster:
        wait_for_admission(cluster)
        refusal_counts, refusals = [], []
        for round_index in range(8):
            publishers = []
            for index in range(60):
                for name in [] if IS_CONTROL else cluster.list_nodes("relay"):
                    if index == 5:
                        cluster.kill_node(name)
                    elif index == 15:
                        cluster.start_node(name)
                publishers.append(
                    start_command(
                        cluster, "publish", "--creator", 100 * round_index + index, "--synthetic",
                        "--frames", 2, "--columns", 1, "--rows", 1,
                    )
                )
                time.sleep(0.02)
            results = [wait_for_exit(process, 30) for process in publishers]
            require_condition(
                any(exit_code == 0 for exit_code, _ in results), f"every publisher failed: {results[-1]}"
            )
            messages = [text for _, text in results if "workers allow 0" in text]
            refusal_counts.append(len(messages))
            refusals += messages
            time.sleep(2)
        print(f"refused publishers of 60 in each round: {refusal_counts}", *refusals[:1])
        return bool(refusals)


if __name__ == "__main__":
    run_main(main)
