"""Face deletions and overrides while relays are cut off from the controllers, or the controllers are down."""
import contextlib
import json
import threading
import time

import pytest

from cluster import wait_until
from controller_proxy import start_controller_proxy
from controller_support import list_admin_records
from test_streams import stand_in
from wire_client import Stream

IDENTITY = b"creator-identity"
FRAME = stand_in.encode_frame(1, [(stand_in.FACE_MARKER + IDENTITY).ljust(stand_in.TILE_BYTES, b"\x55")])
LEASE_SECONDS = 2
MAX_OUTAGE_SECONDS = 8


def register_face(cluster, creator):
    cluster.run_command("face", "register", "--creator", creator, "-", input=IDENTITY, text=False)


@contextlib.contextmanager
def publish_face(stream):
    """Publish the creator's face to the stream's first relay, whatever that relay advises."""
    stream.publish_until_verified(FRAME)
    is_stopped = threading.Event()

    def publish_until_stopped():
        while not is_stopped.is_set():
            stream.publish_frames([FRAME])
    thread = threading.Thread(target=publish_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def list_outputs_after(stream, start_time, count=15):
    """Wait for `count` outputs of frames that were sent after `start_time`, and return all of them."""
    def list_outputs():
        outputs = [output for output in stream.outputs if stream.send_times[output.sequence] > start_time]
        return len(outputs) >= count and outputs
    return wait_until(list_outputs, description="outputs of later frames")


def get_black_reasons_after(stream, start_time):
    return {output.black_reason for output in list_outputs_after(stream, start_time)}


def wait_for_lease_groups(cluster):
    for controller in cluster.controllers:
        wait_until(lambda: controller.get_metric("registry_group_members") == len(cluster.relays))
    for relay in cluster.relays:
        wait_until(lambda: relay.get_metric("face_group_lease") == 1)
    time.sleep(LEASE_SECONDS)  # A relay contacts a new member within half a lease.


def kill_nodes(nodes):
    for node in nodes:
        node.kill()


def delete_face(cluster):
    cluster.run_command("face", "delete", "--creator", 1)


def force_black_by_command(cluster):
    cluster.run_command("admin", "force-black", 1)


def force_black_by_controller(cluster):
    """Unlike the command, this never goes to the relays directly."""
    token = cluster.issue_token("admin")
    wait_until(lambda: cluster.controllers[0].send_request(
        "PUT", "/v1/creators/1/black", token=token).status == 200)


# One or two of five members lose their group lease by a fence. Four keep it until the outer bound.
@pytest.mark.parametrize("hide_face, cut_off_count", [
    (delete_face, 1), (delete_face, 2), (delete_face, 4), (force_black_by_controller, 1),
    (force_black_by_controller, 4), (force_black_by_command, 1), (force_black_by_command, 4)])
def test_cut_off_relays_show_no_face_after_the_acknowledgment(start_cluster, hide_face, cut_off_count):
    cluster = start_cluster(relays=5, failure_domains=5, settings=(
        f"[registry]\nlease_ms = {LEASE_SECONDS * 1000}\nmax_outage_ms = {MAX_OUTAGE_SECONDS * 1000}"))
    with start_controller_proxy(cluster) as proxy:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        stream = Stream(cluster, 1)
        with publish_face(stream):
            relays = sorted(cluster.relays, key=lambda relay: relay is not stream.relay)
            for relay in relays[:cut_off_count]:
                proxy.set_partitioned(relay, True)
            partition_time = time.monotonic()
            assert list_outputs_after(stream, partition_time, count=3)[0].frame == FRAME
            hide_face(cluster)
            acknowledgment_time = time.monotonic()
            later_outputs = list_outputs_after(stream, acknowledgment_time, count=45)
    assert all(output.black_reason for output in later_outputs)
    last_visible_time = max(output.arrival_time for output in stream.outputs if output.frame == FRAME)
    print(f"acknowledged after {acknowledgment_time - partition_time:.2f} s, "
          f"last visible frame after {last_visible_time - partition_time:.2f} s")
    if hide_face is not force_black_by_command and cut_off_count == 4:
        assert last_visible_time - partition_time > 2 * LEASE_SECONDS


@pytest.mark.sanitized
def test_force_black_without_controllers_outlasts_a_restart_of_every_node(start_cluster):
    settings = f"[registry]\nlease_ms = {LEASE_SECONDS * 1000}"
    cluster = start_cluster(relays=3, failure_domains=3, settings=settings)
    for creator in (1, 2):
        register_face(cluster, creator)
    wait_for_lease_groups(cluster)
    forced, other = Stream(cluster, 1), Stream(cluster, 2)
    with publish_face(forced), publish_face(other):
        kill_nodes(cluster.controllers + cluster.stores)
        time.sleep(2 * LEASE_SECONDS)
        assert FRAME in [output.frame for output in list_outputs_after(forced, time.monotonic())]
        start_time = time.monotonic()
        result = cluster.run_command("admin", "force-black", 1, "--json")
        acknowledgment_time = time.monotonic()
        print(f"force-black took {acknowledgment_time - start_time:.2f} s")
        assert json.loads(result.stdout)["kept_in"] == "relay_disks"
        assert get_black_reasons_after(forced, acknowledgment_time) == {"forced"}
        assert FRAME in [output.frame for output in list_outputs_after(other, acknowledgment_time)]

        idle_relay = next(relay for relay in cluster.relays if relay not in (forced.relay, other.relay))
        idle_relay.kill()
        result = cluster.run_command("admin", "force-black", 2, "--timeout", 1.5, check=False)
        assert result.returncode == 1
        assert "black on 2 relays" in result.stderr and f"relay {idle_relay.address}: " in result.stderr
        assert get_black_reasons_after(other, time.monotonic()) == {"forced"}

    cluster.stop()
    cluster.start()
    restarted = Stream(cluster, 1)
    restarted.publish_frames([FRAME] * 10)
    restarted.wait_for_outputs()
    assert {output.black_reason for output in restarted.outputs} == {"forced"}
    assert [entry["target"] for entry in list_admin_records(cluster, "overrides")] == ["1", "2"]
    cluster.run_command("admin", "force-black", 1, "--undo")
    restarted.publish_until_verified(FRAME)


def test_status_names_crashed_group_members_but_no_write_waits_for_stopped_ones(start_cluster):
    settings = f"[registry]\nlease_ms = {LEASE_SECONDS * 1000}"
    cluster = start_cluster(relays=3, failure_domains=3, settings=settings)
    wait_for_lease_groups(cluster)
    kill_nodes(cluster.relays[1:])
    expected_parts = ["writes can wait for up to 1", *(relay.address for relay in cluster.relays[1:])]
    wait_until(lambda: any(all(part in line for part in expected_parts)
                           for line in cluster.run_command("status").stdout.splitlines()))
    for relay in cluster.relays[1:]:
        relay.start()
    wait_until(lambda: all(relay.is_ready() for relay in cluster.relays))
    wait_for_lease_groups(cluster)

    for relay in cluster.relays[1:]:
        relay.drain()
    kill_nodes(cluster.controllers)
    for controller in cluster.controllers:
        controller.start()
    force_black_by_controller(cluster)
    wait_until(lambda: cluster.run_command("status", check=False).stdout.count("registry loaded") == 3)
    assert "writes can wait" not in cluster.run_command("status", check=False).stdout


def test_force_black_is_in_effect_when_it_returns_without_a_leader(cluster):
    stream = Stream(cluster, 1)
    with publish_face(stream):
        cluster.find_leader().kill()
        cluster.run_command("admin", "force-black", 1)
        acknowledgment_time = time.monotonic()
        kill_nodes(cluster.stores[:2])
        assert get_black_reasons_after(stream, acknowledgment_time) == {"forced"}


def test_quarantine_holds_while_the_controllers_restart_without_the_store(cluster):
    stream = Stream(cluster, 1)
    worker = cluster.workers[0]
    with publish_face(stream):
        wait_for_lease_groups(cluster)
        cluster.run_command("admin", "quarantine-worker", worker.name)
        list_outputs_after(stream, time.monotonic())
        frame_count = worker.get_json("/debug/stats")["real_frame_count"]
        kill_nodes(cluster.stores[:2] + cluster.controllers)
        for controller in cluster.controllers:
            controller.start()
        outputs = list_outputs_after(stream, time.monotonic() + 5, count=30)
        assert None in {output.black_reason for output in outputs}
        assert worker.get_json("/debug/stats")["real_frame_count"] == frame_count
