"""With `witness`, an idle pool refuses a stream that fits, for ever, after subtle faults have ended.

A relay's predicted quorum expires by its count of results, and an idle relay has none. A small stream ends
during subtle faults. The script fails if the recovered, idle pool refuses a stream at 85% of its limit after
--idle_seconds. --control injects no fault.
"""

import time
from pathlib import Path

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]

PLUGIN_PATH = Path(BINARY).parents[1] / "lib/privacy-relay/libopaque_v1.so"
FRAME_RATE, IDLE_SECONDS = get_option("frame_rate", 45), get_option("idle_seconds", 8)
FAULT_PROBABILITY = get_option("fault_probability", 0.08)
SETTINGS = (
    f'verifier = "witness"\ntransforms = ["{PLUGIN_PATH}"]\n[worker]\nslot_count = 2\n'
    "service_median_ms = 35\nservice_p99_ms = 37"
)


def create_arguments(frame_rate, seconds):
    return "publish", "--creator", 1, "--synthetic", "--fps", frame_rate, "--frames", seconds * frame_rate


def main():
    with LocalCluster(1, get_option("worker_count", 4), 2, SETTINGS) as cluster:
        def print_room(label):
            room = cluster.get_metrics(cluster.find_leader()).get("remaining_capacity")
            print(f"remaining capacity {label}: {room}")

        time.sleep(4)
        print_room("before the faults")
        publisher = start_command(cluster, *create_arguments(20, 10))
        time.sleep(2)
        for name in cluster.list_nodes("worker"):
            cluster.set_fault(name, "none" if IS_CONTROL else "skip_face", probability=FAULT_PROBABILITY)
        log = publisher.communicate(timeout=30)[1]
        require_condition(publisher.returncode == 0, log)
        for name in cluster.list_nodes("worker"):
            cluster.set_fault(name, "none")
        time.sleep(IDLE_SECONDS)
        print_room("after the recovery")
        print(cluster.run_command("status").stdout.split("controller ")[0])
        result = cluster.run_command(*create_arguments(FRAME_RATE, 3))
        print(result.stderr)
        require_condition(result.returncode == 0 or "capacity" in result.stderr.lower(), result.stderr)
        return result.returncode != 0


if __name__ == "__main__":
    run_main(main)
