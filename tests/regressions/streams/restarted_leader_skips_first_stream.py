"""`subscribe --grace` exits with 0 without its first stream, while a restarted leader reads the ends.

The log of stream ends is full. The subscriber waits for the creator and is suspended. One stream ends
normally, and a second one starts. The controllers restart, and the subscriber continues. It must have both
streams or exit with 1. The restarted controllers' round trip to the store is 60 ms, or --delay-ms.
--control: the subscriber continues once the controllers have read the log.
"""

import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import (
    count_locate_refusals, run_checked, start_nodes_without_waiting, wait_for_admission,
)
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant
from restarted_leader_denies_stored_end import STORE_DELAY_SECONDS, add_store_proxies, write_empty_batches

VARIANTS = [Variant(seconds=35)]


def main():
    with LocalCluster(3, 2, prepare_directory=add_store_proxies) as cluster:
        write_empty_batches(cluster)
        wait_for_admission(cluster)
        controllers = cluster.list_nodes("controller")
        refusal_count = count_locate_refusals(cluster)
        path = cluster.directory / "output.json"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 60, "--grace", 3, "--format", "json",
            "--output", path,
        )
        wait_until(lambda: count_locate_refusals(cluster) >= refusal_count + 2, 20, "two refusals")
        subscriber.send_signal(signal.SIGSTOP)
        run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 30)
        publisher = start_publisher(cluster, 1)
        time.sleep(1)
        cluster.terminate_nodes(controllers)
        STORE_DELAY_SECONDS.value = get_option("delay-ms", 60) / 1000
        start_nodes_without_waiting(cluster, controllers)
        time.sleep(12 if IS_CONTROL else 0)
        subscriber.send_signal(signal.SIGCONT)
        time.sleep(12)
        publisher.terminate()
        require_condition(publisher.wait(30) == 0, "the second publisher failed")
        exit_code, messages = wait_for_exit(subscriber, 70)
        stream_count = len({frame["stream_id"] for frame in read_json_lines(path)})
        print(f"exit code {exit_code}, {stream_count} of 2 streams: {messages}")
        require_condition(stream_count, "the subscriber received no stream")
        return exit_code == 0 and stream_count < 2


if __name__ == "__main__":
    run_main(main)
