"""An unchanged retry of a PUT with request_id and without expected_version applies twice, and undoes a later
deletion.

The client follows redirects, as the documented curl command does. It does not use the first response, as
after a timeout. The face is then deleted, and the client retries its request unchanged.

--control: the request also has expected_version=0.
"""

import subprocess

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_reference
from harness.operations import run_checked
from harness.outcome import require_success
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def send_registration(cluster):
    path = cluster.directory / "face.bin"
    path.write_bytes(create_reference(7))
    query = "?request_id=registration-1" + ("&expected_version=0" if IS_CONTROL else "")
    return subprocess.run(
        [
            "curl", "--silent", "--location", "--noproxy", "*", "--max-time", "10",
            "--cacert", cluster.directory / "keys/ca.crt", "-X", "PUT", "--data-binary", f"@{path}",
            "-H", f"Authorization: Bearer {cluster.create_token('face', 7)}",
            f"https://{cluster.hosts['controller-0']}:{cluster.http_ports['controller-0']}/v1/faces/7{query}",
        ],
        capture_output=True,
        text=True,
        check=True,
    ).stdout


def main():
    with LocalCluster(2, 2) as cluster:
        print("first attempt:", send_registration(cluster))
        run_checked(cluster, "face", "get", "--creator", 7)
        print("face delete:", require_success(cluster.time_command("face", "delete", "--creator", 7)))
        print("unchanged retry:", send_registration(cluster))
        result = cluster.time_command("face", "get", "--creator", 7)
        print("face get:", result)
        return result[0] != 3


if __name__ == "__main__":
    run_main(main)
