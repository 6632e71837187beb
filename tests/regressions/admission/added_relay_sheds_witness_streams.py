"""With `witness` and a transform without a checker, an additional relay makes admitted streams black.

Admission fills the pool. Three more relays start and the leader rebalances, which must not change the
dispatches that a frame needs. The script fails if over 2% of the frames are black afterwards, or if the
load has grown by 10%. --control starts no relay.
"""

import collections
import re
import subprocess
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.processes import start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, core_count=3)]


PLUGIN_PATH = Path(BINARY).parents[1] / "lib/privacy-relay/libopaque_v1.so"
SETTINGS = (
    f'verifier = "witness"\ntransforms = ["{PLUGIN_PATH}"]\n'
    f"[worker]\nslot_count = {get_option('slot_count', 12)}\nservice_median_ms = 10\nservice_p99_ms = 12"
)
RELAY_COUNT, STREAM_COUNT = get_option("relay_count", 2), get_option("stream_count", 27)


def start_stream(cluster, creator):
    return start_program(
        *cluster.create_command(
            "publish", "--creator", creator, "--synthetic", "--fps", 100, "--columns", 4, "--rows", 2
        ),
        stderr=subprocess.DEVNULL,
    )


def count_frames(cluster):
    counts = collections.Counter()
    for name in cluster.list_nodes("relay"):
        for key, value in cluster.get_metrics(name).items():
            if key.startswith(("verified_frames_total", "black_frames_total")):
                counts[key] += int(value)
    return counts


def measure_black_share(cluster):
    first_counts = count_frames(cluster)
    time.sleep(8)
    counts = count_frames(cluster) - first_counts
    status_lines = cluster.run_command("status").stdout.splitlines()
    print(dict(counts), *(line for line in status_lines if line.startswith(("streams:", "load:"))), sep="\n")
    return 1 - counts["verified_frames_total"] / counts.total()


def get_admitted_load(cluster):
    return int(re.search(r"(\d+) dispatches/s admitted", cluster.run_command("status").stdout)[1])


def main():
    with LocalCluster(RELAY_COUNT, 6, 3, SETTINGS) as cluster:
        time.sleep(3)
        publishers = {}
        for creator in [*range(1, STREAM_COUNT + 1)] * 3:
            if creator not in publishers or publishers[creator].poll() is not None:
                publishers[creator] = start_stream(cluster, creator)
                time.sleep(0.4)
        time.sleep(2)
        print(f"{len(cluster.list_streams())} streams are admitted")
        require_condition(measure_black_share(cluster) < 0.02, "over 2% of the frames are black at the start")
        initial_load = get_admitted_load(cluster)
        for index in range(0 if IS_CONTROL else 3):
            cluster.start_node(cluster.define_node("relay", RELAY_COUNT + index))
        time.sleep(get_option("wait_seconds", 10))
        return measure_black_share(cluster) > 0.02 or get_admitted_load(cluster) > 1.1 * initial_load


if __name__ == "__main__":
    run_main(main)
