"""SIGTERM to a stream's primary and, 5 to 20 ms later, to its standby blanks verified frames.

Four relays carry 16 streams. Up to 12 times, two relays are drained and restarted, so two others are always
ready. The script fails if a viewer gets a `not_retained` frame. With --control the second SIGTERM follows
after 1 s.
"""

import collections
import json
import signal
import subprocess
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=70, core_count=2)]


CREATORS = range(1, 17)


def main():
    with LocalCluster(4, 6, 4, "[worker]\nservice_median_ms = 50\nservice_p99_ms = 55") as cluster:
        time.sleep(3)
        paths = [cluster.directory / f"viewer-{creator}.json" for creator in CREATORS]
        clients = [
            subprocess.Popen(
                cluster.create_command(*arguments, "--creator", creator), stdout=stdout,
                stderr=subprocess.DEVNULL, preexec_fn=set_parent_death_signal,
            )
            for creator, path in zip(CREATORS, paths)
            for arguments, stdout in (
                (["subscribe", "--format", "json"], path.open("w")),
                (["publish", "--synthetic"], None),
            )
        ]

        def count_outcomes():
            return collections.Counter(
                json.loads(line).get("reason", "verified")
                for path in paths
                for line in path.read_text().splitlines()[:-1]
            )

        wait_until(
            lambda: all(path.read_text().count("\n") > 60 for path in paths), 20, "60 frames for each viewer"
        )
        initial_counts = count_outcomes()
        for gap_seconds in [1] * 4 if IS_CONTROL else [0.01, 0.02, 0.005] * 4:
            relays = collections.Counter(
                tuple(cluster.find_relays(creator)) for creator in CREATORS
            ).most_common(1)[0][0]
            cluster.signal_node(relays[0], signal.SIGTERM)
            time.sleep(gap_seconds)
            cluster.signal_node(relays[1], signal.SIGTERM)
            for name in relays:
                cluster.processes[name].wait(40)
                cluster.start_node(name)
            cluster.wait_until_ready()
            time.sleep(3)
            if (count_outcomes() - initial_counts)["not_retained"]:
                break
        counts = count_outcomes() - initial_counts
        for process in clients:
            process.kill()
    print(dict(counts))
    require_condition(counts["verified"] > counts.total() / 2, "at most half of the frames are verified")
    return counts["not_retained"] > 0


if __name__ == "__main__":
    run_main(main)
