"""The Python client in clients/python against a real cluster."""
import asyncio
import contextlib
import re
import subprocess
import sys

import pytest

from cluster import SOURCE_DIRECTORY
from python_client_support import (CLIENT_DIRECTORY, Stream, client, create_client, expect_error, open_client,
                                   run_stream, run_test)
from test_leases import wait_for_lease_groups
from test_streams import create_frame, stand_in


def test_output_equals_the_reference_transform(shared_cluster):
    async def check_output():
        # The identity in frame 5, which is the only face that stays visible.
        reference_face = stand_in.decode_frame(create_frame(5))[1][0][8:24]
        version = await create_client(client.FaceRegistry, shared_cluster, 1).register_face(reference_face)
        async with run_stream(shared_cluster, 1, reference_face) as stream:
            pass
        assert {frame.face_version for frame in stream.outputs if not frame.is_black} == {version}
    run_test(check_output())


def test_invalid_frame_is_black_and_a_late_subscriber_receives_every_sequence_number(shared_cluster):
    async def check_output():
        subscriber = create_client(client.Subscriber, shared_cluster, 2, first_sequence=0)
        async with create_client(client.Publisher, shared_cluster, 2) as publisher:
            for index in range(5):
                publisher.publish_frame(create_frame(index))
            await asyncio.sleep(1.5)
            async with subscriber:
                with pytest.raises(ValueError, match="8388608 bytes"):
                    publisher.publish_frame(bytes(8 << 20))
                assert publisher.publish_frame(b"not a frame") == 5
                await publisher.finish()
                outputs = [frame async for frame in subscriber]
        assert [frame.sequence for frame in outputs] == list(range(6))
        assert outputs[5].is_black
    run_test(check_output())


def test_subscriber_waits_for_each_next_stream_and_names_a_skipped_one(shared_cluster):
    creator = 3901

    def create_subscriber(previous_stream_id):
        return create_client(client.Subscriber, shared_cluster, creator, wait=60,
                             previous_stream_id=previous_stream_id)

    async def receive_stream(subscriber):
        async with subscriber:
            return [frame.sequence async for frame in subscriber]

    async def publish_stream():
        async with create_client(client.Publisher, shared_cluster, creator) as publisher:
            for index in range(3):
                publisher.publish_frame(create_frame(index))
        return publisher.stream_id

    async def follow_creator():
        with pytest.raises(client.RelayError, match="started no stream within 0.3 s"):
            await create_client(client.Subscriber, shared_cluster, creator, wait=0.3).__aenter__()
        with pytest.raises(client.RelayError, match="UNAUTHORIZED"):
            await create_client(client.Subscriber, shared_cluster, creator, "publish", wait=60).__aenter__()
        previous_id = 0
        for _ in range(2):
            subscriber = create_subscriber(previous_id)
            receiver = asyncio.create_task(receive_stream(subscriber))
            while not subscriber._locator._wait_start_stream_id:
                await asyncio.sleep(0.01)
            stream_id = await publish_stream()
            assert await receiver == [0, 1, 2]
            assert (subscriber.stream_id, subscriber.skipped_stream_id) == (stream_id, None)
            previous_id = stream_id
        with pytest.raises(client.RelayError, match="STREAM_REPLACED"):
            async with create_client(client.Publisher, shared_cluster, creator) as replaced:
                replaced.publish_frame(create_frame(0))
                stream_id = await publish_stream()
        subscriber = create_subscriber(previous_id)
        await receive_stream(subscriber)
        assert (subscriber.stream_id, subscriber.skipped_stream_id) == (stream_id, replaced.stream_id)
    run_test(follow_creator())


def test_stream_that_starts_during_the_handshake_of_a_wait_is_received_whole(shared_cluster, monkeypatch):
    creator = 3902

    async def follow_creator():
        subscriber = create_client(client.Subscriber, shared_cluster, creator, wait=60)
        is_connecting, is_published = asyncio.Event(), asyncio.Event()
        connect = client.connection.Connection._connect

        async def connect_late(connection):
            if connection._tls_context is subscriber._cluster.tls_context:
                is_connecting.set()
                await is_published.wait()
            await connect(connection)

        async def receive_stream():
            async with subscriber:
                return [frame.sequence async for frame in subscriber]

        monkeypatch.setattr(client.connection.Connection, "_connect", connect_late)
        receiver = asyncio.create_task(receive_stream())
        await is_connecting.wait()
        await asyncio.sleep(0.2)  # More than the request's transit, which the controller cannot know.
        async with create_client(client.Publisher, shared_cluster, creator) as publisher:
            publisher.publish_frame(create_frame(0))
        is_published.set()
        assert await receiver == [0]
    run_test(follow_creator())


def test_frames_beyond_the_default_rate_raise_an_error(shared_cluster):
    async def publish_large_frames():
        async with create_client(client.Publisher, shared_cluster, 8) as publisher:
            with pytest.raises(ValueError, match="bytes_per_second=27648360"):
                for _ in range(5):
                    publisher.publish_frame(client.encode_frame(80, 45, bytes(80 * 45 * 256)))
    run_test(publish_large_frames())


def test_payloads_are_omitted_while_the_relay_asks_for_it(shared_cluster):
    async def omit_payloads():
        async with run_stream(shared_cluster, 7) as stream:
            stream.publisher._handle_message(client.messages.PublishUpdate(omit_payloads=True))
            sequence = len(stream.inputs)
            stream.publish_frame()
            stream.publisher._handle_message(client.messages.PublishUpdate())
        output = stream.outputs[sequence]
        assert output.is_black and (output.column_count, output.row_count) == (4, 3)
    run_test(omit_payloads())


def test_face_is_registered_read_and_deleted(shared_cluster):
    async def check_faces():
        faces = create_client(client.FaceRegistry, shared_cluster, 3)
        assert await faces.get_face() == client.Face(0, None)
        first_version = await faces.register_face(b"a" * 16)
        second_version = await faces.register_face(b"b" * 4096)
        with pytest.raises(client.VersionConflictError) as raised:
            await faces.delete_face(expected_version=first_version)
        assert raised.value.current_version == second_version > first_version
        assert await faces.get_face() == client.Face(second_version, b"b" * 4096)
        deletion_version = await faces.delete_face()
        assert await faces.get_face() == client.Face(deletion_version, None)
    run_test(check_faces())


def test_refusals_name_the_cause(shared_cluster):
    async def check_refusals():
        with expect_error("UNAUTHORIZED", "token"):
            await open_client(create_client(client.Publisher, shared_cluster, 4, "subscribe"))
        with expect_error("UNAUTHORIZED", "token"):
            await open_client(create_client(client.Subscriber, shared_cluster, 4, "publish"))
        with expect_error("UNKNOWN_STREAM", "live"):
            await open_client(create_client(client.Subscriber, shared_cluster, 4))
        with expect_error("MALFORMED", "frames_per_second"):
            await open_client(create_client(client.Publisher, shared_cluster, 4, frames_per_second=-1))
        with pytest.raises(client.FaceError, match="HTTP 40[13].*token"):
            await create_client(client.FaceRegistry, shared_cluster, 4, "publish").get_face()
        with pytest.raises(ValueError, match="15 bytes"):
            await create_client(client.FaceRegistry, shared_cluster, 4).register_face(bytes(15))
    run_test(check_refusals())


def test_admission_beyond_capacity_is_refused(shared_cluster):
    async def exhaust_capacity():
        async with contextlib.AsyncExitStack() as stack:
            with expect_error("NO_CAPACITY", "capacity"):
                for creator in range(100, 200):
                    await stack.enter_async_context(create_client(
                        client.Publisher, shared_cluster, creator, frames_per_second=240,
                        bytes_per_second=50e6))
    run_test(exhaust_capacity())


def test_server_with_another_role_is_rejected(shared_cluster):
    worker = shared_cluster.workers[0]
    cluster = client.Cluster(shared_cluster.key_directory / "ca.crt", [shared_cluster.relays[0].address],
                             [worker.http_address])
    with expect_error("UNAVAILABLE", "common name.*relay"):
        run_test(open_client(client.Publisher(cluster, 5, "token", timeout=2)))
    with pytest.raises(client.FaceError, match="common name.*worker"):
        run_test(client.FaceRegistry(cluster, 5, "token", timeout=2).get_face())


def test_second_publisher_replaces_the_stream(shared_cluster):
    async def replace_stream():
        subscriber = create_client(client.Subscriber, shared_cluster, 6)
        with expect_error("STREAM_REPLACED", "newer stream"):
            async with create_client(client.Publisher, shared_cluster, 6) as publisher, subscriber:
                async with create_client(client.Publisher, shared_cluster, 6):
                    with expect_error("STREAM_REPLACED", "live again|newer stream"):
                        await anext(subscriber)
                    await Stream(shared_cluster, publisher).publish_frames()
    run_test(replace_stream())


def test_documented_example_runs(shared_cluster):
    page = (SOURCE_DIRECTORY / "docs/guides/python-client.md").read_text()
    environment = {f"{action.upper()}_TOKEN": shared_cluster.issue_token(action, 42)
                   for action in ("face", "publish", "subscribe")}
    environment.update(PYTHONPATH=CLIENT_DIRECTORY, PRIVACY_RELAY_CONFIG=shared_cluster.config_path)
    result = subprocess.run([sys.executable, "-c", re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]],
                            env=environment, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")
    assert [int(line.split()[0]) for line in result.stdout.splitlines()] == list(range(30))


@pytest.mark.parametrize("fault", ["kill", "pause", "drain"])
def test_stream_survives_a_relay_fault(cluster, fault):
    async def inject_fault():
        async with run_stream(cluster, 1) as stream:
            relay = stream.get_relay()
            await asyncio.to_thread(getattr(relay, fault))
        assert stream.get_relay() is not relay
    run_test(inject_fault())


def test_hedges_cover_a_stall_of_the_relay(cluster):
    async def stall_relay():
        async with run_stream(cluster, 1) as stream:
            while not stream.publisher._standby.accepts_hedges():
                await asyncio.sleep(0.02)
            relay, first_sequence = stream.get_relay(), len(stream.inputs)
            relay.pause()
            await asyncio.sleep(0.4)
            stalled_outputs = stream.outputs[first_sequence:]
            relay.resume()
        # Without hedges, the first two frames of a stall expire before the move.
        assert len(stalled_outputs) >= 6 and not any(frame.is_black for frame in stalled_outputs)
    run_test(stall_relay())


@pytest.mark.parametrize("is_leader_killed", [False, True])
def test_stream_survives_the_loss_of_both_relays(start_cluster, is_leader_killed):
    cluster = start_cluster(relays=3, failure_domains=3)

    async def kill_relays():
        leader = cluster.find_leader()
        async with run_stream(cluster, 1) as stream:
            addresses = client.messages.get_addresses(stream.publisher._placement)
            relays = [relay for relay in cluster.relays if relay.address in addresses]
            assert len(relays) == 2
            for relay in relays:
                relay.pause()
            for node in relays + [leader] * is_leader_killed:
                node.kill()
    run_test(kill_relays())


def test_stream_returns_to_its_first_relay_without_controllers(start_cluster):
    cluster = start_cluster(relays=5, failure_domains=5)

    async def move_twice():
        async with run_stream(cluster, 1) as stream:
            first_relay = stream.get_relay()
            await asyncio.to_thread(wait_for_lease_groups, cluster)
            for controller in cluster.controllers:
                controller.kill()
            first_relay.pause()
            while stream.get_relay() is first_relay:
                await asyncio.sleep(0.02)
            first_relay.resume()
            await stream.wait_for_verified_frames()
            # Longer than a relay waits for an absent publisher and then retains an ended stream.
            await asyncio.sleep(20)
            stream.get_relay().kill()
            await asyncio.wait_for(stream.wait_for_verified_frames(), 10)
            assert stream.get_relay() is first_relay
            for controller in cluster.controllers:  # They store the stream's end.
                controller.start()
    run_test(move_twice())


def test_requests_succeed_with_a_dead_leader(cluster):
    async def kill_leader():
        async with run_stream(cluster, 1):
            leader = await asyncio.to_thread(cluster.find_leader)
            leader.kill()
            faces = create_client(client.FaceRegistry, cluster, 2)
            faces._controller_index = cluster.controllers.index(leader)
            await faces.register_face(b"a" * 16)
            async with run_stream(cluster, 2, b"a" * 16):
                pass
    run_test(kill_leader())


def test_move_uses_the_standby_connection(cluster):
    async def drain_relay():
        async with run_stream(cluster, 1) as stream:
            standby = stream.publisher._standby
            while not standby._connection or standby._awaits_pong:
                await asyncio.sleep(0.02)
            connection = standby._connection
            # The relay closes a connection without a stream after 10 s, unless its Ping had a valid token.
            await asyncio.sleep(12)
            assert connection.is_established()
            await asyncio.to_thread(stream.get_relay().drain)
            assert stream.publisher._link.connection is connection
    run_test(drain_relay())


def test_largest_reference_of_a_video_cluster_is_registered_and_read(start_cluster, tmp_path):
    cluster = start_cluster(relays=1, controllers=1, workers=2, settings='verifier = "regions"')
    reference = b"EMB1" + b"face" * 4095

    async def check_faces():
        faces = create_client(client.FaceRegistry, cluster, 1)
        version = await faces.register_face(reference)
        assert await faces.get_face() == client.Face(version, reference)
        with pytest.raises(ValueError, match="16384"):
            await faces.register_face(reference + b"x")
    run_test(check_faces())
    cluster.run_command("face", "get", "--creator", 1, "--output", tmp_path / "face")
    assert (tmp_path / "face").read_bytes() == reference
