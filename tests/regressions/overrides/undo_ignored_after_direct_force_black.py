"""`admin force-black --undo` exits with 0 and prints "was not set", while the creator stays black.

The controllers are down, a direct force-black succeeds, and `--undo` runs as the controllers restart.
It is a fault too if `--undo` fails with "set again", because nobody sets the override while it runs.
With --control, `--undo` starts 6 s after the restart.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.summaries import list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=135, core_count=2)]


CREATORS = range(1, 7)
MAX_ROUND_COUNT = 2 if IS_CONTROL else 8


def main():
    results = []
    with LocalCluster(3, 3) as cluster, ThreadPoolExecutor(len(CREATORS)) as executor:
        load, controllers = Load(cluster, CREATORS, frames_per_second=10), cluster.list_nodes("controller")

        def undo_override(creator):
            code, _, output = cluster.time_command("admin", "force-black", creator, "--undo", "--timeout", 40)
            if code != 0 and "the override was set again" not in output:
                raise RuntimeError(f"--undo exited with {code}: {output}")
            return creator, output

        for _ in range(MAX_ROUND_COUNT):
            time.sleep(3)
            for name in controllers:
                cluster.kill_node(name)
            for creator in CREATORS:
                cluster.run_command(
                    "admin", "force-black", creator, "--relay", cluster.get_address("relay-0")
                ).check_returncode()
            for name in controllers:
                cluster.start_node(name)
            time.sleep(6 if IS_CONTROL else 0.02)
            outputs = list(executor.map(undo_override, CREATORS))
            start_time = get_time() + 1
            time.sleep(5)
            results += [(creator, output, start_time, get_time() - 0.5) for creator, output in outputs]
            if overrides := json.loads(cluster.run_command("admin", "overrides", "--json").stdout):
                print("overrides 5 s after every --undo exited:", overrides)
                break
        records = load.stop_streams()
    has_fault = False
    for creator, output, start_time, end_time in results:
        frames = list_frames(
            [record for record in records if record.creator == creator], start_time, end_time
        )
        forced_count = sum(outcome == "forced" for _, outcome, _ in frames)
        print(f"{output!r}: {forced_count} of {len(frames)} later frames are forced")
        require_condition(frames, f"creator {creator} published no frame after the undo")
        has_fault |= forced_count > 0 or "set again" in output
    return has_fault


if __name__ == "__main__":
    run_main(main)
