"""`subscribe --grace` exits with 0 although it has missed a stream whose publisher crashed.

The subscriber records one stream and is suspended. The creator's next stream has frames for 2 s, its
publisher is killed, and the leader ends it 10 s later. The subscriber continues after 19 s, with --grace 90.
--control does not suspend it.
"""

import json
import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=100)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        output_path = cluster.directory / "frames.json"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--grace", 90, "--format", "json", "--output", output_path
        )
        wait_for_exit(start_publisher(cluster, 1, "--frames", 30), 30)
        require_condition(any(b"next stream" in line for line in subscriber.stderr), "subscribe did not wait")
        if not IS_CONTROL:
            subscriber.send_signal(signal.SIGSTOP)
        publisher = start_publisher(cluster, 1)
        time.sleep(2)
        publisher.kill()
        time.sleep(17)
        subscriber.send_signal(signal.SIGCONT)
        exit_code, messages = wait_for_exit(subscriber, 100)
        stream_count = len({frame["stream_id"] for frame in read_json_lines(output_path)})
        print(f"exit code {exit_code}, {stream_count} of 2 streams: {json.dumps(messages)}")
        return exit_code == 0 and stream_count < 2


if __name__ == "__main__":
    run_main(main)
