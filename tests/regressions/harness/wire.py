"""A blocking client of protocol.md. It encodes fields by number, so it can send invalid values."""

import random
import socket
import ssl
import struct
import time

from .clock import get_time, wait_until

ERROR, PING, PONG, PUBLISH_OPEN, PUBLISH_UPDATE, INPUT_FRAME = 0x0001, 0x0101, 0x0102, 0x0103, 0x0104, 0x0105
PUBLISH_MOVED, PUBLISH_END, SUBSCRIBE, SUBSCRIPTION_UPDATE, OUTPUT_FRAME = (
    0x0107, 0x0108, 0x0109, 0x010B, 0x010C,
)
WORKER_HELLO, ADMIT_REQUEST, RESUME_REQUEST, LOCATE_REQUEST, LEASE_REQUEST = (
    0x0302, 0x0401, 0x0402, 0x0403, 0x0501,
)
ERROR_NAMES = (
    "ERROR_UNSPECIFIED MALFORMED OVERSIZED UNSUPPORTED_VERSION UNAUTHORIZED NOT_LEADER UNAVAILABLE "
    "NO_CAPACITY UNKNOWN_STREAM STALE_EPOCH STREAM_REPLACED SLOW_SUBSCRIBER"
).split()


class Fixed64(int):
    """An integer that encode_fields() writes with the wire type of fixed64."""


def encode_varint(value):
    encoded = b""
    while value >= 128:
        encoded, value = encoded + bytes([value & 127 | 128]), value >> 7
    return encoded + bytes([value])


def encode_fields(fields):
    """Encode {field number: value} as a protobuf message."""
    encoded = b""
    for number, value in fields.items():
        value = value.encode() if isinstance(value, str) else value
        if isinstance(value, (Fixed64, float)):
            encoded += encode_varint(number << 3 | 1) + struct.pack(
                "<d" if isinstance(value, float) else "<Q", value
            )
        elif isinstance(value, int):
            encoded += encode_varint(number << 3) + encode_varint(value)
        else:
            encoded += encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
    return encoded


def decode_fields(data):
    """Decode a protobuf message into {field number: integer or bytes}."""
    fields, offset = {}, 0

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            byte, offset = data[offset], offset + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while offset < len(data):
        number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            fields[number] = read_varint()
        else:
            size = read_varint() if wire_type == 2 else {1: 8, 5: 4}[wire_type]
            value, offset = data[offset:offset + size], offset + size
            fields[number] = value if wire_type == 2 else int.from_bytes(value, "little")
    return fields


def encode_message(message_type, body=b""):
    body = encode_fields(body) if isinstance(body, dict) else body
    return struct.pack("<IHH", len(body), message_type, 1) + body


def format_error(body):
    fields = decode_fields(body)
    return f"{ERROR_NAMES[fields.get(1, 0)]}: {fields.get(2, b'').decode(errors='replace')}"


def connect_tls(cluster, address, role=None, timeout=3, key_directory=None):
    """`role` selects the client certificate; None presents none."""
    context = ssl.create_default_context(cafile=cluster.directory / "keys/ca.crt")
    context.check_hostname = False
    if role:
        key_directory = key_directory or cluster.directory / "keys"
        context.load_cert_chain(key_directory / f"{role}.crt", key_directory / f"{role}.key")
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), timeout)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(connection)


class WireConnection:
    def __init__(self, cluster, address, role=None, timeout=3, key_directory=None):
        self.socket, self.buffer = connect_tls(cluster, address, role, timeout, key_directory), b""

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def send_message(self, message_type, body=b""):
        self.socket.sendall(encode_message(message_type, body))

    def send_frame(self, sequence, frame):
        self.send_message(INPUT_FRAME, struct.pack("<QIHH", sequence, 0, 0, 0) + frame)

    def receive_message(self, timeout=3):
        """Return (type, body). The type is "timeout" or "closed" if no message arrives."""
        self.socket.settimeout(timeout)
        try:
            while len(self.buffer) < 8 or len(self.buffer) < 8 + struct.unpack_from("<I", self.buffer)[0]:
                if not (data := self.socket.recv(65536)):
                    return "closed", b""
                self.buffer += data
        except TimeoutError:
            return "timeout", b""
        except OSError:
            return "closed", b""
        finally:
            self.socket.settimeout(3)
        size, message_type = struct.unpack_from("<IH", self.buffer)
        body, self.buffer = self.buffer[8:8 + size], self.buffer[8 + size:]
        return message_type, body


class Grant:
    """A PlacementResponse. `error` is None on success."""

    def __init__(self, body):
        fields = decode_fields(body)
        placement = decode_fields(fields.get(3, b""))
        self.error = format_error(fields[2]) if 2 in fields else None
        self.stream_id, self.creator = Fixed64(placement.get(1, 0)), Fixed64(placement.get(2, 0))
        self.primary, self.standby = (
            decode_fields(placement.get(n, b"")).get(1, b"").decode() for n in (4, 5)
        )
        self.frame_count = placement.get(6)
        self.ticket, self.stream_token = fields.get(4, b""), fields.get(5, b"")


def request_placement(cluster, message_type, fields, timeout=15):
    """Send a request to the leader, and repeat it after a temporary error for at most `timeout` seconds."""
    fields, deadline = {1: Fixed64(random.getrandbits(63) + 1), **fields}, get_time() + timeout
    while True:
        leader = wait_until(cluster.find_leader, timeout, "an elected leader")
        with WireConnection(cluster, cluster.get_address(leader)) as connection:
            connection.send_message(message_type, fields)
            response_type, body = connection.receive_message(5)
        if response_type != 0x0404:
            raise ConnectionError(f"the response type is {response_type!r}, expected PlacementResponse")
        grant = Grant(body)
        if not (grant.error or "").startswith(("UNAVAILABLE", "NOT_LEADER")) or get_time() > deadline:
            return grant
        time.sleep(0.1)


def admit_stream(cluster, creator, token, frames_per_second=30.0, bytes_per_second=400e3):
    grant = request_placement(
        cluster, ADMIT_REQUEST, {2: token, 3: Fixed64(creator), 4: frames_per_second, 5: bytes_per_second}
    )
    if grant.error:
        raise RuntimeError(f"creator {creator} was not admitted: {grant.error}")
    return grant


def open_publisher(cluster, address, grant, token, epoch=1, first_sequence=0):
    connection = WireConnection(cluster, address)
    connection.send_message(
        PUBLISH_OPEN,
        {1: token, 2: grant.creator, 3: grant.stream_id, 4: epoch, 5: first_sequence, 7: grant.stream_token},
    )
    return connection
