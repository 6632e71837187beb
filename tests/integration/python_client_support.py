"""Streams through the Python client in clients/python, with checks of their output."""
import asyncio
import contextlib
import importlib
import sys

import pytest

from cluster import SOURCE_DIRECTORY
from test_streams import create_frame, stand_in

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "clients/python"
sys.path.insert(0, str(CLIENT_DIRECTORY))
client = importlib.import_module("privacy_relay")


def run_test(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, 90))


def create_client(client_class, cluster, creator, action=None, **options):
    actions = {client.Publisher: "publish", client.Subscriber: "subscribe", client.FaceRegistry: "face"}
    token = cluster.issue_token(action or actions[client_class], creator)
    return client_class(client.Cluster.from_config(cluster.config_path), creator, token, **options)


class Stream:
    """A publisher and a subscriber, with everything that they sent and received."""

    def __init__(self, cluster, publisher):
        self.cluster, self.publisher = cluster, publisher
        self.inputs, self.outputs = [], []

    def get_relay(self):
        return next(relay for relay in self.cluster.relays if relay.address == self.publisher.relay_address)

    def publish_frame(self):
        self.inputs.append(create_frame(len(self.inputs)))
        self.publisher.publish_frame(self.inputs[-1])

    def check_outputs(self, reference_face=None):
        assert [frame.sequence for frame in self.outputs] == list(range(len(self.inputs)))
        for input_frame, output in zip(self.inputs, self.outputs):
            assert output.is_black or output.content == stand_in.transform_frame(input_frame, reference_face)
        print("black frame count:", sum(frame.is_black for frame in self.outputs))

    async def publish_frames(self):
        while True:
            self.publish_frame()
            await asyncio.sleep(1 / 30)

    async def receive_frames(self, subscriber):
        async for frame in subscriber:
            self.outputs.append(frame)

    async def wait_for_verified_frames(self):
        """Wait for 10 verified frames that are published after this call."""
        first_sequence = len(self.inputs)
        while sum(not frame.is_black for frame in self.outputs[first_sequence:]) < 10:
            await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def run_stream(cluster, creator, reference_face=None):
    """Assert that frames are verified before and after the block, and that each has one correct output."""
    subscriber = create_client(client.Subscriber, cluster, creator, first_sequence=0)
    async with create_client(client.Publisher, cluster, creator) as publisher, subscriber:
        stream = Stream(cluster, publisher)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(stream.receive_frames(subscriber))
            publish_task = tasks.create_task(stream.publish_frames())
            await stream.wait_for_verified_frames()
            yield stream
            await stream.wait_for_verified_frames()
            publish_task.cancel()
            await publisher.finish()
    stream.check_outputs(reference_face)


@contextlib.contextmanager
def expect_error(code, pattern):
    with pytest.raises(client.RelayError, match=pattern) as raised:
        yield
    assert raised.value.code.name == code


async def open_client(publisher_or_subscriber):
    async with publisher_or_subscriber:
        pass
