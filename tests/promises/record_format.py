"""The record that the recorder writes and the checker reads, and the inputs that both derive from it.

A record is one JSON object per line, with `kind` and `time` (CLOCK_BOOTTIME seconds, as in /debug/stats).
"""
import hashlib
import json
import multiprocessing
import random
import sys
import threading
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / name) for name in ("reference", "integration")]
import stand_in  # noqa: E402

# Write N of a creator registers identity N modulo IDENTITY_COUNT. Every input shows all of these identities,
# so the one that stays visible in an output identifies the write that the worker used.
IDENTITY_COUNT = 12
STRANGER_COUNT = 2
TILE_COUNT = 16
FRAME_BYTES = stand_in.HEADER_BYTES + TILE_COUNT * stand_in.TILE_BYTES
BLACK_FRAME = stand_in.encode_frame(4, [bytes(stand_in.TILE_BYTES)] * TILE_COUNT)
FRAME_RATE = 25
# Slightly higher than FRAME_RATE, so that `publish` does not accumulate a backlog of its own.
DECLARED_FRAME_RATE = 26
WORKER_SLOT_COUNT = 2
# This creator requests a stream RECOVERY_SECONDS after the last fault.
PROBE_CREATOR = 1000
RECOVERY_SECONDS = 15


def get_service_ms(stream_count):
    """The median service time at which 12 workers admit about 1.5 times `stream_count`."""
    return 480 // stream_count


def get_time():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def create_identity(creator, identity_index):
    return b"%08d%08d" % (creator, identity_index)


def create_reference_face(creator, write_index):
    return create_identity(creator, write_index % IDENTITY_COUNT) + b"write %d" % write_index


def create_input_frame(creator, stream, sequence):
    """The pixels are unique to `stream` and `sequence`. Strangers are identities of other creators."""
    generator = random.Random(stream << 32 | sequence)
    identities = [create_identity(creator, index) for index in range(IDENTITY_COUNT)]
    identities += [create_identity(creator + 1 + index, sequence % IDENTITY_COUNT)
                   for index in range(STRANGER_COUNT)]
    prefixes = [stand_in.FACE_MARKER + identity for identity in identities]
    prefixes += [b"background"] * (TILE_COUNT - len(prefixes))
    return stand_in.encode_frame(
        4, [prefix + generator.randbytes(stand_in.TILE_BYTES - len(prefix)) for prefix in prefixes])


def hash_frame(frame):
    return hashlib.sha256(frame).hexdigest()[:16]


def list_visible_identities(frame):
    parts = frame.split(stand_in.FACE_MARKER)[1:]
    return [part[:stand_in.IDENTITY_BYTES].decode("latin-1") for part in parts]


def format_event(kind, **fields):
    return json.dumps({"kind": kind, "time": round(get_time(), 6), **fields}, separators=(",", ":")) + "\n"


class RecordWriter:
    """Forked processes and threads can write events, and never wait for the disk or for each other.

    The lines of one thread are in the order of their `time`.
    """

    def __init__(self, path):
        self.queue = multiprocessing.Queue()
        self.thread = threading.Thread(target=self.copy_lines, args=(path,), daemon=True)
        self.thread.start()

    def copy_lines(self, path):
        with path.open("w") as file:
            file.writelines(iter(self.queue.get, None))

    def write_event(self, kind, **fields):
        self.queue.put(format_event(kind, **fields))

    def close(self):
        self.queue.put(None)
        self.thread.join()


def read_events(path):
    """The last line of a run in progress may be incomplete, and is skipped."""
    with path.open() as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))
