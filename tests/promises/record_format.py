"""The record that the recorder writes and the checker reads, and the inputs that both derive from it.

A record is one JSON object per line, with `kind` and `time` (CLOCK_BOOTTIME seconds, as in /debug/stats).
"""
import json
import multiprocessing
import random
import re
import statistics
import sys
import threading
import time
from pathlib import Path

import xxhash

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / name)
             for name in ("tests/reference", "tests/integration", "clients/python")]
import stand_in  # noqa: E402

# Write N of a creator registers identity N modulo IDENTITY_COUNT. Every input shows all of these identities,
# so the one that stays visible in an output identifies the write that the worker used.
IDENTITY_COUNT = 12
STRANGER_COUNT = 2
# (column_count, row_count) of 4 KB frames, and of the 4 KB, 12 KB and 100 KB streams of an extended run.
BASE_DIMENSIONS = (4, 4)
MIXED_DIMENSIONS = [(8, 2)] * 8 + [(8, 6)] * 7 + [(25, 16)]
HASH_DIGIT_COUNT = 16
FRAME_RATE = 25
# Slightly higher than FRAME_RATE, so that `publish` does not accumulate a backlog of its own.
DECLARED_FRAME_RATE = 26
WORKER_SLOT_COUNT = 2
# The p99 of the service time exceeds its median by this.
SERVICE_TAIL_MS = 10
# This creator requests a stream RECOVERY_SECONDS after the last fault.
PROBE_CREATOR = 1000
RECOVERY_SECONDS = 15
# In an extended run, several writers compete for each of these creators.
SHARED_CREATORS = (1, 2, 3)
WRONG_ANSWER_MODES = ("echo", "stale", "garbage", "bit_flip", "skip_face", "wrong_reference")
# The name of the host of `admin` commands in a partition's links.
ADMINISTRATOR_NAME = "administrator"
# The same for the host of publishers and subscribers.
CLIENT_NAME = "client"
# These leave an intact relay, a majority of controllers and most workers.
PARTIAL_PARTITIONS = ("cut_workers", "cut_other_domains", "cut_leader", "cut_clients",
                      "isolate_leader_domain")
# A worker returns 1.6 s and three canaries after its last wrong one, and shed streams then resume.
VISIBLE_AGAIN_SECONDS = 5
# A publisher reports a relay only after kConnectTimeout (4 s) of src/foundation/net/channel_setup.cpp.
UNREACHABLE_PAIR_SECONDS = 2 * 4
# The defaults of `registry.lease_ms` and `registry.max_outage_ms`.
LEASE_SECONDS = 4
MAX_GROUP_LEASE_SECONDS = 180
# A client repeats a write or an override for this long: the longest documented wait, and two outages.
WRITE_TIMEOUT_SECONDS = MAX_GROUP_LEASE_SECONDS + 120
# After the last fault, each relay is down for this long while no client reaches a controller.
FAILOVER_TEST_SECONDS = 5


def get_service_ms(stream_count):
    """The median service time at which 12 workers admit about 1.5 times 24 streams, or 1.1 times 12."""
    return 480 // stream_count


def get_usable_fraction(service_ms):
    """admission.md: the factor of the admission limit for slow workers, without a network delay."""
    three_deviations_ms = 3 * SERVICE_TAIL_MS / statistics.NormalDist().inv_cdf(0.99)
    slack_ms = 140 - service_ms - min(three_deviations_ms, service_ms)
    return min(max(1 - service_ms / WORKER_SLOT_COUNT / max(slack_ms, 1), 0.26) / 0.966, 1)


def read_admission_utilization():
    """The share of the pool's capacity that the product admits. The rest is its reserve."""
    path = SOURCE_DIRECTORY / "docs/design/admission.md"
    if not (match := re.search(r"^\| Up to ([\d.]+)% \| Admits", path.read_text(), re.MULTILINE)):
        raise ValueError(f"{path} has no table row '| Up to N% | Admits' with the admission limit")
    return float(match[1]) / 100


def get_time():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def create_identity(creator, identity_index):
    return b"%08d%08d" % (creator, identity_index)


def get_written_identity(write):
    """`write` is a write's start event. A deletion leaves no identity visible."""
    if write["is_deletion"]:
        return None
    return create_identity(write["creator"], write["index"] % IDENTITY_COUNT)


def create_reference_face(creator, write_index):
    return create_identity(creator, write_index % IDENTITY_COUNT) + b"write %d" % write_index


def get_dimensions(stream, sequence, is_extended):
    """An extended run's streams rotate and shrink. Frame 0 is the largest, and sets the declared rate."""
    if not is_extended:
        return BASE_DIMENSIONS
    dimensions = MIXED_DIMENSIONS[stream % len(MIXED_DIMENSIONS)]
    return (dimensions, dimensions[::-1], BASE_DIMENSIONS)[sequence // 40 % 3]


def create_black_frame(column_count, row_count):
    return stand_in.encode_frame(column_count, [bytes(stand_in.TILE_BYTES)] * (column_count * row_count))


def create_input_frame(creator, stream, sequence, is_extended=False):
    """The pixels are unique to `stream` and `sequence`. Strangers are identities of other creators."""
    generator = random.Random(stream << 32 | sequence)
    identities = [create_identity(creator, index) for index in range(IDENTITY_COUNT)]
    identities += [create_identity(creator + 1 + index, sequence % IDENTITY_COUNT)
                   for index in range(STRANGER_COUNT)]
    prefixes = [stand_in.FACE_MARKER + identity for identity in identities]
    column_count, row_count = get_dimensions(stream, sequence, is_extended)
    prefixes += [b"background"] * (column_count * row_count - len(prefixes))
    tiles = [prefix + generator.randbytes(stand_in.TILE_BYTES - len(prefix)) for prefix in prefixes]
    return stand_in.encode_frame(column_count, tiles)


def hash_frame(frame):
    """A prefix of the audit log's hash."""
    return xxhash.xxh3_128_hexdigest(frame)[:HASH_DIGIT_COUNT]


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
