"""With `witness`, a transform without a checker and workers of one slot, an idle pool emits only black.

The transform takes 75 ms. The canary that follows each frame waits for
that frame's slot, so it ends after the deadline. The script fails if over 25% of the frames of one admitted
stream are black, so the stream must be refused with that cause. --control gives each worker two slots.
"""

import collections
import json
import subprocess
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.processes import start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


PLUGIN_PATH = Path(BINARY).parents[1] / "lib/privacy-relay/libopaque_v1.so"
SERVICE_MS, FRAME_RATE = get_option("service_ms", 75), get_option("frame_rate", 5)
SETTINGS = (
    f'verifier = "witness"\ntransforms = ["{PLUGIN_PATH}"]\n[worker]\n'
    f"slot_count = {get_option('slot_count', 2 if IS_CONTROL else 1)}\n"
    f"service_median_ms = {SERVICE_MS}\nservice_p99_ms = {SERVICE_MS + 2}"
)


def main():
    with LocalCluster(1, 12, 3, SETTINGS) as cluster:
        time.sleep(3)
        output_path = cluster.directory / "output.json"
        subscriber = start_program(
            *cluster.create_command(
                "subscribe", "--creator", 1, "--from", 0, "--format", "json", "--output", output_path
            ),
            stderr=subprocess.DEVNULL,
        )
        result = cluster.run_command(
            "publish", "--creator", 1, "--synthetic", "--fps", FRAME_RATE, "--frames", 12 * FRAME_RATE
        )
        if "the workers are too slow" in result.stderr and not IS_CONTROL:
            print(result.stderr)
            return False
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
        frames = list(map(json.loads, output_path.read_text().splitlines()))
    reasons = collections.Counter(frame["reason"] for frame in frames if frame["outcome"] != "verified")
    print(f"{reasons.total()} of {len(frames)} frames are black {dict(reasons)}")
    return reasons.total() > 0.25 * len(frames)


if __name__ == "__main__":
    run_main(main)
