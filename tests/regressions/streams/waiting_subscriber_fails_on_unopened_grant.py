"""A waiting `subscribe` fails without a frame, although only one stream was ever opened.

A publisher gets a grant and disappears before it opens the stream. The creator goes live 1 s later, or with
--expired after that grant has expired.
--control: no abandoned grant.
"""

import asyncio
import subprocess
import sys
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=15), Variant("--expired", seconds=35)]


def main():
    with LocalCluster(3, 3) as cluster:
        subscriber = subprocess.Popen(
            cluster.create_command("subscribe", "--creator", 1, "--wait", 60, "--format", "json"),
            text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
        )
        time.sleep(4)
        if not IS_CONTROL:
            request = client.messages.AdmitRequest(0, cluster.create_token("publish", 1), 1, 30, 380_000)
            asyncio.run(client.Cluster.from_config(cluster.config_path).request_placement(request, 10))
        time.sleep(20 if "--expired" in sys.argv else 1)
        result = cluster.time_command("publish", "--creator", 1, "--synthetic", "--frames", 90)
        require_condition(result[0] == 0, f"publish: {result}")
        output, errors = subscriber.communicate(timeout=70)
        frame_count = len(output.splitlines())
        print(f"subscribe: exit code {subscriber.returncode}, {frame_count} of 90 frames: {errors.strip()}")
        return subscriber.returncode != 0 or frame_count != 90


if __name__ == "__main__":
    run_main(main)
