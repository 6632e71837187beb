"""Disks that return after a recovery of the store, and recoveries in which a member fails."""
import shutil
import socket

import pytest

from cluster import wait_until
from store_members import (STORE_ONLY, call_etcd, copy_disk, get_status, kill_members, read_values,
                           replace_disk, wait_for_members, write_value)

KEY = "test/face"
REFUSAL = "log entries that a recovery left out"


@pytest.fixture
def store(start_cluster):
    """Without a controller, so that the logs end with the test's own writes."""
    cluster = start_cluster(**STORE_ONLY)
    cluster.controllers[0].kill()
    write_value(cluster.stores[0], KEY, "registered")
    assert_value(cluster.stores, "registered")
    return cluster


@pytest.fixture
def disk_directory(tmp_path):
    yield tmp_path
    shutil.rmtree(tmp_path)


def start_members(members):
    for member in members:
        member.start()


def assert_value(members, expected_value):
    for member in members:
        member.wait_until_ready()
        assert wait_until(lambda: read_values(member)) == {KEY: expected_value}


def wait_for_refusal(member):
    def is_refused():
        status = get_status(member)
        assert status["state"] != "voting", f"{member} has erased its replica"
        return REFUSAL in status["detail"]
    wait_until(is_refused, 60)


def occupy_client_port(member):
    """etcd cannot start while the returned socket is open."""
    return socket.create_server(("127.0.0.1", int(member.address.split(":")[1])))


def roll_back_deletion(store, directory):
    """Run the store from two old disks. Return the two disks that have the deletion."""
    holders = store.stores[:2]
    old_disks = [copy_disk(member, directory / f"old-{member.name}") for member in holders]
    store.stores[2].kill()
    write_value(holders[0], KEY, "deleted")
    kill_members(holders)
    current_disks = [copy_disk(member, directory / f"current-{member.name}") for member in holders]
    for member, disk in zip(holders, old_disks):
        replace_disk(member, disk)
    start_members(store.stores)
    assert_value(store.stores, "registered")
    return current_disks


def test_disks_that_return_together_after_a_rollback_are_kept(store, disk_directory):
    current_disks = roll_back_deletion(store, disk_directory)
    kill_members(store.stores)
    for member, disk in zip(store.stores, current_disks):
        replace_disk(member, disk)
    start_members(store.stores)
    for member in store.stores:
        wait_for_refusal(member)

    # The procedure of docs/guides/runbook.md.
    store.stores[2].kill()
    replace_disk(store.stores[2])
    store.stores[2].start()
    assert_value(store.stores, "deleted")


def test_disk_that_returns_alone_after_a_rollback_is_kept_while_the_others_serve(store, disk_directory):
    current_disks = roll_back_deletion(store, disk_directory)
    returned_member, *other_members = store.stores
    returned_member.kill()
    replace_disk(returned_member, current_disks[0])
    returned_member.start()
    wait_for_refusal(returned_member)

    kill_members(store.stores)
    start_members(store.stores)
    assert_value(other_members, "registered")
    wait_for_refusal(returned_member)

    # The procedure of docs/guides/runbook.md.
    kill_members(store.stores)
    replace_disk(other_members[0], returned_member.data_directory)
    replace_disk(other_members[1])
    start_members(store.stores)
    assert_value(store.stores, "deleted")


def test_disk_of_a_failed_seed_does_not_win_over_later_writes(store, disk_directory):
    """Each failed recovery raises the seed's term, as a wall clock that is ahead would."""
    # A tie selects member 0.
    wait_until(lambda: len({call_etcd(node, "maintenance/status", {})["raftAppliedIndex"]
                            for node in store.stores}) == 1)
    kill_members(store.stores)
    seed = store.stores[0]
    with occupy_client_port(seed):
        start_members(store.stores)
        wait_until(lambda: seed.get_metric("store_seeds_total") >= 4, 60)
        kill_members(store.stores)
    seed_disk = copy_disk(seed, disk_directory / "seed")
    replace_disk(seed)
    start_members(store.stores)
    wait_for_members(store)
    write_value(store.stores[1], KEY, "deleted")
    kill_members(store.stores)
    replace_disk(seed, seed_disk)
    start_members(store.stores)
    assert_value(store.stores, "deleted")


def test_two_members_serve_after_a_recovery_in_which_the_third_dies_as_a_learner(store):
    store.stores[2].kill()
    write_value(store.stores[0], KEY, "deleted")
    kill_members(store.stores)
    replace_disk(store.stores[1])
    seed, second_member, failing_member = store.stores

    def has_failed_learner():
        failing_member.pause()
        members = (call_etcd(seed, "cluster/member/list", {}, role="store") or {}).get("members", [])
        # The peer port follows the client and HTTP ports.
        peer_port = int(failing_member.address.split(":")[1]) + 2
        if any(member["peerURLs"][0].endswith(f":{peer_port}") for member in members):
            return True
        failing_member.resume()

    with occupy_client_port(failing_member):
        start_members(store.stores)
        wait_until(lambda: get_status(seed)["state"] != "waiting" and seed.get_metric("store_seeds_total"))
        second_member.kill()
        wait_until(has_failed_learner, 60)
        failing_member.kill()
    second_member.start()
    assert_value([seed, second_member], "deleted")
