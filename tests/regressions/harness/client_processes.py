"""Publishers and subscribers as separate processes, with the command line or the Python client."""

import collections
import json
import os
import subprocess
import sys
import threading
import time

from .environment import CHECKOUT
from .processes import set_parent_death_signal, wait_for_exit

PYTHON_PUBLISHER = """
import asyncio, sys, time
from privacy_relay import Cluster, Publisher, encode_frame

async def main(config_path, token, creator, frame_count, column_count, row_count):
    frame = encode_frame(column_count, row_count, bytes([90]) * (256 * column_count * row_count))
    async with Publisher(Cluster.from_config(config_path), creator, token,
                         bytes_per_second=max(375_000, 30 * len(frame))) as publisher:
        print("publishing stream", publisher.stream_id, file=sys.stderr, flush=True)
        due_time, address = time.monotonic(), publisher.relay_address
        for index in range(frame_count):
            publisher.publish_frame(frame)
            due_time = max(due_time + 1 / 30, time.monotonic() - 1)
            await asyncio.sleep(due_time - time.monotonic())
            if address != (address := publisher.relay_address):
                print("moved to", address, file=sys.stderr)
            if index % 30 == 0 and publisher.uplink_bytes_per_second:
                print(f"the uplink carries only {publisher.uplink_bytes_per_second:.0f} bytes/s",
                      file=sys.stderr)
    print(f"published {frame_count} frames", file=sys.stderr)

asyncio.run(main(*sys.argv[1:3], *map(int, sys.argv[3:])))
"""
PYTHON_SUBSCRIBER = """
import asyncio, json, sys
from privacy_relay import Cluster, Subscriber

async def main(config_path, token, creator):
    cluster = Cluster.from_config(config_path)
    async with Subscriber(cluster, int(creator), token, first_sequence=0) as subscriber:
        async for frame in subscriber:
            reason = {"reason": frame.black_reason.name.lower()} if frame.is_black else {}
            print(json.dumps({"sequence": frame.sequence, **reason}), flush=True)

asyncio.run(main(*sys.argv[1:]))
"""


def start_command(cluster, *arguments, prefix=(), **options):
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, **options}
    return subprocess.Popen(
        [*prefix, *cluster.create_command(*arguments)], preexec_fn=set_parent_death_signal, **options
    )


def start_publisher(cluster, creator, *arguments, **options):
    """Start `publish --synthetic`, and return once its stream is open."""
    process = start_command(cluster, "publish", "--creator", creator, "--synthetic", *arguments, **options)
    line = process.stderr.readline()
    if b"publishing stream" not in line:
        raise RuntimeError(f"publish printed {line!r}, expected 'publishing stream'")
    return process


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def start_python(source, *arguments, prefix=(), **options):
    return subprocess.Popen(
        [*prefix, sys.executable, "-Bc", source, *map(str, arguments)], stderr=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": str(CHECKOUT / "clients/python")},
        preexec_fn=set_parent_death_signal, **options,
    )


def start_stream(cluster, client_name, creator, frame_count, column_count=8, row_count=6, prefix=()):
    """Publish at 30 frames/s with the "cli" or "python" client, and return once the stream is open."""
    if client_name == "cli":
        return start_publisher(
            cluster, creator, "--frames", frame_count, "--columns", column_count, "--rows", row_count,
            prefix=prefix,
        )
    process = start_python(
        PYTHON_PUBLISHER, cluster.config_path, cluster.create_token("publish", creator), creator, frame_count,
        column_count, row_count, prefix=prefix,
    )
    if b"publishing stream" not in (line := process.stderr.readline()):
        raise RuntimeError(f"the Python publisher printed {line!r}, expected 'publishing stream'")
    return process


class Viewer:
    """Subscribes from frame 0 with the "cli" or "python" client. `frames` has (time, sequence, outcome)."""

    def __init__(self, cluster, client_name, creator, prefix=()):
        self.frames = []
        if client_name == "cli":
            self.process = start_command(
                cluster, "subscribe", "--creator", creator, "--from", 0, "--format", "json",
                stdout=subprocess.PIPE, prefix=prefix,
            )
        else:
            self.process = start_python(
                PYTHON_SUBSCRIBER, cluster.config_path, cluster.create_token("subscribe", creator), creator,
                stdout=subprocess.PIPE, prefix=prefix,
            )
        self.reader = threading.Thread(target=self.read_frames, daemon=True)
        self.reader.start()

    def read_frames(self):
        for line in self.process.stdout:
            frame = json.loads(line)
            self.frames.append((time.monotonic(), frame["sequence"], frame.get("reason", "verified")))

    def wait_for_exit(self, timeout):
        result = wait_for_exit(self.process, timeout)
        self.reader.join(5)
        return result

    def count_outcomes(self):
        return dict(collections.Counter(outcome for _, _, outcome in self.frames))
