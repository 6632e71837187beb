import contextlib
import struct

from history import BLACK_HASHES
from opaque_encoding import decode_opaque_frame
from record_format import (DECLARED_FRAME_RATE, FRAME_RATE, create_input_frame, hash_frame,
                           list_visible_identities, stand_in)


class SyntheticContent:
    """The frames of a recording. The module picture_content has the same interface."""

    FRAME_RATE = FRAME_RATE
    DECLARED_FRAME_RATE = DECLARED_FRAME_RATE

    def __init__(self, is_extended, is_opaque):
        self.is_extended = is_extended
        self.is_opaque = is_opaque

    def create_input(self, creator, stream, sequence):
        return create_input_frame(creator, stream, sequence, self.is_extended)

    def read_output(self, file):
        if header := file.read(stand_in.HEADER_BYTES):
            column_count, row_count = struct.unpack("<8xHH", header)
            return header + file.read(column_count * row_count * stand_in.TILE_BYTES)
        return b""

    def describe_output(self, frame):
        """Return the fields of an `output` event."""
        fields = {"emitted_hash": hash_frame(frame)} if self.is_opaque else {}
        if self.is_opaque and fields["emitted_hash"] not in BLACK_HASHES:
            with contextlib.suppress(ValueError):  # An invalid frame then matches no expected output.
                frame = decode_opaque_frame(frame)
        return {"hash": hash_frame(frame), "visible": list_visible_identities(frame), **fields}
