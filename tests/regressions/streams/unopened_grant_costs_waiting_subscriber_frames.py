"""A waiting `subscribe` that has located an abandoned grant loses frames of the stream that it waits for.

The creator goes live 13 s after the grant. With --case=grace that is 5 s, and `subscribe --wait 60` has
--from 0 --grace 3. The script fails unless the subscriber gets 110 of 120 frames that are not black.
--control has no such grant.
"""

import asyncio
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY, client, get_option, messages
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=25), Variant("--case=grace", seconds=15)]
HAS_GRACE = get_option("case", "") == "grace"


def main():
    with LocalCluster(3, 3) as cluster:
        if not IS_CONTROL:
            request = messages.AdmitRequest(0, cluster.create_token("publish", 1), 1, 30, 380_000)
            asyncio.run(client.Cluster.from_config(cluster.config_path).request_placement(request, 10))
        output_path = WORK_DIRECTORY / "output.json"
        subscriber = start_command(
            cluster, "subscribe", "--creator", 1, "--wait", 60, "--format", "json", "--output", output_path,
            *(("--from", 0, "--grace", 3) if HAS_GRACE else ()),
        )
        time.sleep(get_option("delay", 5.0 if HAS_GRACE else 13.0))
        require_condition(start_publisher(cluster, 1, "--frames", 120).wait(30) == 0, "publish failed")
        exit_code, error_output = wait_for_exit(subscriber, 15)
        frame_count = sum("reason" not in frame for frame in read_json_lines(output_path))
        print(f"subscribe saw {frame_count} of 120 frames and exited with {exit_code}: {error_output!r}")
        return exit_code != 0 or frame_count < 110


if __name__ == "__main__":
    run_main(main)
