"""This build opens the data that earlier releases wrote. See create_release_fixture.py."""
import json
import shutil
import tarfile
from pathlib import Path

import pytest

from cluster import Cluster, wait_until
from controller_support import list_admin_records
from create_release_fixture import (DIRECTLY_FORCED_CREATOR, FORCED_CREATOR, FRAME_COUNT, REPLACED_CREATOR,
                                    STREAMING_CREATOR, read_audit_records, read_faces, run_stream)
from test_backup import replace_store, start_nodes
from wire_client import find_stored_end

# Release 0.2.0 had no backup, change record or relay state file.
LATER_RELEASES = ["0.3.0", "c7dc7ce", "02fe6bb"]
RELEASES = ["0.2.0", *LATER_RELEASES]


@pytest.fixture
def release_cluster(tmp_path, release):
    """A cluster that has not started, with the release's data, and the release's answers as `expected`."""
    with tarfile.open(Path(__file__).with_name("fixtures") / f"release-{release}.tar.xz") as archive:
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


def check_overrides(cluster):
    overrides = [entry for entry in list_admin_records(cluster, "overrides")
                 if entry["target"] != str(DIRECTLY_FORCED_CREATOR)]
    assert select_fields(overrides, cluster.expected["overrides"]) == cluster.expected["overrides"]


@pytest.mark.parametrize("release", RELEASES)
def test_store_keeps_faces_overrides_and_identifiers(release_cluster, release):
    cluster, expected = release_cluster, release_cluster.expected
    cluster.start()
    assert read_faces(cluster) == expected["faces"]
    check_overrides(cluster)
    wait_until(lambda: find_stored_end(cluster, cluster.find_leader(), STREAMING_CREATOR) == FRAME_COUNT)

    for creator in [FORCED_CREATOR] + [DIRECTLY_FORCED_CREATOR] * (release in LATER_RELEASES):
        records = run_stream(cluster, creator)
        assert [record.get("reason") for record in records] == ["forced"] * FRAME_COUNT
    records = [record for record in run_stream(cluster, STREAMING_CREATOR) if record["outcome"] == "verified"]
    assert {record["face_version"] for record in records} == {expected["faces"][str(STREAMING_CREATOR)][1]}
    assert all(int(records[0]["stream_id"]) > int(old["stream_id"]) for old in expected["audit_records"])
    assert cluster.get_node("worker-1").get_json("/debug/stats")["real_frame_count"] == 0

    cluster.run_command("face", "delete", "--creator", REPLACED_CREATOR)
    status, version, _ = read_faces(cluster)[str(REPLACED_CREATOR)]
    assert status == 404 and int(version) > max(int(face[1]) for face in expected["faces"].values())


@pytest.mark.parametrize("release", LATER_RELEASES)
def test_backup_is_restored_with_original_and_with_upgraded_change_records(release_cluster):
    cluster, expected = release_cluster, release_cluster.expected
    state_directory = cluster.directory / "data"

    def copy_records(source, target):
        target.mkdir(exist_ok=True)
        for path in target.glob("changes-*"):
            path.unlink()
        for path in source.glob("changes-*"):
            shutil.copy(path, target)

    copy_records(state_directory, cluster.directory / "original")
    cluster.start()
    cluster.run_command("face", "delete", "--creator", 99)
    assert [node.get_metric("change_record_file_failed") for node in cluster.controllers] == [0, 0, 0]
    for controller in cluster.controllers:
        controller.drain()
    copy_records(state_directory, cluster.directory / "upgraded")
    references = {creator: face[2] for creator, face in expected["faces"].items()}
    references[str(REPLACED_CREATOR)] = None
    for name, deletion_count in (("original", 1), ("upgraded", 2)):
        replace_store(cluster)
        copy_records(cluster.directory / name, state_directory)
        result = cluster.run_command("restore", "--input", cluster.directory / "faces.backup")
        summary = json.loads(result.stdout)
        assert summary["replayed_deletion_count"] == deletion_count
        assert summary["lost_creator_ids"] == [str(REPLACED_CREATOR)]
        start_nodes(cluster)
        assert {creator: face[2] for creator, face in read_faces(cluster).items()} == references
        check_overrides(cluster)


@pytest.mark.parametrize("release", RELEASES)
def test_audit_log_gives_the_same_records(release_cluster):
    expected_records = release_cluster.expected["audit_records"]
    assert {record["outcome"] for record in expected_records} == {"verified", "black"}
    release_cluster.start()  # It writes the configuration, through which `audit` finds the key of the seals.
    records = read_audit_records(release_cluster, release_cluster.directory / "audit")
    assert select_fields(records, expected_records) == expected_records


@pytest.mark.parametrize("release", ["0.2.0"])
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
