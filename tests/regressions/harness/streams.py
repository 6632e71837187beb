"""Single streams of the Python client."""

import asyncio
import collections
import random
import threading
import time

from .clock import get_time, wait_until
from .environment import client, stand_in
from .faces import create_identity
from .frames import create_frame
from .outcome import require_condition


class BackgroundClient:
    """Runs self.run_client() on a thread. `error` is the RelayError that ended it."""

    def start_client(self, cluster, controller_addresses=None):
        self.transport = client.Cluster.from_config(cluster.config_path)
        self.transport.controller_addresses = controller_addresses or self.transport.controller_addresses
        self.error = self.stream_id = self.end_time = None
        self.is_stopping = False

        def run_thread():
            try:
                asyncio.run(self.run_client())
            except client.RelayError as error:
                self.error = error
            self.end_time = get_time()

        self.thread = threading.Thread(target=run_thread, daemon=True)
        self.thread.start()

    def wait_until_open(self, timeout=40):
        wait_until(lambda: self.stream_id or self.end_time, timeout, "an open stream")
        require_condition(self.stream_id, f"the client failed: {self.error}")
        return self


class RecordedPublisher(BackgroundClient):
    is_paused = False

    def __init__(self, cluster, creator, timeout=60, bytes_per_second=380_000, controller_addresses=None):
        self.creator, self.timeout, self.bytes_per_second = creator, timeout, bytes_per_second
        self.token, self.publish_times = cluster.create_token("publish", creator), []
        self.frame = create_frame(random.Random(creator), [create_identity(creator, 1)], stranger_count=1)
        self.start_client(cluster, controller_addresses)

    async def run_client(self):
        async with client.Publisher(
            self.transport, self.creator, self.token, timeout=self.timeout,
            bytes_per_second=self.bytes_per_second,
        ) as self.publisher:
            self.stream_id, due_time = self.publisher.stream_id, get_time()
            while not self.is_stopping:
                await asyncio.sleep(due_time - get_time())
                due_time = max(due_time + 1 / 30, get_time() - 0.1)
                if not self.is_paused:
                    self.publish_times.append(get_time())
                    self.publisher.publish_frame(self.frame)

    def end_stream(self, timeout=20):
        self.is_stopping = True
        self.thread.join(timeout)


class RecordedSubscriber(BackgroundClient):
    """`outputs` holds (receive time, sequence, outcome): "face", "blurred" or a black reason."""

    def __init__(self, cluster, creator, first_sequence=None, timeout=70):
        self.creator, self.first_sequence, self.timeout = creator, first_sequence, timeout
        self.token, self.outputs = cluster.create_token("subscribe", creator), []
        self.start_client(cluster)

    async def run_client(self):
        face = stand_in.FACE_MARKER + create_identity(self.creator, 1)
        async with client.Subscriber(
            self.transport, self.creator, self.token, first_sequence=self.first_sequence, timeout=self.timeout
        ) as subscriber:
            self.stream_id = subscriber.stream_id
            async for frame in subscriber:
                outcome = (
                    frame.black_reason.name.lower()
                    if frame.content is None
                    else "face"
                    if face in frame.content
                    else "blurred"
                )
                self.outputs.append((get_time(), frame.sequence, outcome))
                if self.is_stopping:
                    break

    def count_outcomes(self, start_time=0, end_time=float("inf")):
        return collections.Counter(
            outcome for t, _, outcome in list(self.outputs) if start_time <= t < end_time
        )


def sample_stream(cluster, creator, duration=2):
    """Publish for `duration` seconds. Return the stream ID and the count of each outcome."""
    for _ in range(30):
        publisher = RecordedPublisher(cluster, creator)
        wait_until(lambda: publisher.stream_id or publisher.end_time, 70, "an admission result")
        if publisher.stream_id:
            break
        time.sleep(1)
    publisher.wait_until_open()
    subscriber = RecordedSubscriber(cluster, creator).wait_until_open()
    time.sleep(duration)
    publisher.end_stream()
    subscriber.thread.join(10)
    return publisher.stream_id, subscriber.count_outcomes()


def publish_frames(cluster, creator, identity, frame_count=30):
    """Publish frames that contain `identity`. Return counts of "face_visible", "face_hidden" and each black
    reason.
    """

    async def run_stream():
        transport, counts, generator = (
            client.Cluster.from_config(cluster.config_path),
            collections.Counter(),
            random.Random(1),
        )
        async with client.Publisher(
            transport, creator, cluster.create_token("publish", creator), frames_per_second=30,
            bytes_per_second=400_000, timeout=30,
        ) as publisher:
            subscriber = await client.Subscriber(
                transport, creator, cluster.create_token("subscribe", creator), first_sequence=0, timeout=30
            ).__aenter__()
            for _ in range(frame_count):
                publisher.publish_frame(create_frame(generator, [identity], stranger_count=1))
                await asyncio.sleep(1 / 30)
        async for frame in subscriber:
            counts[
                frame.black_reason.name.lower()
                if frame.content is None
                else "face_visible"
                if stand_in.FACE_MARKER + identity in frame.content
                else "face_hidden"
            ] += 1
        await subscriber.__aexit__()
        return dict(counts)

    deadline = get_time() + 20
    while True:
        try:
            return asyncio.run(run_stream())
        except client.RelayError:
            if get_time() > deadline:
                raise
            time.sleep(0.5)
