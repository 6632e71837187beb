"""The verdict that `status` and /v1/overview give under faults."""
import base64
import json
import re
import resource
import time

from cluster import wait_until
from controller_support import start_admitted_publisher, start_publisher
from store_members import call_etcd, encode_text, kill_members


def wait_for_status(cluster, verdict, *patterns):
    """Wait until the output of `status` has `verdict` and matches all `patterns`."""
    outputs = [""]

    def is_reported():
        outputs.append(cluster.run_command("status", check=False).stdout)
        return all(re.search(pattern, outputs[-1]) for pattern in (f"verdict: +{verdict}", *patterns))
    try:
        wait_until(is_reported, 30)
    except AssertionError as error:
        raise AssertionError(f"expected {verdict} and {patterns} in:\n{outputs[-1]}") from error


def test_store_that_refuses_writes_or_is_down_is_failing(cluster):
    wait_for_status(cluster, "healthy", "store: +accepts writes")
    member = cluster.stores[0]
    member_id = call_etcd(member, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member_id, "alarm": "NOSPACE"}
    assert call_etcd(member, "maintenance/alarm", {"action": "ACTIVATE", **alarm})
    wait_for_status(cluster, "failing", "accepts no writes.*database space exceeded",
                    "Store member 0 .*NOSPACE")
    wait_until(lambda: cluster.controllers[0].get_metric("store_is_writable") == 0)
    assert call_etcd(member, "maintenance/alarm", {"action": "DEACTIVATE", **alarm})
    wait_for_status(cluster, "healthy")

    kill_members(cluster.stores)
    wait_for_status(cluster, "failing", "accepts no writes.*no reachable leader", "Store member 2",
                    "NO WRITES")


def test_missing_nodes_are_named_across_a_restart_of_every_controller(start_cluster):
    cluster = start_cluster(relays=3)
    wait_for_status(cluster, "healthy")
    lost_nodes = [*cluster.workers[:2], cluster.relays[2]]
    roster_request = {"key": encode_text("controller/roster")}

    def read_roster():
        entries = call_etcd(cluster.stores[0], "kv/range", roster_request).get("kvs", [])
        return b"".join(base64.b64decode(entry["value"]) for entry in entries).decode()
    wait_until(lambda: all(node.name in read_roster() for node in lost_nodes))
    for node in lost_nodes:
        node.kill()
    patterns = ["Missing workers: worker-0, worker-1", "Missing relays: relay-2"]
    wait_for_status(cluster, "degraded", *patterns)
    for controller in cluster.controllers:
        controller.kill()
    for controller in cluster.controllers:
        controller.start()
    wait_for_status(cluster, "degraded", *patterns)

    cluster.workers[0].start()
    for controller, node in zip(cluster.controllers, lost_nodes[1:]):
        response = controller.send_request("DELETE", f"/v1/missing-nodes/{node.role}/{node.name}",
                                           token=cluster.issue_token("admin"))
        assert response.status == 200
    wait_for_status(cluster, "healthy")


def test_nodes_that_have_drained_are_not_missing_but_a_later_crash_is(start_cluster):
    cluster = start_cluster(relays=3, settings="[relay]\nthread_count = 2")
    start_admitted_publisher(cluster, 1)
    wait_for_status(cluster, "healthy")
    crashed_worker, worker, relay = *cluster.workers[:2], cluster.relays[2]
    for node in (worker, relay):
        node.drain()
    # The crash is reported later than the drains would be.
    crashed_worker.kill()
    patterns = ["Missing workers: worker-0\\.", "relays: .* 0 missing"]
    wait_for_status(cluster, "degraded", *patterns)
    leader = cluster.find_leader()
    leader.kill()
    leader.start()
    wait_for_status(cluster, "degraded", *patterns)
    crashed_worker.start()
    wait_for_status(cluster, "healthy")

    worker.start()
    wait_for_status(cluster, "healthy", "workers: +4 healthy")
    time.sleep(1.5)  # The roster is sampled once a second.
    worker.kill()
    wait_for_status(cluster, "degraded", "Missing workers: worker-1\\.")


def test_black_frames_are_explained(cluster):
    start_admitted_publisher(cluster, 1)
    for worker in cluster.workers:
        worker.set_fault("echo")
    wait_for_status(cluster, "failing", "No worker is healthy",
                    "100% of the frames are black because .*(no healthy worker|lack the capacity)")


def test_descriptor_limit_of_the_relays_limits_admission(start_cluster):
    cluster = start_cluster(settings="[relay]\nthread_count = 2")
    for relay in cluster.relays:
        relay.kill()
        relay.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)))
    # Each of the four loops gets 64 connections, of which 60 are for streams.
    wait_for_status(cluster, "healthy", "room for 60 more streams, limited by the relays' connection")


def test_room_is_the_number_of_streams_that_the_full_relays_still_admit(start_cluster):
    cluster = start_cluster(settings="[relay]\nmax_frames_per_second = 100")
    wait_for_status(cluster, "healthy")
    overview = json.loads(cluster.run_command("status", "--json").stdout)["overview"]
    room = overview["admission"]["room_stream_count"]
    assert 0 < room <= 6
    for creator in range(room):
        start_admitted_publisher(cluster, creator)
    wait_for_status(cluster, "degraded", "room for 0 more streams, limited by the relays' frame rate")
    assert start_publisher(cluster, room).wait(20) != 0
