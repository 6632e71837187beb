"""The frame format, and the output that a subscriber receives."""
import enum
import struct
import zlib
from dataclasses import dataclass, field

FRAME_DEADLINE = 0.14
_MAGIC = b"SYN1"
_HEADER_BYTES = 12
_TILE_BYTES = 256
_MAX_TILE_COUNT = 16_384


class BlackReason(enum.IntEnum):
    UNKNOWN = -1  # A reason that is newer than this package.
    DEADLINE = 0
    UNVERIFIED = 1
    NO_WORKER = 2
    INVALID_INPUT = 3
    NO_LEASE = 4
    NO_FACE = 5
    STALE_HEALTH = 6
    SHED = 7
    RATE_LIMITED = 8
    FORCED = 9
    EXPIRED = 10
    NOT_RETAINED = 11

    @classmethod
    def _missing_(cls, value: object) -> "BlackReason":
        return cls.UNKNOWN


@dataclass(frozen=True)
class Frame:
    """The output for one published frame. Exactly one of `content` and `black_reason` is None."""

    sequence: int
    content: bytes | None = field(repr=False)
    black_reason: BlackReason | None
    column_count: int = 0  # In tiles; 0 if unknown.
    row_count: int = 0
    face_version: int = 0

    @property
    def is_black(self) -> bool:
        return self.content is None


def encode_frame(column_count: int, row_count: int, tiles: bytes) -> bytes:
    """Return a frame. `tiles` is the concatenation of its tiles of 16 x 16 luma bytes, in row order."""
    tile_count = column_count * row_count
    if column_count < 1 or not 1 <= tile_count <= _MAX_TILE_COUNT:
        raise ValueError(f"the frame has {column_count} x {row_count} tiles, expected 1 to {_MAX_TILE_COUNT}")
    if len(tiles) != tile_count * _TILE_BYTES:
        raise ValueError(f"tiles has {len(tiles)} bytes, expected {tile_count * _TILE_BYTES}")
    body = struct.pack("<HH", column_count, row_count) + tiles
    return _MAGIC + struct.pack("<I", zlib.crc32(body)) + body


def read_dimensions(frame: bytes) -> tuple[int, int]:
    """Return (column_count, row_count), or (0, 0) if the header is invalid."""
    if len(frame) < _HEADER_BYTES or not frame.startswith(_MAGIC):
        return 0, 0
    column_count, row_count = struct.unpack_from("<HH", frame, 8)
    return (column_count, row_count) if 1 <= column_count * row_count <= _MAX_TILE_COUNT else (0, 0)
