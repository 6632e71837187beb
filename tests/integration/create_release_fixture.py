"""Write every kind of stored data with a released binary, for test_release_data.py.

The archive has a store, a backup, change records, an audit log and relays' state files.
It also has the keys of the faces and the audit seals, and expected.json with that release's own answers.
"""
import argparse
import base64
import json
import subprocess
import tarfile
import tempfile
from pathlib import Path

from cluster import Cluster, wait_until
from controller_support import list_admin_records

CREATORS = range(1, 41)
DELETED_CREATOR, REPLACED_CREATOR, STREAMING_CREATOR, FORCED_CREATOR, DIRECTLY_FORCED_CREATOR = 1, 2, 3, 4, 5
FRAME_COUNT = 20


def read_faces(cluster):
    responses = {creator: cluster.controllers[creator % 3].send_request(
        "GET", f"/v1/faces/{creator}", token=cluster.issue_token("face", creator)) for creator in CREATORS}
    return {str(creator): [response.status, *map(response.json().get, ("version", "reference_base64"))]
            for creator, response in responses.items()}


def read_audit_records(cluster, audit_directory):
    results = [cluster.run_command("audit", "--directory", audit_directory, "--creator", creator, check=False)
               for creator in (STREAMING_CREATOR, FORCED_CREATOR)]
    return [json.loads(line) for result in results for line in result.stdout.splitlines()]


def run_stream(cluster, creator):
    """Return the subscriber's records."""
    subscriber = cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60,
                                       "--format", "json", stdout=subprocess.PIPE)
    cluster.run_command("publish", "--creator", creator, "--synthetic", "--frames", FRAME_COUNT, "--fps", 10)
    return [json.loads(line) for line in subscriber.communicate(timeout=60)[0].splitlines()]


def wait_for_group_leases(cluster):
    wait_until(lambda: all(relay.get_metric("face_group_lease") == 1 for relay in cluster.relays))


def write_direct_override(cluster):
    """Only the relays' state files have it."""
    wait_for_group_leases(cluster)
    cluster.controllers[0].drain()  # The other records keep their write-ahead logs.
    for controller in cluster.controllers:
        controller.kill()
    cluster.run_command("admin", "force-black", DIRECTLY_FORCED_CREATOR)


def write_data(cluster, audit_directory):
    faces = [{"creator_id": str(creator),
              "reference_base64": base64.b64encode(b"face of creator %d" % creator).decode()}
             for creator in CREATORS]
    assert cluster.find_leader().send_request("POST", "/v1/faces/import", {"faces": faces},
                                              token=cluster.issue_token("admin")).status == 200
    cluster.run_command("backup", "--output", cluster.directory / "faces.backup")
    cluster.run_command("face", "delete", "--creator", DELETED_CREATOR)
    cluster.run_command("face", "register", "--creator", REPLACED_CREATOR, "-", input="the second face of 2")
    cluster.run_command("admin", "force-black", FORCED_CREATOR)
    cluster.run_command("admin", "quarantine-worker", "worker-1")
    for creator in (STREAMING_CREATOR, FORCED_CREATOR):
        run_stream(cluster, creator)
    wait_until(lambda: [record["integrity"] for record in read_audit_records(cluster, audit_directory)]
               == ["sealed"] * 2 * FRAME_COUNT)
    return {"faces": read_faces(cluster), "overrides": list_admin_records(cluster, "overrides"),
            "audit_records": read_audit_records(cluster, audit_directory)}


def create_fixture(binary, archive_path, directory):
    cluster = Cluster(directory, binary=binary, settings=f"[relay]\naudit_directory = '{directory}/audit'")
    try:
        cluster.start()
        (directory / "expected.json").write_text(json.dumps(write_data(cluster, directory / "audit")))
        write_direct_override(cluster)
    finally:
        cluster.stop()
    with tarfile.open(archive_path, "w:xz") as archive:
        for name in ("data", "audit", "faces.backup", "keys/face-encryption.secret",
                     "keys/token-admin.secret", "expected.json"):
            archive.add(directory / name, name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("archive", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_fixture(options.binary, options.archive, Path(temporary_directory))
