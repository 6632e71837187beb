"""`subscribe` omits the first frames of a stream that it waited for, if it began without a leader.

Each subscriber starts 0.5 s before its publisher, during an election. With --control, the leader is not
killed.
"""

import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=20, core_count=2)]


FRAME_COUNT = 90
CREATORS = range(1, 13)


def main():
    with LocalCluster(3, 3) as cluster:
        time.sleep(3)

        def start_client(*arguments):
            return subprocess.Popen(
                cluster.create_command(*arguments), text=True, stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL, preexec_fn=set_parent_death_signal,
            )

        if not IS_CONTROL:
            cluster.kill_node(cluster.find_leader())
        subscribers = [
            start_client("subscribe", "--creator", creator, "--format", "json") for creator in CREATORS
        ]
        time.sleep(0.5)
        publishers = [
            start_client("publish", "--creator", creator, "--synthetic", "--frames", FRAME_COUNT)
            for creator in CREATORS
        ]
        counts = [len(subscriber.communicate(timeout=80)[0].splitlines()) for subscriber in subscribers]
        if any(process.wait(30) != 0 for process in publishers + subscribers):
            raise RuntimeError("a client exited with an error")
    print(f"frames received, of {FRAME_COUNT}:", counts)
    return min(counts) < FRAME_COUNT


if __name__ == "__main__":
    run_main(main)
