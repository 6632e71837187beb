"""After a change of leader, `subscribe --wait` gets a stream that had ended before it started, as black.

The followers are paused while a stream of 60 frames ends. `subscribe --wait 30` starts 1 s later. The
followers continue, the leader is killed, and the creator publishes 45 frames, which the subscriber must get.
--control pauses no follower. --paused-count=1 pauses only one.
"""

import collections
import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import run_checked, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        output_path, leader = cluster.directory / "frames.json", cluster.find_leader()
        followers = [name for name in cluster.list_nodes("controller") if name != leader]
        paused_followers = [] if IS_CONTROL else followers[: get_option("paused-count", 2)]
        publisher = start_publisher(cluster, 1, "--frames", 60)
        time.sleep(1.7)
        for name in paused_followers:
            cluster.signal_node(name, signal.SIGSTOP)
        require_condition(wait_for_exit(publisher, 20)[0] == 0, "the first publisher failed")
        time.sleep(1)
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 30, "--format", "json", "--output", output_path
        )
        time.sleep(2)
        for name in paused_followers:
            cluster.signal_node(name, signal.SIGCONT)
        time.sleep(2)
        cluster.kill_node(leader)
        wait_for_admission(cluster)
        run_checked(cluster, "publish", "--creator", 1, "--synthetic", "--frames", 45)
        exit_code, messages = wait_for_exit(subscriber, 10)
        print("subscriber:", exit_code, messages)
        frames = read_json_lines(output_path)
        outcomes = collections.Counter(frame.get("reason", "verified") for frame in frames)
        print("frames:", dict(outcomes), "paused:", paused_followers, "leader:", cluster.find_leader())
        return exit_code != 0 or outcomes.total() != 45 or not outcomes["verified"]


if __name__ == "__main__":
    run_main(main)
