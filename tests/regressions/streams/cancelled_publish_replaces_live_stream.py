"""A `publish` that got SIGTERM while it waited for admission still opens its stream, and replaces the
creator's newer one.

The leader is killed. During the election, each creator's first `publish` gets SIGTERM and a second one
starts, as when a phone reconnects to the MediaMTX example. The script fails if a second `publish` ends with
STREAM_REPLACED.
--control ends the first `publish` with SIGKILL.
"""

import signal
import time

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=15, core_count=2)]


CREATORS = range(1, 11)


def check_replacement():
    with create_cluster() as cluster:
        wait_for_admission(cluster)

        def start_publishers():
            return [
                start_command(cluster, "publish", "--creator", creator, "--synthetic", "--frames", 120)
                for creator in CREATORS
            ]

        cluster.kill_node(cluster.find_leader())
        cancelled_publishers = start_publishers()
        time.sleep(0.5)
        for process in cancelled_publishers:
            process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        time.sleep(0.1)
        results = [wait_for_exit(process, 30) for process in start_publishers()]
        for creator, process, result in zip(CREATORS, cancelled_publishers, results):
            print(f"creator {creator}: cancelled {wait_for_exit(process, 30)}, later {result}")
        replaced_count = sum("STREAM_REPLACED" in text for _, text in results)
        if not replaced_count and any(exit_code != 0 for exit_code, _ in results):
            raise RuntimeError("a later publish failed with another error than STREAM_REPLACED")
        print(f"{replaced_count} of {len(results)} later streams were replaced by a cancelled publish")
        return replaced_count > 0


if __name__ == "__main__":
    run_main(check_replacement)
