"""`subscribe --grace` exits with 0 without a stream, if no leader had answered before that stream's grant.

The subscriber starts while the leader is paused, and is suspended. A stream starts and ends normally, and the
leader is killed. The subscriber continues, receives the creator's next stream, and must have both or fail.
--control kills no leader.
"""

import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked, wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        path, leader = cluster.directory / "output.json", cluster.find_leader()
        cluster.signal_node(leader, signal.SIGSTOP)
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 20, "--grace", 10, "--format", "json",
            "--output", path,
        )
        time.sleep(1)
        subscriber.send_signal(signal.SIGSTOP)
        time.sleep(2)
        cluster.signal_node(leader, signal.SIGCONT)
        time.sleep(2)
        run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 5)
        if not IS_CONTROL:
            cluster.kill_node(cluster.find_leader())
        time.sleep(3)
        subscriber.send_signal(signal.SIGCONT)
        time.sleep(1)
        run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 5)
        exit_code, messages = wait_for_exit(subscriber, 30)
        frame_count = len(read_json_lines(path))
        print(f"exit code {exit_code}, {frame_count} of 10 frames: {messages}")
        return exit_code == 0 and frame_count != 10


if __name__ == "__main__":
    run_main(main)
