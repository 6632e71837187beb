"""Relays and controllers fail while the Python client ends a stream. Every frame must have one output."""
import asyncio
import contextlib

import pytest

from cluster import wait_until
from python_client_support import Stream, client, create_client, run_test
from wire_client import find_stored_end

LAST_FRAME_COUNT = 5


@contextlib.asynccontextmanager
async def end_stream(cluster, **publisher_options):
    """Yield a stream that has stopped publishing. The block must end it."""
    subscriber = create_client(client.Subscriber, cluster, 1, first_sequence=0)
    publisher = await create_client(client.Publisher, cluster, 1, **publisher_options).__aenter__()
    stream = Stream(cluster, publisher)
    async with subscriber, asyncio.TaskGroup() as tasks:
        tasks.create_task(stream.receive_frames(subscriber))
        publish_task = tasks.create_task(stream.publish_frames())
        await stream.wait_for_verified_frames()
        publish_task.cancel()
        yield stream
    stream.check_outputs()


def publish_last_frames(stream):
    for _ in range(LAST_FRAME_COUNT):
        stream.publish_frame()


@pytest.mark.parametrize("fault, is_leader_killed", [("kill", False), ("pause", False), ("kill", True)])
def test_primary_fails_before_it_receives_the_last_frames(cluster, fault, is_leader_killed):
    leader = cluster.find_leader()

    async def inject_faults():
        async with end_stream(cluster) as stream:
            primary = stream.get_relay()
            primary.pause()
            if is_leader_killed:
                leader.kill()
            publish_last_frames(stream)
            finish_task = asyncio.create_task(stream.publisher.finish())
            await asyncio.to_thread(getattr(primary, fault))
            await finish_task
            assert stream.get_relay() is not primary
    run_test(inject_faults())


def test_end_is_not_confirmed_by_a_primary_that_cannot_store_it(cluster):
    async def inject_faults():
        async with end_stream(cluster) as stream:
            primary = stream.get_relay()
            primary.set_partitioned(True)
            finish_task = asyncio.create_task(stream.publisher.finish())
            await asyncio.sleep(0.2)
            assert not finish_task.done() or stream.get_relay() is not primary
            primary.kill()
            await finish_task
        wait_until(lambda: all(find_stored_end(cluster, node, 1) for node in cluster.controllers))
    run_test(inject_faults())


def test_finish_succeeds_if_only_the_confirmation_is_lost(start_cluster):
    # A leader without any relay would answer UNAVAILABLE.
    cluster = start_cluster(relays=3, failure_domains=3)
    leader = cluster.find_leader()

    async def inject_faults():
        async with end_stream(cluster) as stream:
            stream.publisher._link._on_message = lambda _: None
            finish_task = asyncio.create_task(stream.publisher.finish())
            await asyncio.to_thread(wait_until, lambda: find_stored_end(cluster, leader, 1))
            addresses = client.messages.get_addresses(stream.publisher._placement)
            relays = [relay for relay in cluster.relays if relay.address in addresses]
            for relay in relays:
                relay.pause()
            for relay in relays:
                relay.kill()
            await finish_task
            assert not stream.publisher._is_ended
    run_test(inject_faults())


@pytest.mark.parametrize("controller_fault", ["none", "leader_crash", "restart_of_all"])
def test_last_frames_are_black_if_every_relay_fails(cluster, controller_fault):
    leader = cluster.find_leader()
    timeout = 2

    async def inject_faults():
        async with end_stream(cluster, timeout=timeout) as stream:
            failed_controllers = {"leader_crash": [leader], "restart_of_all": cluster.controllers}
            for relay in cluster.relays:
                relay.pause()
            for node in cluster.relays + failed_controllers.get(controller_fault, []):
                node.kill()
            publish_last_frames(stream)
            finish_task = asyncio.create_task(stream.publisher.finish())
            if controller_fault == "restart_of_all":
                # The first report of the end finds no controller.
                await asyncio.sleep(timeout + 1.5)
                for controller in cluster.controllers:
                    controller.start()
            with pytest.raises(client.RelayError, match="UNAVAILABLE|UNKNOWN_STREAM"):
                await finish_task
        assert all(frame.is_black for frame in stream.outputs[-LAST_FRAME_COUNT:])
    run_test(inject_faults())


def test_finish_fails_after_its_timeout_while_no_controller_answers(cluster):
    async def inject_faults():
        async with end_stream(cluster, timeout=2) as stream:
            for controller in cluster.controllers:
                controller.pause()
            publish_last_frames(stream)
            with pytest.raises(client.RelayError, match="UNAVAILABLE"):
                await asyncio.wait_for(stream.publisher.finish(), 30)
    run_test(inject_faults())
