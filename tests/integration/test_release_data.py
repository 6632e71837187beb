"""This build opens a store and an audit log that release 0.2.0 wrote. See create_release_fixture.py."""
import json
import shutil
import tarfile
from pathlib import Path

import pytest

from cluster import Cluster
from controller_support import list_admin_records
from create_release_fixture import (FORCED_CREATOR, FRAME_COUNT, REPLACED_CREATOR, STREAMING_CREATOR,
                                    read_audit_records, read_faces, run_stream)


@pytest.fixture
def release_cluster(tmp_path):
    """A cluster that has not started, with the release's data, and the release's answers as `expected`."""
    with tarfile.open(Path(__file__).with_name("fixtures") / "release-0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = Cluster(tmp_path)
    cluster.expected = json.loads((tmp_path / "expected.json").read_text())
    yield cluster
    cluster.stop()
    shutil.rmtree(tmp_path / "data")


def select_fields(records, expected_records):
    """A later release may add fields."""
    return [{name: record.get(name) for name in expected}
            for record, expected in zip(records, expected_records, strict=True)]


def test_store_keeps_faces_overrides_and_identifiers(release_cluster):
    cluster, expected = release_cluster, release_cluster.expected
    cluster.start()
    assert read_faces(cluster) == expected["faces"]
    overrides = list_admin_records(cluster, "overrides")
    assert select_fields(overrides, expected["overrides"]) == expected["overrides"]

    records = run_stream(cluster, FORCED_CREATOR)
    assert [record.get("reason") for record in records] == ["forced"] * FRAME_COUNT
    records = [record for record in run_stream(cluster, STREAMING_CREATOR) if record["outcome"] == "verified"]
    assert {record["face_version"] for record in records} == {expected["faces"][str(STREAMING_CREATOR)][1]}
    assert all(int(records[0]["stream_id"]) > int(old["stream_id"]) for old in expected["audit_records"])
    assert cluster.get_node("worker-1").get_json("/debug/stats")["real_frame_count"] == 0

    cluster.run_command("face", "delete", "--creator", REPLACED_CREATOR)
    status, version, _ = read_faces(cluster)[str(REPLACED_CREATOR)]
    assert status == 404 and int(version) > max(int(face[1]) for face in expected["faces"].values())


def test_audit_log_gives_the_same_records(release_cluster):
    expected_records = release_cluster.expected["audit_records"]
    assert {record["outcome"] for record in expected_records} == {"verified", "black"}
    records = read_audit_records(release_cluster, release_cluster.directory / "audit")
    assert select_fields(records, expected_records) == expected_records


def test_audit_log_skips_a_partial_record_and_reports_a_damaged_one(release_cluster):
    directory = release_cluster.directory / "audit"
    intact_records = read_audit_records(release_cluster, directory)
    segment_path, = directory.glob("*/*.audit")
    segment_path.write_bytes(b"damage" + segment_path.read_bytes()[6:-50])
    records = read_audit_records(release_cluster, directory)
    assert len(records) == len(intact_records) - 2
    assert all(record in intact_records for record in records)
    result = release_cluster.run_command("audit", "--directory", directory, "--creator", STREAMING_CREATOR)
    assert f"skipped 1 damaged records in {segment_path}" in result.stderr
