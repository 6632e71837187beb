"""No restart and no empty or old disk may lose a write that the store acknowledged."""
import contextlib
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

from cluster import start_child, wait_until
from store_members import (STORE_ONLY, call_etcd, copy_disk, encode_text, get_status, kill_members, put_value,
                           read_values, replace_disk, wait_for_members, write_value)

KEY = "test/face"
# Several elections, and longer than a recovery.
OBSERVATION_SECONDS = 4


@pytest.fixture
def store(start_cluster):
    cluster = start_cluster(**STORE_ONLY)
    write_value(cluster.stores[0], KEY, "registered")
    return cluster


def assert_value_everywhere(cluster, expected_value):
    wait_for_members(cluster)
    for member in cluster.stores:
        assert wait_until(lambda: read_values(member)) == {KEY: expected_value}


def list_peer_urls(cluster):
    members = call_etcd(cluster.stores[0], "cluster/member/list", {})["members"]
    return {member["peerURLs"][0] for member in members}


def assert_unavailable(members):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert [read_values(member) for member in members] == [None] * len(members)
        time.sleep(0.05)


def delete_without_c_then_replace_disk_of_b(members, disk, tmp_path):
    """Leave all members stopped, with the deletion only on the disk of A."""
    member_a, member_b, member_c = members
    wait_until(lambda: read_values(member_c))
    old_disk = copy_disk(member_b, tmp_path / "old") if disk == "old" else None
    member_c.kill()
    write_value(member_a, KEY, "deleted")
    kill_members([member_a, member_b])
    replace_disk(member_b, old_disk)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_deletion_survives_a_majority_that_lacks_it(store, disk, tmp_path):
    # A has the highest index, so that the tie-break cannot select it by accident.
    member_c, member_b, member_a = store.stores
    delete_without_c_then_replace_disk_of_b([member_a, member_b, member_c], disk, tmp_path)
    member_b.start()
    member_c.start()
    assert_unavailable([member_b, member_c])
    assert "member 2 is unreachable" in get_status(member_b)["detail"]
    member_a.start()
    assert_value_everywhere(store, "deleted")


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_control_plain_etcd_loses_the_deletion(start_cluster, disk, tmp_path):
    """Shows that the sequence of the previous test is dangerous."""
    cluster = start_cluster(**STORE_ONLY)
    kill_members(cluster.stores)
    # The peer port follows the client and HTTP ports.
    peer_urls = {member.name: f"http://127.0.0.1:{int(member.address.split(':')[1]) + 2}"
                 for member in cluster.stores}

    def start_plain_etcd(*arguments, **options):
        member = next(member for member in cluster.stores if member.arguments == list(arguments))
        process = start_child([
            "etcd", "--name", member.name, "--data-dir", member.data_directory,
            "--listen-client-urls", f"https://{member.address}",
            "--advertise-client-urls", f"https://{member.address}",
            "--cert-file", cluster.key_directory / "store.crt",
            "--key-file", cluster.key_directory / "store.key",
            "--listen-peer-urls", peer_urls[member.name],
            "--initial-advertise-peer-urls", peer_urls[member.name],
            "--initial-cluster", ",".join(f"{name}={url}" for name, url in peer_urls.items())], **options)
        cluster.processes.append(process)
        return process

    cluster.start_command = start_plain_etcd
    for member in cluster.stores:
        replace_disk(member)
        member.start()
    member_a, member_b, member_c = cluster.stores
    write_value(member_a, KEY, "registered")
    delete_without_c_then_replace_disk_of_b(cluster.stores, disk, tmp_path)
    member_b.start()
    # An empty member exits if a peer answers during its bootstrap, which ends with the creation of its log.
    wait_until((Path(member_b.data_directory) / "member" / "wal").exists)
    member_c.start()
    assert wait_until(lambda: read_values(member_c)) == {KEY: "registered"}


@pytest.mark.sanitized
@pytest.mark.parametrize("disk", ["current", "empty", "old"])
def test_leader_rejoins_as_a_new_member(store, disk, tmp_path):
    leader = store.find_leader("store")
    other_member = next(member for member in store.stores if member is not leader)
    member_id = call_etcd(leader, "maintenance/status", {})["header"]["member_id"]
    old_disk = copy_disk(leader, tmp_path / "old") if disk == "old" else None
    write_value(leader, KEY, "deleted")
    leader.kill()
    if disk != "current":
        replace_disk(leader, old_disk)
    leader.start()
    assert_value_everywhere(store, "deleted")
    members = call_etcd(other_member, "cluster/member/list", {})["members"]
    assert len(members) == 3 and member_id not in [member["ID"] for member in members]
    assert len(list(leader.data_directory.iterdir())) == 1


@pytest.mark.sanitized
def test_last_write_survives_a_crash_of_all_members_and_the_loss_of_the_leaders_disk(store):
    """The followers have the last entry, but their stored commit index is below it."""
    leader = store.find_leader("store")
    write_value(leader, KEY, "deleted")
    kill_members(store.stores)
    replace_disk(leader)
    for member in store.stores:
        member.start()
    assert_value_everywhere(store, "deleted")


def test_two_members_restart_while_the_third_runs(store):
    write_value(store.stores[0], KEY, "deleted")
    kill_members(store.stores[:2])
    for member in store.stores[:2]:
        member.start()
    assert_value_everywhere(store, "deleted")


@pytest.mark.parametrize("old_disk", ["before_stop", "earlier_stop"])
def test_stop_token_admits_no_old_disk(store, old_disk, tmp_path):
    member_a, member_b, member_c = store.stores
    # A put that times out in a paused leader commits when that resumes, so this one precedes the pause.
    write_value(member_b, KEY, "registered")
    member_c.pause()
    write_value(member_b, "barrier", "paused")
    if old_disk == "before_stop":
        copy_disk(member_b, tmp_path / "old")
    else:
        member_b.drain()
        shutil.copytree(member_b.data_directory, tmp_path / "old")
        member_b.start()
    write_value(member_b, KEY, "deleted")
    member_b.drain()
    replace_disk(member_b, tmp_path / "old")
    shutil.rmtree(tmp_path / "old")
    member_b.start()
    assert_unavailable([member_b])
    assert get_status(member_b)["state"] == "waiting"
    member_c.resume()
    assert_value_everywhere(store, "deleted")


def test_cluster_restarts_at_other_addresses(store):
    old_peer_urls = list_peer_urls(store)
    store.stop()
    # Occupying the first port moves the cluster. If the bind fails, a concurrent test has occupied it.
    with socket.socket() as occupant:
        occupant.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        with contextlib.suppress(OSError):
            occupant.bind(("127.0.0.1", int(store.stores[0].address.split(":")[1])))
            occupant.listen()
        store.start()
    assert list_peer_urls(store).isdisjoint(old_peer_urls)
    assert_value_everywhere(store, "registered")


def test_two_empty_disks_need_an_operator(store):
    kill_members(store.stores)
    for member in store.stores[:2]:
        replace_disk(member)
    for member in store.stores:
        member.start()
    assert_unavailable(store.stores)
    assert "2 of 3 members have no data" in get_status(store.stores[0])["detail"]

    # The procedure of docs/guides/runbook.md.
    store.stores[0].kill()
    replace_disk(store.stores[0], store.stores[2].data_directory)
    store.stores[0].start()
    assert_value_everywhere(store, "registered")


def test_disk_of_another_cluster_is_refused_and_kept(store, start_cluster, tmp_path):
    foreign_disk = copy_disk(start_cluster(**STORE_ONLY).stores[0], tmp_path / "foreign")
    member = store.stores[0]
    member.kill()
    replace_disk(member, foreign_disk)
    member.start()
    wait_until(lambda: "holds data of cluster" in get_status(member)["detail"])
    assert not member.is_ready()
    assert [path.name for path in member.data_directory.iterdir()] == ["replica-0"]


def test_seed_refuses_controllers_until_a_second_member_votes(store):
    kill_members(store.stores)
    for member in store.stores:
        member.start()
    seed = wait_until(lambda: next((member for member in store.stores
                                    if get_status(member)["state"] == "seeding"), None))
    for member in store.stores:
        if member is not seed:
            member.pause()
    members = wait_until(lambda: call_etcd(seed, "cluster/member/list", {}, role="store"))["members"]
    if sum(not member.get("isLearner") for member in members) > 1:
        pytest.skip("a second member was promoted before the pause")
    assert put_value(seed, KEY, "on one disk") is None
    for member in store.stores:
        member.resume()
    assert_value_everywhere(store, "registered")


def test_only_controller_and_store_certificates_reach_etcd(store):
    member = store.stores[1]
    allowed_roles = [role for role in (None, "relay", "worker", "admin", "controller", "store")
                     if call_etcd(member, "maintenance/status", {}, role=role)]
    assert allowed_roles == ["controller", "store"]


def test_no_file_holds_a_face_in_plaintext(store):
    face = "a reference face that is easy to find"
    store.run_command("face", "register", "--creator", 1, "-", input=face)
    store.run_command("face", "delete", "--creator", 1)

    def find_files(text):
        return subprocess.run(["grep", "-rlF", text, store.directory], capture_output=True).stdout

    assert find_files(KEY), "the search must find a key that was written without a controller"
    assert not find_files(face) and not find_files(encode_text(face)[:-4])


def test_drain_of_the_leader_transfers_leadership(store):
    leader = store.find_leader("store")
    leader_id = call_etcd(leader, "maintenance/status", {})["leader"]
    assert leader.drain() == 0
    other_member = next(member for member in store.stores if member is not leader)
    assert call_etcd(other_member, "maintenance/status", {})["leader"] != leader_id
    assert "leadership was not transferred" not in leader.log_path.read_text()
