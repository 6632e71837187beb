"""`subscribe --grace` exits with 1 after a complete stream, if the leader has changed a moment before.

The leader is killed, and another creator's stream ends during the election. The new leader reserves that
stream's load for 5 s, and meanwhile answers UNAVAILABLE for every creator without a stream. The subscriber's
stream ends normally 2 s after the kill, or with --grace=6 at once.
--control kills no controller.
"""

import re
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=25), Variant("--grace=6", seconds=25)]
GRACE_SECONDS = get_option("grace", 3)


def finish_stream(publisher):
    publisher.terminate()
    exit_code, messages = wait_for_exit(publisher, 20)
    require_condition(exit_code == 0, f"publish printed {messages!r}")
    return int(re.search(r"published (\d+) frames", messages)[1])


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        path, leader = cluster.directory / "output.json", cluster.find_leader()
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--grace", GRACE_SECONDS, "--format", "json",
            "--output", path,
        )
        time.sleep(0.5)
        publisher, other_publisher = start_publisher(cluster, 1), start_publisher(cluster, 2)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.kill_node(leader)
        other_publisher.terminate()
        time.sleep(2 if GRACE_SECONDS < 5 else 0)
        frame_count = finish_stream(publisher)
        exit_code, messages = wait_for_exit(subscriber, 30)
        require_condition(len(read_json_lines(path)) == frame_count, f"frames are missing: {messages}")
        print(f"exit code {exit_code} after all {frame_count} frames: {messages}")
        return exit_code != 0


if __name__ == "__main__":
    run_main(main)
