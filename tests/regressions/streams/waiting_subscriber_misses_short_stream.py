"""A `subscribe` that is already waiting misses a stream of one or two frames.

For each of 20 creators, `subscribe --wait 3` starts first. `publish --frames 1` then exits with 0, but the
subscriber usually receives nothing and fails with "has no live stream". --control publishes 15 frames.
"""

import random
import time

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        subscribers = []
        for creator in range(1, 21):
            subscribers.append(
                start_command(cluster, "subscribe", "--creator", creator, "--format", "json", "--wait", 3)
            )
            time.sleep(random.uniform(0.3, 0.4))
            cluster.run_command(
                "publish", "--creator", creator, "--synthetic", "--frames", 15 if IS_CONTROL else 1
            ).check_returncode()
        failures = [
            messages
            for exit_code, messages in (wait_for_exit(process, 10) for process in subscribers)
            if exit_code != 0
        ]
        print(f"{len(failures)} of {len(subscribers)} subscribers failed", *failures[:1])
        return bool(failures)


if __name__ == "__main__":
    run_main(main)
