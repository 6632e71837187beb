"""With `witness` and no checker, distant workers of one slot are refused as too slow, although they serve.

The transform takes 5 ms and the round trip 72 ms. The canary is pipelined behind its frame, so both end after
85 ms, but the leader counts the round trip twice. The script fails if the stream is refused. --control gives
each worker two slots.
"""

import subprocess
import time
from pathlib import Path

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.tcp_proxy import start_proxy
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]

PLUGIN_PATH = Path(BINARY).parents[1] / "lib/privacy-relay/libopaque_v1.so"
ROUND_TRIP_MS, SERVICE_MS, FRAME_RATE = get_option("round_trip_ms", 72), get_option("service_ms", 5), 5
SETTINGS = (
    f'verifier = "witness"\ntransforms = ["{PLUGIN_PATH}"]\n[worker]\nslot_count = {2 if IS_CONTROL else 1}\n'
    f"service_median_ms = {SERVICE_MS}\nservice_p99_ms = {SERVICE_MS + 2}"
)


def start_proxies(cluster):
    for name in cluster.list_nodes("worker"):
        address = f"{cluster.hosts[name]}:{cluster.ports[name] + 1}"
        cluster.commands[name] += ["--advertise", address]
        start_proxy(address, cluster.get_address(name), lambda *_: ROUND_TRIP_MS / 2000)


def main():
    with LocalCluster(1, 12, 3, SETTINGS, prepare_directory=start_proxies) as cluster:
        time.sleep(3)
        output_path = cluster.directory / "output.json"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--from", 0, "--format", "json", "--output", output_path,
            stdout=subprocess.DEVNULL,
        )
        result = cluster.run_command(
            "publish", "--creator", 1, "--synthetic", "--fps", FRAME_RATE, "--frames", 8 * FRAME_RATE
        )
        if "the workers are too slow" in result.stderr:
            print(result.stderr)
            return True
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
        frames = read_json_lines(output_path)
    verified_count = sum(frame["outcome"] == "verified" for frame in frames)
    print(f"{verified_count} of {len(frames)} frames are verified")
    require_condition(verified_count > 0.75 * len(frames), "the pool cannot serve the stream")
    return False


if __name__ == "__main__":
    run_main(main)
