"""A blocking client of protocol.md without failover, for input that the product's clients never send."""
import contextlib
import functools
import random
import socket
import struct
import subprocess
import threading
import time
from dataclasses import dataclass

from google.protobuf import descriptor_pb2, message_factory

from cluster import SOURCE_DIRECTORY, wait_until
from test_streams import create_frame, stand_in

MESSAGE_HEADER = struct.Struct("<IHH")
INPUT_HEADER = struct.Struct("<QIHH")
OUTPUT_HEADER = struct.Struct("<QQQIIHHBBH")
MESSAGE_TYPES = {
    "Error": 0x0001, "PublishOpen": 0x0103, "PublishUpdate": 0x0104, "InputFrame": 0x0105,
    "PublishEnd": 0x0108, "Subscribe": 0x0109, "SubscriptionUpdate": 0x010b, "OutputFrame": 0x010c,
    "AdmitRequest": 0x0401, "LocateRequest": 0x0403, "PlacementResponse": 0x0404}
BLACK_REASONS = ("deadline", "unverified", "no_worker", "invalid_input", "no_lease", "no_face",
                 "stale_health", "shed", "rate_limited", "forced", "expired", "not_retained")
FRAME_RATE = 30


def load_message_classes():
    descriptors = subprocess.check_output(
        ["protoc", f"--proto_path={SOURCE_DIRECTORY / 'src'}", "--include_imports",
         "--descriptor_set_out=/dev/stdout", "protocol/admission.proto", "protocol/client.proto"])
    classes = message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(descriptors).file)
    return {name.rpartition(".")[2]: message_class for name, message_class in classes.items()}


MESSAGE_CLASSES = load_message_classes()


class ServerError(Exception):
    """An Error message. Its text starts with the name of the error code."""

    def __init__(self, error):
        code = error.DESCRIPTOR.fields_by_name["code"].enum_type.values_by_number[error.code].name
        super().__init__(f"{code}: {error.description}")


def encode_message(message_type, body):
    return MESSAGE_HEADER.pack(len(body), message_type, 1) + body


@functools.cache
def get_tls_context(cluster):
    context = cluster.create_tls_context()
    context.set_ecdh_curve("prime256v1")  # Several times cheaper than P-384, which some systems prefer.
    return context


class Connection:
    def __init__(self, cluster, address):
        host, port = address.rsplit(":", 1)
        tcp_socket = socket.create_connection((host, int(port)), timeout=30)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = get_tls_context(cluster).wrap_socket(tcp_socket, server_hostname=host)
        self.reader = self.socket.makefile("rb")

    def close(self):
        self.reader.close()
        self.socket.close()

    def send_body(self, name, body):
        self.socket.sendall(encode_message(MESSAGE_TYPES[name], body))

    def send_proto(self, name, **fields):
        self.send_body(name, MESSAGE_CLASSES[name](**fields).SerializeToString())

    def read_bytes(self, byte_count):
        content = self.reader.read(byte_count)
        if len(content) < byte_count:
            raise ConnectionError(f"the connection closed after {len(content)} of {byte_count} bytes")
        return content

    def receive_message(self, *names):
        """Return the next message of a type in `names`, parsed if it is a protobuf. Raise ServerError."""
        while True:
            byte_count, message_type, _ = MESSAGE_HEADER.unpack(self.read_bytes(MESSAGE_HEADER.size))
            body = self.read_bytes(byte_count)
            if message_type == MESSAGE_TYPES["Error"]:
                raise ServerError(MESSAGE_CLASSES["Error"].FromString(body))
            for name in (name for name in names if MESSAGE_TYPES[name] == message_type):
                if name not in MESSAGE_CLASSES:
                    return body
                message = MESSAGE_CLASSES[name].FromString(body)
                if hasattr(message, "error") and message.HasField("error"):
                    raise ServerError(message.error)
                return message

    def request_placement(self, token, creator, frame_rate=FRAME_RATE, frame_bytes=4096):
        """Repeat the request after UNAVAILABLE, as the protocol requires, for at most 30 s."""
        request_id = random.randrange(1, 2**64)
        deadline = time.monotonic() + 30
        while True:
            self.send_proto("AdmitRequest", request_id=request_id, token=token, creator_id=creator,
                            frames_per_second=frame_rate, bytes_per_second=frame_rate * frame_bytes)
            try:
                return self.receive_message("PlacementResponse").placement
            except ServerError as error:
                if not str(error).startswith("UNAVAILABLE") or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def open_stream(self, token, placement, epoch=1, first_sequence=0):
        self.send_proto("PublishOpen", token=token, creator_id=placement.creator_id,
                        stream_id=placement.stream_id, epoch=epoch, first_sequence=first_sequence)
        self.receive_message("PublishUpdate")

    def send_frame(self, sequence, frame):
        self.send_body("InputFrame", INPUT_HEADER.pack(sequence, 0, 0, 0) + frame)

    def end_stream(self, end_sequence):
        self.send_proto("PublishEnd", end_sequence=end_sequence)
        while not self.receive_message("PublishUpdate").is_ended:
            pass


@dataclass
class Output:
    stream_id: int
    sequence: int
    dimensions: tuple
    black_reason: str
    frame: bytes
    arrival_time: float


class Viewer:
    """A subscription from `first_sequence`. It reads nothing until read_outputs() or start_reading()."""

    def __init__(self, cluster, placement, address, first_sequence=0):
        self.outputs = []
        self.end_sequence = None
        self.next_sequence = first_sequence
        self.connection = Connection(cluster, address)
        self.connection.send_proto(
            "Subscribe", subscription_id=1, token=cluster.issue_token("subscribe", "*"),
            creator_id=placement.creator_id, stream_id=placement.stream_id, first_sequence=first_sequence)
        self.connection.receive_message("SubscriptionUpdate")

    def read_outputs(self):
        """Append to `outputs` until the end of the stream."""
        while self.end_sequence is None or self.next_sequence < self.end_sequence:
            message = self.connection.receive_message("OutputFrame", "SubscriptionUpdate")
            if isinstance(message, bytes):
                stream_id, sequence, _, _, frame_count, column_count, row_count, is_black, reason, _ = (
                    OUTPUT_HEADER.unpack_from(message))
                self.outputs.append(Output(
                    stream_id, sequence, (column_count, row_count),
                    BLACK_REASONS[reason] if is_black else None, message[OUTPUT_HEADER.size:],
                    time.monotonic()))
                self.next_sequence = sequence + frame_count
            elif message.HasField("end_sequence"):
                self.end_sequence = message.end_sequence

    def start_reading(self):
        def read_until_closed():
            with contextlib.suppress(OSError):
                self.read_outputs()
        self.thread = threading.Thread(target=read_until_closed, daemon=True)
        self.thread.start()

    def wait_for_end(self):
        self.thread.join(30)
        assert self.next_sequence == self.end_sequence, "the subscription ended before the stream"


class Stream:
    """An admitted stream with a publisher and a reading viewer on its primary relay."""

    def __init__(self, cluster, creator, **rates):
        self.cluster = cluster
        self.token = cluster.issue_token("publish", creator)
        with contextlib.closing(Connection(cluster, cluster.find_leader().address)) as controller:
            self.placement = controller.request_placement(self.token, creator, **rates)
        self.relay = next(node for node in cluster.relays if node.address == self.placement.primary.address)
        self.inputs, self.send_times = [], []
        self.publisher = Connection(cluster, self.relay.address)
        self.publisher.open_stream(self.token, self.placement)
        self.viewer = Viewer(cluster, self.placement, self.relay.address)
        self.viewer.start_reading()
        self.outputs = self.viewer.outputs

    def publish_frames(self, frames, interval=1 / FRAME_RATE):
        for frame in frames:
            self.send_times.append(time.monotonic())
            self.publisher.send_frame(len(self.inputs), frame)
            self.inputs.append(frame)
            time.sleep(interval)

    def publish_until(self, get_result, frame=None):
        def publish_and_get_result():
            self.publish_frames([frame or create_frame(len(self.inputs))], interval=0.004)
            return get_result()
        return wait_until(publish_and_get_result, 30, get_result)

    def publish_until_verified(self, frame=None):
        """Publish until 10 consecutive new frames are verified. Return the next sequence number."""
        first_sequence = len(self.inputs)
        self.publish_until(
            lambda: [output.black_reason for output in self.outputs[first_sequence:][-10:]] == [None] * 10,
            frame)
        return len(self.inputs)

    @contextlib.contextmanager
    def publish_in_background(self):
        """Assert that each frame published during the `with` block is verified and is not delayed."""
        first_sequence = self.publish_until_verified()
        is_stopped = threading.Event()

        def publish_until_stopped():
            while not is_stopped.is_set():
                self.publish_frames([create_frame(len(self.inputs))])
        thread = threading.Thread(target=publish_until_stopped)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()
        self.finish()
        self.assert_on_time(first_sequence)

    def wait_for_outputs(self):
        wait_until(lambda: len(self.outputs) >= len(self.inputs), description="an output for each input")

    def finish(self):
        """End the stream, assert that its outputs are correct, and return them."""
        self.publisher.end_stream(len(self.inputs))
        self.viewer.wait_for_end()
        self.assert_correct_outputs()
        return self.outputs

    def assert_correct_outputs(self):
        """Each input has one output, in order, which is its processed version or black."""
        assert [output.sequence for output in self.outputs] == list(range(len(self.inputs)))
        for frame, output in zip(self.inputs, self.outputs):
            assert output.stream_id == self.placement.stream_id
            assert output.frame == (b"" if output.black_reason else stand_in.transform_frame(frame, None))

    def assert_on_time(self, first_sequence):
        """A verified frame has met the relay's deadline. The 1 s limit covers egress and this process."""
        outputs = self.outputs[first_sequence:]
        assert [(output.sequence, output.black_reason) for output in outputs if output.black_reason] == []
        assert max(output.arrival_time - self.send_times[output.sequence] for output in outputs) < 1


def find_stored_end(cluster, controller, creator):
    """Return the frame count of the creator's first stream, or None unless `controller` answers with it."""
    with contextlib.suppress(ServerError, OSError), \
            contextlib.closing(Connection(cluster, controller.address)) as connection:
        connection.send_proto("LocateRequest", token=cluster.issue_token("subscribe", creator),
                              creator_id=creator, previous_stream_id=1)
        placement = connection.receive_message("PlacementResponse").placement
        return placement.end_sequence if placement.HasField("end_sequence") else None
    return None
