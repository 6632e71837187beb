"""A new leader tells new subscribers "no live stream" for a stream that is live and ends normally.

The leader and both relays of the stream restart together. Subscribers that start during the election get the
final error UNKNOWN_STREAM if they ask before the publisher has resumed. With --control, only the leader
restarts.
"""

import subprocess
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=55, core_count=2)]


MAX_ROUND_COUNT = 2 if IS_CONTROL else 4
SUBSCRIBER_COUNT = 10


def main():
    with LocalCluster(6, 3) as cluster:

        def start_client(*arguments):
            return subprocess.Popen(
                cluster.create_command(*arguments, "--creator", 1), text=True, stderr=subprocess.PIPE,
                stdout=subprocess.DEVNULL, preexec_fn=set_parent_death_signal,
            )

        for _ in range(MAX_ROUND_COUNT):
            time.sleep(3)
            publisher = start_client("publish", "--synthetic", "--frames", 240)
            wait_until(
                lambda: any(stream["is_active"] for stream in cluster.list_streams()), 15, "an active stream"
            )
            names = [cluster.find_leader()] + ([] if IS_CONTROL else cluster.find_relays(1))
            for name in names:
                cluster.kill_node(name)
            for name in names[1:]:
                cluster.start_node(name)
            subscribers = [start_client("subscribe", "--wait", 0) for _ in range(SUBSCRIBER_COUNT)]
            denial_count = sum(
                "has no live stream" in subscriber.communicate(timeout=80)[1] for subscriber in subscribers
            )
            output = publisher.communicate(timeout=80)[1]
            if publisher.returncode != 0:
                raise RuntimeError(f"publish exited with {publisher.returncode}: {output}")
            print(
                f"publish exited with 0; {denial_count} of {SUBSCRIBER_COUNT} subscribers got UNKNOWN_STREAM"
            )
            if denial_count:
                return True
            require_condition(
                any(subscriber.returncode == 0 for subscriber in subscribers), "every subscriber failed"
            )
            cluster.start_node(names[0])
    return False


if __name__ == "__main__":
    run_main(main)
