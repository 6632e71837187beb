"""A Python face write without expected_version raises VersionConflictError.

In each of 20 rounds, one FaceRegistry registers a face while another deletes it. Neither passes
expected_version. The `face` command completes both writes of such a pair. --control makes the writes one
after the other.
"""

import asyncio
import os

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


ROUND_COUNT = 20


async def count_conflicts(cluster):
    transport = client.Cluster.from_config(cluster.config_path)
    first, second = (client.FaceRegistry(transport, 1, cluster.create_token("face", 1)) for _ in range(2))
    await first.register_face(b"a" * 16)
    results = []
    for _ in range(ROUND_COUNT):
        writes = [first.register_face(b"b" + os.urandom(15)), second.delete_face()]
        results += (
            [await write for write in writes]
            if IS_CONTROL
            else await asyncio.gather(*writes, return_exceptions=True)
        )
    require_condition(
        all(isinstance(result, (int, client.VersionConflictError)) for result in results),
        f"a write failed: {results}",
    )
    return sum(isinstance(result, client.VersionConflictError) for result in results)


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        conflict_count, failure_count = asyncio.run(count_conflicts(cluster)), 0
        (reference_path := cluster.directory / "face").write_bytes(b"c" * 16)
        for _ in range(ROUND_COUNT):
            processes = [
                start_command(cluster, "face", *arguments, "--creator", 1)
                for arguments in (("register", reference_path), ("delete",))
            ]
            failure_count += sum(wait_for_exit(process, 40)[0] != 0 for process in processes)
        print(
            f"of {2 * ROUND_COUNT} writes: {conflict_count} conflicts in Python, "
            f"{failure_count} failures of `face`"
        )
        return conflict_count > 0


if __name__ == "__main__":
    run_main(main)
