"""Many recorded streams, each with a registered face."""

import asyncio
import random

from .clock import get_time
from .environment import client
from .faces import create_identity, create_reference
from .frames import AdmittedStream, Write, create_frame
from .outcome import require_condition
from .processes import FORK, start_process
from .summaries import format_summary, list_errors


class Load:
    """Publishes and subscribes in child processes. stop_streams() returns the StreamRecords.

    With `is_checked`, stop_streams() fails the case if a stream was refused, an output is wrong, or no frame
    at all is verified.
    """

    def __init__(
        self, cluster, creators, process_count=1, write_interval=None, session_seconds=None, stranger_count=3,
        token_lifetime=3600, timeout=30, frames_per_second=30, is_checked=True, publisher_options=None,
    ):
        self.__dict__.update(locals())
        self.stop_event, self.children, self.stalls = FORK.Event(), [], []
        creators = list(creators)
        for index in range(process_count):
            parent_pipe, child_pipe = FORK.Pipe()
            process = start_process(
                lambda: asyncio.run(self.run_creators(creators[index::process_count], child_pipe))
            )
            self.children.append((process, parent_pipe))
        for _, pipe in self.children:
            if not pipe.poll(40):
                raise TimeoutError("the streams did not start within 40 s")
            pipe.recv()

    def stop_streams(self):
        self.stop_event.set()
        records = []
        for process, pipe in self.children:
            if not pipe.poll(self.timeout * 2 + 20):
                raise TimeoutError("the recorder returned no records")
            part, stalls = pipe.recv()
            records += part
            self.stalls += stalls
            process.join()
        if self.is_checked:
            require_condition(
                all(record.admission_time and not record.violations for record in records),
                list_errors(records),
            )
            require_condition(
                any("ok" in record.outcomes for record in records),
                f"no frame is verified: {format_summary(records)}",
            )
        return records

    async def run_creators(self, creators, pipe):
        self.transport = client.Cluster.from_config(self.cluster.config_path)
        self.records, self.started, self.is_stopping = [], set(), False
        tasks = [asyncio.create_task(self.run_creator(creator)) for creator in creators]
        while len(self.started) < len(creators):
            await asyncio.sleep(0.02)
        pipe.send(None)
        while not self.stop_event.is_set():
            start_time = get_time()
            await asyncio.sleep(0.01)
            # A stall of the recorder explains blanks without a product fault.
            if get_time() - start_time > 0.07:
                self.stalls.append((start_time, get_time()))
        self.is_stopping = True
        await asyncio.gather(*tasks)
        pipe.send((self.records, self.stalls))

    async def write_face(self, registry, creator, writes, is_deletion):
        write = Write(None if is_deletion else create_reference(creator, len(writes)), get_time())
        writes.append(write)
        try:
            write.version = await (
                registry.delete_face() if is_deletion else registry.register_face(write.reference)
            )
            write.acknowledgment_time = get_time()
        except client.FaceError:
            pass

    async def check_registry(self, registry, writes, record):
        first_index = max(i for i, write in enumerate(writes) if write.acknowledgment_time is not None)
        try:
            face = await registry.get_face()
        except client.FaceError:
            return
        if face.reference not in [w.reference for w in writes[first_index:]] or face.version < (
            writes[first_index].version or 0
        ):
            record.violations.append(
                f"P4: read version {face.version}, expected at least {writes[first_index].version}"
            )

    async def run_creator(self, creator):
        writes = [Write(None, 0, 1e-9, 0)]
        registry = client.FaceRegistry(
            self.transport, creator, self.cluster.create_token("face", creator), timeout=12
        )
        await self.write_face(registry, creator, writes, False)
        records = []

        async def run_writer():
            while not self.is_stopping:
                await asyncio.sleep(random.uniform(0, 2 * self.write_interval))
                await self.check_registry(registry, writes, records[-1])
                await self.write_face(registry, creator, writes, random.random() < 0.35)
            await self.check_registry(registry, writes, records[-1])

        writer = asyncio.create_task(run_writer()) if self.write_interval else None
        while not self.is_stopping:
            records.append(AdmittedStream(creator, writes))
            await self.run_stream(records[-1])
            self.started.add(creator)
            if not self.session_seconds:
                break
            await asyncio.sleep(0.2)
        if writer:
            await writer
        self.records += records

    async def run_stream(self, record):
        creator, generator, reader = record.creator, random.Random(), None

        def create_token(action):
            return self.cluster.create_token(action, creator, self.token_lifetime)

        async def read_frames(subscriber):
            try:
                async for frame in subscriber:
                    record.check_output(frame)
            except client.RelayError as error:
                record.subscriber_error = f"{error.code.name}: {error}"
            await subscriber.__aexit__()

        try:
            async with client.Publisher(
                self.transport, creator, create_token("publish"), timeout=self.timeout,
                frames_per_second=self.frames_per_second,
                zone=f"zone-{creator % 3}" if self.cluster.zone_count else "",
                bytes_per_second=12_600 * self.frames_per_second, **(self.publisher_options or {}),
            ) as publisher:
                record.stream_id, record.admission_time = publisher.stream_id, get_time()
                subscriber = await client.Subscriber(
                    self.transport, creator, create_token("subscribe"), first_sequence=0, timeout=self.timeout
                ).__aenter__()
                reader = asyncio.create_task(read_frames(subscriber))
                self.started.add(creator)
                due_time = get_time() + generator.random() / 30
                end_time = due_time + (
                    generator.expovariate(1 / self.session_seconds) if self.session_seconds else 1e9
                )
                while not self.is_stopping and due_time < end_time:
                    await asyncio.sleep(due_time - get_time())
                    due_time = max(due_time + 1 / self.frames_per_second, get_time() - 0.1)
                    count = len(record.writes)
                    frame = create_frame(
                        generator,
                        [create_identity(creator, i) for i in range(max(1, count - 6), count + 2)],
                        self.stranger_count,
                    )
                    publish_time = get_time()
                    record.inputs[publisher.publish_frame(frame)] = frame
                    record.publish_times.append(publish_time)
        except client.RelayError as error:
            record.publisher_error = f"{error.code.name}: {error}"
        record.end_time = get_time()
        if reader:
            try:
                await asyncio.wait_for(reader, self.timeout + 5)
            except TimeoutError:
                record.subscriber_error = f"no end of the subscription within {self.timeout + 5} s"
        record.inputs = {}
