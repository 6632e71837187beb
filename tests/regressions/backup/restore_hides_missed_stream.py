"""`subscribe --grace` exits with 0 although it missed a stream that ran between a backup and its restore.

The subscriber receives one stream and is suspended. After a backup, a second stream starts and ends. The
store is restored, a third stream runs, and the subscriber continues. It must have all three streams, or exit
with 1.
--control omits the restore.
"""

import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked, wait_for_admission
from harness.processes import wait_for_exit
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


def publish_stream(cluster):
    run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 15)


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        output_path, backup_path = cluster.directory / "output.json", cluster.directory / "faces.backup"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 30, "--grace", 25, "--format", "json",
            "--output", output_path,
        )
        time.sleep(1)
        publish_stream(cluster)
        wait_until(lambda: len(read_json_lines(output_path)) == 15, 10, "the output of the first stream")
        time.sleep(1)
        subscriber.send_signal(signal.SIGSTOP)
        run_checked(cluster, "backup", "--output", backup_path)
        publish_stream(cluster)
        if not IS_CONTROL:
            prepare_restore(cluster)
            run_checked(cluster, "restore", "--input", backup_path, *copy_change_records(cluster))
            finish_restore(cluster)
            wait_for_admission(cluster)
        subscriber.send_signal(signal.SIGCONT)
        time.sleep(1)
        publish_stream(cluster)
        exit_code, messages = wait_for_exit(subscriber, 60)
        stream_count = len({frame["stream_id"] for frame in read_json_lines(output_path)})
        print(f"exit code {exit_code}, {stream_count} of 3 streams: {messages}")
        return exit_code == 0 and stream_count < 3


if __name__ == "__main__":
    run_main(main)
