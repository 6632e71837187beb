"""The procedures of docs/guides/backup.md, on a real cluster."""
import json
import shutil
import sqlite3

import pytest

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher, wait_for_output
from create_release_fixture import wait_for_group_leases
from store_members import STORE_ONLY, copy_disk, kill_members, read_values, replace_disk, wait_for_members
from test_face_registry import import_faces, read_face


def register_face(cluster, creator, face="f" * 16):
    result = cluster.run_command("face", "register", "--creator", creator, "-", input=face)
    return int(json.loads(result.stdout)["version"])


def list_registered_creators(cluster, creators):
    exit_codes = {creator: cluster.run_command("face", "get", "--creator", creator, check=False).returncode
                  for creator in creators}
    assert set(exit_codes.values()) <= {0, 3}
    return [creator for creator in creators if exit_codes[creator] == 0]


def get_stream_id(cluster, creator):
    start_admitted_publisher(cluster, creator)
    return next(int(stream["stream_id"]) for stream in list_admin_records(cluster, "streams")
                if stream["creator_id"] == str(creator))


def replace_store(cluster, disk=None):
    """Leave the relays and controllers stopped, and the store running."""
    for node in cluster.relays + cluster.controllers:
        node.kill()
    kill_members(cluster.stores)
    for member in cluster.stores:
        replace_disk(member, disk)
        member.start()
    wait_for_members(cluster)


def start_nodes(cluster):
    for node in cluster.controllers + cluster.relays:
        node.start()
    for node in cluster.controllers + cluster.relays:
        node.wait_until_ready()


def wait_for_record(cluster, version):
    def has_version(path):
        with sqlite3.connect(path) as connection:
            return connection.execute("SELECT 1 FROM progress WHERE revision >= ?", [version]).fetchall()
    wait_until(lambda: all(map(has_version, cluster.directory.glob("data/changes-*.sqlite"))))


def remove_change_record(cluster, controller_index):
    for path in cluster.directory.glob(f"data/changes-*-{controller_index}.sqlite*"):
        path.unlink()


@pytest.mark.sanitized
def test_restore_repeats_deletions_and_overrides_and_reuses_no_identifier(cluster, tmp_path):
    kept, deleted, replaced, added = creators = [1, 2, 3, 4]
    for creator in (kept, deleted, replaced):
        register_face(cluster, creator)
    cluster.run_command("admin", "force-black", 8)
    backup_path = tmp_path / "backup"
    assert json.loads(cluster.run_command("backup", "--output", backup_path).stdout)["record_count"] == 4

    cluster.run_command("face", "delete", "--creator", deleted)
    register_face(cluster, replaced, "another face of the creator")
    cluster.run_command("admin", "force-black", 8, "--undo")
    cluster.run_command("admin", "force-black", 9)
    version = register_face(cluster, added)
    stream_id = get_stream_id(cluster, 10)
    assert "is running" in cluster.run_command("restore", "--input", backup_path, check=False).stderr

    # The second round restores the same backup over the history that the first one began.
    for new_creator in (11, 12):
        wait_for_record(cluster, version)
        replace_store(cluster)
        assert "every face would be lost" in cluster.run_command("restore", check=False).stderr
        summary = json.loads(cluster.run_command("restore", "--input", backup_path).stdout)
        assert summary["replayed_deletion_count"] == 1
        assert summary["lost_creator_ids"] == [str(replaced), str(added)]
        start_nodes(cluster)
        assert list_registered_creators(cluster, creators) == [kept]
        assert [(entry["kind"], entry["target"]) for entry in list_admin_records(cluster, "overrides")] == [
            ("force-black", "9")]
        previous_version, previous_stream_id = version, stream_id
        version, stream_id = register_face(cluster, added), get_stream_id(cluster, new_creator)
        assert version > previous_version and stream_id > previous_stream_id
    start_admitted_publisher(cluster, 9)
    wait_for_output(cluster, 9, "forced")


def test_old_disks_raise_the_alarm_across_restarts_until_they_are_restored(start_cluster, tmp_path):
    cluster = start_cluster(**STORE_ONLY)
    register_face(cluster, 1)
    version = register_face(cluster, 2)
    wait_until(lambda: read_values(cluster.stores[0]) is not None)
    old_disk = copy_disk(cluster.stores[0], tmp_path / "old")
    cluster.run_command("face", "delete", "--creator", 2)
    wait_for_record(cluster, version + 1)
    replace_store(cluster, old_disk)
    controller = cluster.controllers[0]
    controller.start()
    wait_until(lambda: controller.get_metric("registry_alarm") == 1)
    assert cluster.run_command("face", "get", "--creator", 2, "--timeout", 1, check=False).returncode == 1

    controller.kill()
    cluster.run_command("restore")
    start_nodes(cluster)
    assert list_registered_creators(cluster, [1, 2]) == [1]


def test_restore_refuses_a_record_that_lacks_its_newest_writes(start_cluster, tmp_path):
    cluster = start_cluster(**STORE_ONLY)
    wait_for_record(cluster, register_face(cluster, 1))
    cluster.run_command("backup", "--output", tmp_path / "backup")
    with sqlite3.connect(next(cluster.directory.glob("data/changes-*.sqlite"))) as connection:
        connection.execute(
            "CREATE TRIGGER fail_write BEFORE UPDATE ON progress BEGIN SELECT RAISE(ABORT, 'full'); END")
    cluster.run_command("face", "delete", "--creator", 1)
    cluster.controllers[0].drain()
    replace_store(cluster)
    result = cluster.run_command("restore", "--input", tmp_path / "backup", check=False)
    assert result.returncode == 1 and "no change record has revision" in result.stderr

    next(cluster.directory.glob("data/changes-*-revision-*")).unlink()
    result = cluster.run_command("restore", "--input", tmp_path / "backup", check=False)
    assert result.returncode == 1 and "-revision-* is missing" in result.stderr


def test_returning_controller_reveals_writes_to_a_rolled_back_store(start_cluster, tmp_path):
    cluster = start_cluster(relays=0, workers=0)
    informed, replaced, lagging = cluster.controllers
    register_face(cluster, 1)
    wait_until(lambda: read_values(cluster.stores[0]) is not None)
    old_disk = copy_disk(cluster.stores[0], tmp_path / "old")
    lagging.drain()
    cluster.run_command("face", "delete", "--creator", 1)
    cluster.run_command("admin", "force-black", 8)
    replace_store(cluster, old_disk)
    remove_change_record(cluster, 1)
    replaced.start()
    lagging.start()
    for creator in (2, 3, 4):
        register_face(cluster, creator)
    cluster.run_command("admin", "force-black", 9)

    informed.start()
    wait_until(lambda: all(node.get_metric("registry_alarm") == 1 for node in cluster.controllers))
    assert "registry alarm" in cluster.run_command("backup", "--output", tmp_path / "new", check=False).stderr
    for controller in cluster.controllers:
        controller.drain()
    assert "two histories" in cluster.run_command("restore", check=False).stderr
    cluster.run_command("restore", "--accept-incomplete-record")
    start_nodes(cluster)
    assert list_registered_creators(cluster, [1, 2, 3, 4]) == [2, 3, 4]
    assert [entry["target"] for entry in list_admin_records(cluster, "overrides")] == ["8", "9"]

    cluster.run_command("backup", "--output", tmp_path / "new")
    cluster.run_command("face", "delete", "--creator", 2)
    replace_store(cluster)
    cluster.run_command("restore", "--input", tmp_path / "new")
    start_nodes(cluster)
    assert list_registered_creators(cluster, [1, 2, 3, 4]) == [3, 4]


def test_restarted_controller_records_the_writes_that_it_missed(start_cluster, tmp_path):
    cluster = start_cluster(relays=0, workers=0)
    wait_for_record(cluster, register_face(cluster, 1))
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.controllers[2].drain()
    cluster.run_command("face", "delete", "--creator", 1)
    for index in (0, 1):
        cluster.controllers[index].drain()
        remove_change_record(cluster, index)
    start_nodes(cluster)
    wait_for_record(cluster, register_face(cluster, 2))
    replace_store(cluster)
    summary = json.loads(cluster.run_command("restore", "--input", tmp_path / "backup").stdout)
    assert summary["replayed_deletion_count"] == 1


def test_restore_keeps_a_direct_override_that_only_the_controllers_have(cluster, tmp_path):
    register_face(cluster, 7)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    wait_for_group_leases(cluster)
    kill_members(cluster.stores)
    cluster.run_command("admin", "force-black", 7)
    listing = cluster.run_command("admin", "overrides", check=False)
    assert listing.returncode == 1 and "force-black" in listing.stdout and "out of date" in listing.stderr
    for controller in cluster.controllers:
        controller.drain()
    replace_store(cluster)
    cluster.run_command("restore", "--input", tmp_path / "backup")
    for index, controller in enumerate(cluster.controllers):
        remove_change_record(cluster, index)
        controller.start()
    assert list_registered_creators(cluster, [7]) == [7]
    listing = cluster.run_command("admin", "overrides", "--json", check=False)
    assert [entry["target"] for entry in json.loads(listing.stdout)] == ["7"]
    assert listing.returncode == 0 or "no relay has reported" in listing.stderr


def test_lease_groups_outlast_an_emptied_store_without_faces(cluster):
    for is_store_emptied in (False, True):
        wait_for_group_leases(cluster)
        for controller in cluster.controllers:
            controller.drain()
        if is_store_emptied:
            kill_members(cluster.stores)
            for member in cluster.stores:
                replace_disk(member)
                member.start()
        for controller in cluster.controllers:
            controller.start()
        for controller in cluster.controllers:
            controller.wait_until_ready()
            wait_until(lambda: controller.get_metric("registry_fences_total") > 0, description="a fence")
    register_face(cluster, 1)
    wait_for_group_leases(cluster)


def test_controller_starts_with_a_damaged_record_and_keeps_it(start_cluster):
    cluster = start_cluster(**STORE_ONLY)
    controller = cluster.controllers[0]
    register_face(cluster, 1)
    controller.drain()
    path = next(cluster.directory.glob("data/changes-*.sqlite"))
    damaged_content = path.read_bytes()[:5000]
    path.write_bytes(damaged_content)
    controller.start()
    controller.wait_until_ready(timeout=20)
    assert list_registered_creators(cluster, [1]) == [1]
    assert controller.get_metric("change_record_file_failed") == 1
    assert [copy.read_bytes() for copy in path.parent.glob("*.damaged-*.sqlite")] == [damaged_content]


def test_unusable_input_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(**STORE_ONLY)
    version = register_face(cluster, 1)
    backup_path = tmp_path / "backup"
    cluster.run_command("backup", "--output", backup_path)
    wait_for_record(cluster, version)

    def get_error(path):
        result = cluster.run_command("restore", "--input", path, check=False)
        assert result.returncode == 1
        return result.stderr

    cluster.controllers[0].kill()
    assert "already has a registry" in get_error(backup_path)
    replace_store(cluster)
    (tmp_path / "truncated").write_bytes(backup_path.read_bytes()[:5000])
    assert str(tmp_path / "truncated") in get_error(tmp_path / "truncated")
    other_cluster = start_cluster(**STORE_ONLY)
    register_face(other_cluster, 1)
    other_cluster.run_command("backup", "--output", tmp_path / "foreign")
    assert "face key" in get_error(tmp_path / "foreign")

    (tmp_path / "record").mkdir()
    for path in list(cluster.directory.glob("data/changes-*")):
        shutil.move(path, tmp_path / "record")
    assert "only 0 of 1 controllers have a change record" in get_error(backup_path)
    cluster.run_command("restore", "--input", backup_path, "--record", tmp_path / "record")
    start_nodes(cluster)
    assert list_registered_creators(cluster, [1]) == [1]


def test_largest_references_of_a_video_cluster_are_imported_restored_and_read(start_cluster, tmp_path):
    cluster = start_cluster(relays=1, workers=2, failure_domains=2, settings='verifier = "regions"')
    faces = {creator: b"EMB1" + creator.to_bytes(4, "little") * 4095 for creator in range(1, 601)}
    for first in range(1, 601, 10):
        assert import_faces(cluster, {key: faces[key] for key in range(first, first + 10)}).status == 200
    assert import_faces(cluster, {601: faces[1] + b"x"}).status == 400
    cluster.run_command("backup", "--output", tmp_path / "backup")
    replace_store(cluster)
    cluster.run_command("restore", "--input", tmp_path / "backup")
    start_nodes(cluster)
    assert all(read_face(cluster.controllers[0], creator) == faces[creator] for creator in (1, 300, 600))
