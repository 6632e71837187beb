"""Synthetic frames, and a record of a stream whose outputs are judged only by the reference transform."""

from dataclasses import dataclass

from .clock import get_time
from .environment import stand_in


def create_frame(generator, identities, stranger_count=3, column_count=7, row_count=7):
    """Return a frame with `identities`, strangers, and tiles that differ slightly from a face."""

    def create_tile(prefix):
        return prefix + generator.randbytes(256 - len(prefix))

    marker = stand_in.FACE_MARKER
    tiles = [create_tile(marker + identity) for identity in identities]
    tiles += [create_tile(marker) for _ in range(stranger_count)]

    def flip_bit(data):
        return (int.from_bytes(data, "big") ^ 1 << generator.randrange(8 * len(data))).to_bytes(
            len(data), "big"
        )

    if stranger_count > 1:
        tiles += [
            create_tile(flip_bit(marker)),
            create_tile(generator.randbytes(generator.randrange(1, 249)) + marker), create_tile(marker[:7]),
            create_tile(marker + flip_bit(generator.choice(identities or [bytes(16)]))),
        ]
    tiles += [generator.randbytes(256) for _ in range(column_count * row_count - len(tiles))]
    generator.shuffle(tiles)
    return stand_in.encode_frame(column_count, tiles)


@dataclass
class Write:
    reference: bytes | None
    start_time: float
    acknowledgment_time: float | None = None
    version: int | None = None


class AdmittedStream:
    """One stream. outcomes[i] is "ok", a black reason in lower case, "LEAK", "STALE_FACE" or "WRONG"."""

    def __init__(self, creator, writes):
        self.creator, self.writes = creator, writes
        self.publish_times, self.receive_times, self.outcomes, self.violations = [], [], [], []
        self.publisher_error = self.subscriber_error = self.end_time = None
        self.start_time, self.inputs = get_time(), {}
        self.stream_id, self.admission_time, self.face_versions = None, None, {}

    def check_output(self, frame):
        if frame.sequence != len(self.outcomes) or frame.sequence not in self.inputs:
            self.violations.append(f"P2: sequence {frame.sequence}, expected {len(self.outcomes)}")
            return
        source, publish_time = self.inputs.pop(frame.sequence), self.publish_times[frame.sequence]
        self.receive_times.append(get_time())
        if frame.content is None:
            self.outcomes.append(frame.black_reason.name.lower())
            return
        self.face_versions[frame.sequence] = str(frame.face_version)
        first_index = next(
            i
            for i in reversed(range(len(self.writes)))
            if (self.writes[i].acknowledgment_time or float("inf")) <= publish_time
        )

        def is_output_of(write):
            return stand_in.transform_frame(source, write.reference) == frame.content

        if any(map(is_output_of, self.writes[first_index:])):
            outcome = "ok"
        elif any(map(is_output_of, self.writes[:first_index])):
            outcome = "STALE_FACE"
        else:
            has_stranger = any(
                tile in frame.content
                for tile in stand_in.decode_frame(source)[1]
                if all(stand_in.is_stranger(tile, w.reference) for w in self.writes[first_index:])
            )
            outcome = "LEAK" if has_stranger else "WRONG"
        self.outcomes.append(outcome)
        if outcome != "ok":
            self.violations.append(
                f"{'P4' if outcome == 'STALE_FACE' else 'P1'}: {outcome}, sequence {frame.sequence}"
            )
