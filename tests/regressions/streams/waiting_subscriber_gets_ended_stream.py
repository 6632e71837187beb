"""`subscribe --wait` exits with 0 and no frame, on a stream that had ended before the command started.

The controllers are killed, and a stream of 30 frames ends. `subscribe --wait 30` starts 1 s later. The
controllers restart, and the creator publishes 60 frames, which the subscriber must receive.
--control kills the controllers only after the first stream's end.
"""

import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import kill_nodes, run_checked, start_nodes, wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        output_path, controllers = cluster.directory / "frames.json", cluster.list_nodes("controller")
        publisher = start_publisher(cluster, 1, "--frames", 30)
        if IS_CONTROL:
            publisher.wait()
        kill_nodes(cluster, controllers)
        time.sleep(get_option("outage", 2))
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 30, "--format", "json", "--output", output_path
        )
        start_nodes(cluster, controllers)
        print("first publisher:", wait_for_exit(publisher, 25))
        wait_for_admission(cluster)
        run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 60)
        print("subscriber:", wait_for_exit(subscriber, 10))
        return len(read_json_lines(output_path)) != 60


if __name__ == "__main__":
    run_main(main)
