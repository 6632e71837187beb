"""`admin force-black --undo` prints "was not set" and exits with 0, while the creator stays black.

The controllers are partitioned from every node for less than a lease. A direct force-black succeeds, and
`--undo` starts before the partition ends. A false "set again" is a fault too.
--control: `--undo` starts 6 s after the partition has ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.summaries import list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=60)]
CREATORS = range(1, 6)
PARTITION_SECONDS = 2


def main():
    results = {}
    with LocalCluster(3, 2, is_routed=True) as cluster, ThreadPoolExecutor(1) as executor:
        load = Load(cluster, CREATORS, frames_per_second=10)

        def undo_override(creator):
            time.sleep(PARTITION_SECONDS + 6 if IS_CONTROL else 0)
            return cluster.time_command("admin", "force-black", creator, "--undo", "--timeout", 40)

        for creator in CREATORS:
            time.sleep(5)
            end_time = get_time() + PARTITION_SECONDS
            cluster.set_blocked_pairs(create_pairs(
                cluster.list_nodes("controller"),
                [name for name in cluster.commands if not name.startswith("controller")],
            ))
            run_checked(cluster, "admin", "force-black", creator, "--relay", cluster.get_address("relay-0"))
            future = executor.submit(undo_override, creator)
            time.sleep(max(0, end_time - get_time()))
            cluster.set_blocked_pairs([])
            results[creator] = future.result()
        start_time = get_time() + 1
        time.sleep(4)
        records = load.stop_streams()
    has_fault = False
    for creator, result in results.items():
        exit_code, _, output = result
        require_condition(exit_code == 0 or "set again" in output, f"--undo returned {result}")
        frames = list_frames([record for record in records if record.creator == creator], start_time)
        require_condition(frames, f"creator {creator} published no frame after the undo")
        forced_count = sum(outcome == "forced" for _, outcome, _ in frames)
        print(f"{result}: {forced_count} of {len(frames)} later frames are forced")
        has_fault |= forced_count > 0
    return has_fault


if __name__ == "__main__":
    run_main(main)
