"""Recovery once etcd has truncated its log. STORE_RECORD_COUNT sets the size; pytest -s prints the times."""
import contextlib
import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from store_members import STORE_ONLY, call_etcd, encode_text, get_status, kill_members, replace_disk

RECORD_COUNT = int(os.environ.get("STORE_RECORD_COUNT", 2_000))
BATCH_SIZE = 1_000
# Above etcd's --snapshot-count.
ENTRY_COUNT = 10_400
WRITER_COUNT = 16


def append_entries(member):
    context = member.cluster.create_tls_context("controller")
    with contextlib.closing(http.client.HTTPSConnection(member.address, context=context)) as connection:
        for _ in range(ENTRY_COUNT // WRITER_COUNT):
            connection.request("POST", "/v3/kv/put", json.dumps({"key": encode_text("counter")}).encode())
            connection.getresponse().read()


def count_records(member):
    request = {"key": encode_text("record/"), "range_end": encode_text("record0"), "count_only": True}
    return int(wait_until(lambda: call_etcd(member, "kv/range", request, timeout=20))["count"])


def restart_members(description, members):
    start_time = time.monotonic()
    for member in members:
        member.start()
    for member in members:
        member.wait_until_ready(200)
    print(f"{description} with {RECORD_COUNT} records: {time.monotonic() - start_time:.1f} s")
    assert [count_records(member) for member in members] == [RECORD_COUNT] * len(members)


def test_members_recover_from_a_snapshot(start_cluster):
    cluster = start_cluster(**STORE_ONLY)
    leader = cluster.find_leader("store")
    for first_index in range(0, RECORD_COUNT, BATCH_SIZE):
        puts = [{"request_put": {"key": encode_text(f"record/{index}"), "value": encode_text("x" * 512)}}
                for index in range(first_index, first_index + BATCH_SIZE)]
        wait_until(lambda: call_etcd(leader, "kv/txn", {"success": puts}, timeout=20), 60)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(append_entries, [leader] * WRITER_COUNT))
    wait_until(lambda: list(leader.data_directory.glob("*/member/snap/*.snap")), description="a snapshot")

    for _ in range(2):
        member = cluster.find_leader("store")
        member.kill()
        restart_members("rejoin", [member])

    kill_members(cluster.stores)
    replace_disk(next(other for other in cluster.stores if other is not member))
    restart_members("restart of all", cluster.stores)


def test_voter_that_receives_a_snapshot_erases_again(start_cluster):
    cluster = start_cluster(**STORE_ONLY)
    leader = cluster.find_leader("store")
    follower = next(member for member in cluster.stores if member is not leader)
    erasure_time = get_status(follower)["erasure_time"]
    follower.pause()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(append_entries, [leader] * WRITER_COUNT))
    follower.resume()
    wait_until(lambda: get_status(follower)["erasure_time"] < erasure_time, 60)
