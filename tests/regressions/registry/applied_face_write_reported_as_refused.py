"""A face write that was applied fails with 403, which means that nothing was written, if its token expires
before a retry.

A killed relay makes the write wait for a lease. The client retries meanwhile, with a token that has just
expired.
--control uses tokens that stay valid.
"""

import asyncio
import json
import os
import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.operations import wait_for_admission
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def register_with_python(cluster, creator, token, face_path):
    """Return (is_refused, description)."""
    registry = client.FaceRegistry(client.Cluster.from_config(cluster.config_path), creator, token)
    try:
        return False, f"version {asyncio.run(registry.register_face(face_path.read_bytes()))}"
    except client.FaceError as error:
        return error.status != 503, f"FaceError {error.status}: {error}"


def register_with_cli(cluster, creator, token, face_path):
    """Return (is_refused, description)."""
    result = cluster.run_command("face", "register", "--creator", creator, "--token", token, face_path)
    return (
        result.returncode != 0 and "may still" not in result.stderr,
        f"exit code {result.returncode}: {result.stderr.strip()}",
    )


def check_writes():
    has_fault = False
    with create_cluster(relay_count=6) as cluster:
        wait_for_admission(cluster)
        face_path = cluster.directory / "face.bin"
        face_path.write_bytes(os.urandom(64))
        for creator, register_face in enumerate((register_with_python, register_with_cli), start=1):
            publisher = start_publisher(cluster, creator)
            relay = cluster.find_relays(creator)[0]
            # `exp` is in whole seconds, so this leaves 0.4 s. `face` sends its hedged attempts after 0.3 and
            # 0.6 s.
            time.sleep((0.6 - time.time()) % 1)
            token = cluster.create_token("face", creator, 3600 if IS_CONTROL else 1)
            cluster.kill_node(relay)
            is_refused, description = register_face(cluster, creator, token, face_path)
            time.sleep(5)
            face = json.loads(cluster.run_command("face", "get", "--creator", creator).stdout)
            print(f"{register_face.__name__}: {description}; is_registered={face['is_registered']}")
            has_fault |= is_refused and face["is_registered"]
            publisher.kill()
    return has_fault


if __name__ == "__main__":
    run_main(check_writes)
