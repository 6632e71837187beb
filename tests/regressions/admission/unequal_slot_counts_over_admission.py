"""With workers of unequal slot counts, admitted streams are partly black although no node fails.

One worker has 40 slots and 17 have one. Admission counts all slots, but a stream uses only the six workers of
its affinity set, which ignored their size. Streams start until one is refused. The script fails if over 1% of
their frames are black afterwards. With --control each worker has 3 slots.
"""

import collections
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=3)]
SLOT_COUNTS = [3] * 18 if IS_CONTROL else [40] + [1] * 17
SETTINGS = "[worker]\nslot_count = 1\nservice_median_ms = 30\nservice_p99_ms = 39"
MAX_STREAM_COUNT, MEASURED_SECONDS = 70, 6


def write_worker_configs(cluster):
    for index, slot_count in enumerate(SLOT_COUNTS):
        path = cluster.directory / f"worker-{index}.toml"
        path.write_text(
            cluster.config_path.read_text().replace("slot_count = 1", f"slot_count = {slot_count}")
        )
        cluster.commands[f"worker-{index}"][3] = str(path)


def start_streams_until_refusal(cluster):
    streams = []
    for creator in range(1, MAX_STREAM_COUNT + 1):
        try:
            publisher = start_publisher(cluster, creator, "--columns", 4, "--rows", 4)
        except RuntimeError as error:
            require_condition("NO_CAPACITY" in str(error), str(error))
            break
        streams.append((publisher, Viewer(cluster, "cli", creator)))
        time.sleep(0.15)
    return streams


def main():
    with LocalCluster(2, len(SLOT_COUNTS), 3, SETTINGS, prepare_directory=write_worker_configs) as cluster:
        time.sleep(3)
        streams = start_streams_until_refusal(cluster)
        start_time = time.monotonic()
        time.sleep(MEASURED_SECONDS)
        counters = [
            collections.Counter(outcome for arrival, _, outcome in viewer.frames[:] if arrival >= start_time)
            for _, viewer in streams
        ]
        print(cluster.run_command("status").stdout)
    total = sum(counters, collections.Counter())
    print(f"{len(streams)} streams admitted: {dict(total)}")
    print("black frames of each stream:", [counter.total() - counter["verified"] for counter in counters])
    require_condition(len(streams) >= 10 and total["verified"], "fewer than 10 streams, or no verified frame")
    return total.total() - total["verified"] > total.total() / 100


if __name__ == "__main__":
    run_main(main)
