"""Pictures of two people, and which parts of an output still have detail. media.md has the format."""
import functools
import itertools
import struct
import zlib
from pathlib import Path

from history import BLACK_HASHES

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
HEADER = struct.Struct("<4sIHHIQ")
WIDTH, HEIGHT = 640, 360
LUMA_BYTES = WIDTH * HEIGHT
PEOPLE = ("collins", "hopper")
PORTRAIT_SIZE = 160
# The visible ellipse of a creator may reach this far beyond the portrait.
MARGIN = 24
# Adjacent samples of the input differ by twice this, and those of an obscured scene by less than it.
WATERMARK_AMPLITUDE = 6
FRAME_RATE = DECLARED_FRAME_RATE = 3
FRAME_MICROSECONDS = 1_000_000 // FRAME_RATE
LAYOUT_COUNT = 6


def get_portrait_position(person, sequence):
    """The two change sides on every frame, so the regions of an earlier frame would expose the other one."""
    side = (PEOPLE.index(person) + sequence) % 2
    return 60 + 340 * side, 40 + 20 * (sequence % LAYOUT_COUNT)


@functools.cache
def create_planes(layout_index):
    luma = bytearray([128]) * LUMA_BYTES
    for person in PEOPLE:
        samples = (SOURCE_DIRECTORY / f"src/content/detect/portraits/{person}.yuv").read_bytes()
        left, top = get_portrait_position(person, layout_index)
        for row in range(PORTRAIT_SIZE):
            offset = (top + row) * WIDTH + left
            luma[offset:offset + PORTRAIT_SIZE] = samples[row * PORTRAIT_SIZE:(row + 1) * PORTRAIT_SIZE]
    marks = itertools.cycle([-WATERMARK_AMPLITUDE, WATERMARK_AMPLITUDE])
    return bytes(map(sum, zip(luma, marks))) + bytes([128]) * (LUMA_BYTES // 2)


def create_input(creator, stream, sequence):
    body = HEADER.pack(b"", 0, WIDTH, HEIGHT, FRAME_MICROSECONDS, sequence * FRAME_MICROSECONDS)[8:]
    body += create_planes(sequence % LAYOUT_COUNT)
    return b"PIC1" + struct.pack("<I", zlib.crc32(body)) + body


def read_output(file):
    header = file.read(HEADER.size)
    return header and header + file.read(HEADER.unpack(header)[2] * HEADER.unpack(header)[3] * 3 // 2)


def list_detailed_parts(luma, sequence):
    """Return the people, and "scene", in whose area adjacent samples differ."""
    positions = {person: get_portrait_position(person, sequence) for person in PEOPLE}
    parts = set()
    for y in range(0, HEIGHT, 4):
        row = luma[y * WIDTH:(y + 1) * WIDTH]
        for x in (x for x in range(1, WIDTH, 3) if abs(row[x] - row[x - 1]) > WATERMARK_AMPLITUDE):
            parts.add(next((person for person, (left, top) in positions.items()
                            if -MARGIN <= min(x - left, y - top)
                            and max(x - left, y - top) < PORTRAIT_SIZE + MARGIN), "scene"))
    return sorted(parts)


def describe_output(picture):
    """In place of a hash, a picture that is not black has the sequence number that its timestamp implies."""
    _, _, width, height, _, timestamp = HEADER.unpack_from(picture)
    luma = picture[HEADER.size:HEADER.size + width * height]
    if not luma.strip(b"\x10"):
        return {"hash": min(BLACK_HASHES), "visible": []}
    sequence = timestamp // FRAME_MICROSECONDS
    is_valid = (width, height) == (WIDTH, HEIGHT)
    return {"hash": sequence, "visible": list_detailed_parts(luma, sequence) if is_valid else ["scene"]}
