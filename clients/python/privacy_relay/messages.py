"""The messages of docs/protocol.md and their framing."""
import struct
from dataclasses import dataclass
from typing import Optional

from google.protobuf.message import DecodeError

from .errors import ErrorCode, RelayError
from .frames import BlackReason, Frame
from .schema import Fixed64, UInt32, UInt64, parse_message, register_message, serialize_message

PROTOCOL_VERSION = 1
MAX_BODY_BYTES = 8 << 20
HEADER = struct.Struct("<IHH")
INPUT_HEADER = struct.Struct("<QIHH")
_OUTPUT_HEADER = struct.Struct("<QQQIIHH?B2x")
REDIRECT_NONE, REDIRECT_GRACEFUL = 0, 1


@register_message
@dataclass
class Error:
    code: UInt32 = 0
    description: str = ""
    retry_after_ms: UInt32 = 0
    stream_id: Fixed64 = 0
    end_sequence: Optional[UInt64] = None

    def create_exception(self) -> RelayError:
        return RelayError(ErrorCode(self.code), self.description, self.retry_after_ms / 1000,
                          self.end_sequence)


@register_message
@dataclass
class RelayEndpoint:
    address: str = ""
    node_name: str = ""
    failure_domain: str = ""
    zone: str = ""


@register_message
@dataclass
class Placement:
    stream_id: Fixed64 = 0
    creator_id: Fixed64 = 0
    generation: UInt64 = 0
    primary: Optional[RelayEndpoint] = None
    standby: Optional[RelayEndpoint] = None
    end_sequence: Optional[UInt64] = None

    def get_addresses(self) -> list[str]:
        return [relay.address for relay in (self.primary, self.standby) if relay and relay.address]


@register_message
@dataclass
class AdmitRequest:
    request_id: Fixed64 = 0
    token: str = ""
    creator_id: Fixed64 = 0
    frames_per_second: float = 0
    bytes_per_second: float = 0
    format: UInt32 = 0
    zone: str = ""


@register_message
@dataclass
class ResumeRequest:
    request_id: Fixed64 = 0
    token: str = ""
    ticket: bytes = b""
    failed_generation: UInt64 = 0
    end_sequence: Optional[UInt64] = None
    stream_token: bytes = b""


@register_message
@dataclass
class LocateRequest:
    request_id: Fixed64 = 0
    token: str = ""
    creator_id: Fixed64 = 0
    stream_id: Fixed64 = 0
    stream_token: bytes = b""


@register_message
@dataclass
class PlacementResponse:
    request_id: Fixed64 = 0
    error: Optional[Error] = None
    placement: Optional[Placement] = None
    ticket: bytes = b""
    stream_token: bytes = b""


@register_message
@dataclass
class Ping:
    stream_id: Fixed64 = 0
    token: str = ""
    stream_token: bytes = b""


@register_message
@dataclass
class Pong:
    is_ready: bool = False
    has_stream: bool = False


@register_message
@dataclass
class PublishOpen:
    token: str = ""
    creator_id: Fixed64 = 0
    stream_id: Fixed64 = 0
    epoch: UInt32 = 0
    first_sequence: UInt64 = 0
    is_ended: bool = False
    stream_token: bytes = b""


@register_message
@dataclass
class PublishUpdate:
    placement: Optional[Placement] = None
    redirect: UInt32 = 0
    is_ended: bool = False
    omit_payloads: bool = False
    is_end_recorded: bool = False


@register_message
@dataclass
class PublishMoved:
    pass


@register_message
@dataclass
class PublishEnd:
    end_sequence: UInt64 = 0


@register_message
@dataclass
class Subscribe:
    subscription_id: UInt32 = 0
    token: str = ""
    creator_id: Fixed64 = 0
    stream_id: Fixed64 = 0
    first_sequence: Optional[UInt64] = None
    is_watch: bool = False
    is_resume: bool = False
    stream_token: bytes = b""


@register_message
@dataclass
class Unsubscribe:
    subscription_id: UInt32 = 0


@register_message
@dataclass
class SubscriptionUpdate:
    subscription_id: UInt32 = 0
    error: Optional[Error] = None
    placement: Optional[Placement] = None
    epoch: UInt32 = 0
    epoch_first_sequence: UInt64 = 0
    is_superseded: bool = False
    next_sequence: Optional[UInt64] = None
    end_sequence: Optional[UInt64] = None
    is_replaced: bool = False
    frames_per_second: float = 0
    format: UInt32 = 0
    stream_token: bytes = b""


@dataclass
class InputFrame:
    sequence: int
    age_microseconds: int
    column_count: int
    row_count: int
    content: bytes


@dataclass
class Acknowledgment:
    next_sequence: int


@dataclass
class OutputFrame:
    subscription_id: int
    frame_count: int
    first_frame: Frame


_SENT_TYPES: dict[type, int] = {
    Ping: 0x0101, PublishOpen: 0x0103, InputFrame: 0x0105, PublishMoved: 0x0107, PublishEnd: 0x0108,
    Subscribe: 0x0109, Unsubscribe: 0x010a, AdmitRequest: 0x0401, ResumeRequest: 0x0402,
    LocateRequest: 0x0403}
_RECEIVED_TYPES: dict[int, type] = {
    0x0001: Error, 0x0102: Pong, 0x0104: PublishUpdate, 0x0106: Acknowledgment, 0x010b: SubscriptionUpdate,
    0x010c: OutputFrame, 0x0404: PlacementResponse}


def encode_message(message: object) -> bytes:
    """Return the header and the body."""
    if isinstance(message, InputFrame):
        body = INPUT_HEADER.pack(message.sequence, message.age_microseconds, message.column_count,
                                 message.row_count) + message.content
    else:
        body = serialize_message(message)
    return HEADER.pack(len(body), _SENT_TYPES[type(message)], PROTOCOL_VERSION) + body


def pop_message(buffer: bytearray) -> object | None:
    """Remove and return the first message of `buffer`, or return None if it is incomplete."""
    if len(buffer) < HEADER.size:
        return None
    body_size, message_type, version = HEADER.unpack_from(buffer)
    if version != PROTOCOL_VERSION:
        raise RelayError(ErrorCode.UNSUPPORTED_VERSION, f"received protocol version {version}, expected 1")
    if body_size > MAX_BODY_BYTES:
        raise RelayError(ErrorCode.OVERSIZED, f"received a body of {body_size} bytes, limit {MAX_BODY_BYTES}")
    message_size = HEADER.size + body_size
    if len(buffer) < message_size:
        return None
    body = bytes(buffer[HEADER.size:message_size])
    del buffer[:message_size]
    try:
        return _decode_body(_RECEIVED_TYPES[message_type], body)
    except (DecodeError, KeyError, ValueError, struct.error) as error:
        raise RelayError(ErrorCode.MALFORMED,
                         f"cannot decode a message of type {message_type:#06x}: {error!r}") from error


def _decode_body(message_class: type, body: bytes) -> object:
    if message_class is Acknowledgment:
        return Acknowledgment(*struct.unpack("<Q", body))
    if message_class is not OutputFrame:
        return parse_message(message_class, body)
    (_, sequence, face_version, subscription_id, frame_count, column_count, row_count, is_black,
     reason) = _OUTPUT_HEADER.unpack_from(body)
    if frame_count == 0 or (frame_count > 1 and not is_black):
        raise ValueError(f"frame_count is {frame_count} with is_black={is_black}")
    return OutputFrame(subscription_id, frame_count, Frame(
        sequence, None if is_black else body[_OUTPUT_HEADER.size:], BlackReason(reason) if is_black else None,
        column_count, row_count, face_version))
