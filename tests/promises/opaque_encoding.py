"""Inverts the encoding that version 1 of examples/opaque_transform applies after it has blurred a frame."""
import functools

from record_format import stand_in

ROW_BYTES = 16


@functools.cache
def create_masks(tile_count):
    """Integers with a byte for each sample: 0x7f, 0x7f below a tile's first row, 1, and the position + 1."""
    tiles = (b"\x7f" * stand_in.TILE_BYTES, bytes(ROW_BYTES) + b"\x7f" * (stand_in.TILE_BYTES - ROW_BYTES),
             b"\x01" * stand_in.TILE_BYTES, bytes((index + 1) % 128 for index in range(stand_in.TILE_BYTES)))
    return [int.from_bytes(tile * tile_count, "little") for tile in tiles]


def decode_opaque_frame(frame):
    """Each sample was combined by XOR with 2 * (the output sample above it + its position + 1) + 1."""
    column_count, tiles = stand_in.decode_frame(frame)
    low_bits, low_bits_below_first_row, ones, positions = create_masks(len(tiles))
    samples = int.from_bytes(b"".join(tiles), "little")
    samples_above = (samples << 8 * ROW_BYTES) & low_bits_below_first_row
    keys = ((samples_above + positions) & low_bits) << 1 | ones
    content = (samples ^ keys).to_bytes(len(tiles) * stand_in.TILE_BYTES, "little")
    return stand_in.encode_frame(column_count, [content[offset:offset + stand_in.TILE_BYTES]
                                                for offset in range(0, len(content), stand_in.TILE_BYTES)])
