"""The messages of docs/reference/protocol.md and their framing."""
import struct
from dataclasses import dataclass

from google.protobuf.message import DecodeError

from .errors import ErrorCode, RelayError
from .frames import BlackReason, Frame
from .schema import parse_message, serialize_message
from .wire import (AdmitRequest, Error, LocateRequest, Ping, Placement, PlacementResponse, Pong, PublishEnd,
                   PublishMoved, PublishOpen, PublishUpdate, ResumeRequest, Subscribe, SubscriptionUpdate,
                   Unsubscribe)

PROTOCOL_VERSION = 1
MAX_BODY_BYTES = 8 << 20
HEADER = struct.Struct("<IHH")
INPUT_HEADER = struct.Struct("<QIHH")
_OUTPUT_HEADER = struct.Struct("<QQQIIHH?BH")
_HEDGE_HEADER = struct.Struct("<QIIQ")
REDIRECT_NONE, REDIRECT_GRACEFUL = 0, 1
HEDGE_VERIFIED, HEDGE_REFUSED = 0, 2


def create_exception(error: Error) -> RelayError:
    return RelayError(ErrorCode(error.code), error.description, error.retry_after_ms / 1000,
                      error.end_sequence)


def get_addresses(placement: Placement) -> list[str]:
    return [relay.address for relay in (placement.primary, placement.standby) if relay and relay.address]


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
class VerifiedAcknowledgment(Acknowledgment):
    provisional_sequence: int


@dataclass
class HedgedFrame:
    sequence: int
    age_microseconds: int
    epoch: int
    send_microseconds: int
    content: bytes


@dataclass
class HedgeResult:
    sequence: int
    outcome: int
    plain_watch_count: int


@dataclass
class OutputFrame:
    subscription_id: int
    frame_count: int
    first_frame: Frame
    relay_delay: float = 0


_SENT_TYPES: dict[type, int] = {
    Ping: 0x0101, PublishOpen: 0x0103, InputFrame: 0x0105, PublishMoved: 0x0107, PublishEnd: 0x0108,
    Subscribe: 0x0109, Unsubscribe: 0x010a, AdmitRequest: 0x0401, ResumeRequest: 0x0402,
    LocateRequest: 0x0403, HedgedFrame: 0x010e}
_RECEIVED_TYPES: dict[int, type] = {
    0x0001: Error, 0x0102: Pong, 0x0104: PublishUpdate, 0x0106: Acknowledgment, 0x010b: SubscriptionUpdate,
    0x010c: OutputFrame, 0x010d: VerifiedAcknowledgment, 0x010f: HedgeResult, 0x0404: PlacementResponse}


def encode_message(message: object) -> bytes:
    """Return the header and the body."""
    if isinstance(message, InputFrame):
        parts = [INPUT_HEADER.pack(message.sequence, message.age_microseconds, message.column_count,
                                   message.row_count), message.content]
    elif isinstance(message, HedgedFrame):
        parts = [_HEDGE_HEADER.pack(message.sequence, message.age_microseconds, message.epoch,
                                    message.send_microseconds), message.content]
    else:
        parts = [serialize_message(message)]
    return b"".join([HEADER.pack(sum(map(len, parts)), _SENT_TYPES[type(message)], PROTOCOL_VERSION), *parts])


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
    try:
        with memoryview(buffer)[HEADER.size:message_size] as body:
            return _decode_body(_RECEIVED_TYPES[message_type], body)
    except (DecodeError, KeyError, ValueError, struct.error) as error:
        raise RelayError(ErrorCode.MALFORMED,
                         f"cannot decode a message of type {message_type:#06x}: {error!r}") from error
    finally:
        del buffer[:message_size]


def _decode_body(message_class: type, body: memoryview) -> object:
    if message_class is Acknowledgment:
        return Acknowledgment(*struct.unpack("<Q", body))
    if message_class is VerifiedAcknowledgment:
        return VerifiedAcknowledgment(*struct.unpack("<QQ", body))
    if message_class is HedgeResult:
        return HedgeResult(*struct.unpack("<QII", body))
    if message_class is not OutputFrame:
        return parse_message(message_class, bytes(body))
    (_, sequence, face_version, subscription_id, frame_count, column_count, row_count, is_black,
     reason, delay_milliseconds) = _OUTPUT_HEADER.unpack_from(body)
    if frame_count == 0 or (frame_count > 1 and not is_black):
        raise ValueError(f"frame_count is {frame_count} with is_black={is_black}")
    return OutputFrame(subscription_id, frame_count, Frame(
        sequence, None if is_black else bytes(body[_OUTPUT_HEADER.size:]),
        BlackReason(reason) if is_black else None, column_count, row_count, face_version),
        delay_milliseconds / 1000)
