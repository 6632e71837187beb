#!/usr/bin/python3
"""Measures a controller's CPU time and memory in local deployments of several sizes, at one load per cell."""
import argparse
import asyncio
import base64
import contextlib
import hmac
import importlib
import itertools
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from measure_relay import DEFAULT_BINARY
from processes import move_to_cores, read_cpu_seconds

sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))
client: Any = importlib.import_module("privacy_relay")
shards: Any = importlib.import_module("privacy_relay.shards")
WARMUP_SECONDS = 5
CREATOR_COUNT = 200  # For the streams of each cell, and as many again for its writes.
FRAME_COUNT = 3


async def run_load(arguments: argparse.Namespace, directory: Path, tokens: dict[int, dict[str, str]]) -> None:
    """Every stream and write has new connections, and raises an error unless it succeeds."""
    frame = client.encode_frame(1, 1, bytes(256))
    cluster = client.Cluster.from_config(directory / "privacy-relay.toml")

    async def run_stream(creator: int) -> None:
        async with (client.Publisher(cluster, creator, tokens[creator]["publish"], frames_per_second=2,
                                     bytes_per_second=10_000) as publisher,
                    client.Subscriber(cluster, creator, tokens[creator]["subscribe"],
                                      first_sequence=0) as subscriber):
            for _ in range(FRAME_COUNT):
                publisher.publish_frame(frame)
                await asyncio.sleep(0.5)
            await publisher.finish()
            if (count := len([output async for output in subscriber])) != FRAME_COUNT:
                raise RuntimeError(f"creator {creator} has {count} outputs, expected {FRAME_COUNT}")

    async def write_face(creator: int) -> None:
        await client.FaceRegistry(cluster, creator, tokens[creator]["face"]).register_face(os.urandom(256))

    async def repeat_call(call: Callable[[int], Awaitable[None]], creators: list[int]) -> None:
        start_time, calls = time.monotonic(), []
        for index in range(round(arguments.rate * (WARMUP_SECONDS + arguments.seconds))):
            await asyncio.sleep(start_time + index / arguments.rate - time.monotonic())
            calls.append(asyncio.ensure_future(call(creators[index % len(creators)])))
        await asyncio.gather(*calls)

    await asyncio.gather(repeat_call(run_stream, list(tokens)[:CREATOR_COUNT]),
                         repeat_call(write_face, list(tokens)[CREATOR_COUNT:]))


def run_load_process(*arguments: Any) -> None:
    asyncio.run(run_load(*arguments))


def sign_token(action: str, creator: int, key: bytes) -> str:
    def encode_part(content: bytes) -> bytes:
        return base64.urlsafe_b64encode(content).rstrip(b"=")
    claims = {"action": action, "sub": str(creator), "exp": int(time.time()) + 3600}
    body = encode_part(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode_part(json.dumps(claims).encode())
    return (body + b"." + encode_part(hmac.digest(key, body, "sha256"))).decode()


def issue_tokens(directory: Path, cell: int, cell_count: int) -> dict[int, dict[str, str]]:
    """Return them by creator and action."""
    creators = (creator for creator in itertools.count(1)
                if shards.get_default_cell(shards.get_shard(creator), range(cell_count)) == cell)
    keys = {action: bytes.fromhex((directory / f"keys/token-{action}.secret").read_text())
            for action in ("publish", "subscribe", "face")}
    return {creator: {action: sign_token(action, creator, key) for action, key in keys.items()}
            for creator in itertools.islice(creators, 2 * CREATOR_COUNT)}


def read_resident_mebibytes(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / (1 << 20)


def measure_deployment(arguments: argparse.Namespace, cell_count: int) -> dict[str, float]:
    """Return the means over all controllers. Each cell and its clients have cores of their own."""
    cores = sorted(os.sched_getaffinity(0))
    core_count = len(cores) // max(arguments.cells)
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        up_process = stack.enter_context(subprocess.Popen(
            [arguments.binary, "up", "--directory", name, "--cells", str(cell_count), "--workers", "4"],
            stdout=subprocess.PIPE))
        stack.callback(up_process.terminate)
        assert up_process.stdout and up_process.stdout.readline(), "`up` has failed"
        nodes = json.loads((directory / "nodes.json").read_text())["nodes"]
        loads = [multiprocessing.Process(target=run_load_process, daemon=True, args=(
            arguments, directory, issue_tokens(directory, cell, cell_count))) for cell in range(cell_count)]
        time.sleep(arguments.settle_seconds)
        for load in loads:
            load.start()
        for cell, pid in [(node["cell"], node["pid"]) for node in nodes] + list(
                enumerate(load.pid for load in loads)):
            move_to_cores(pid, cores[cell * core_count:(cell + 1) * core_count])
        pids = [node["pid"] for node in nodes if node["role"] == "controller"]
        time.sleep(WARMUP_SECONDS)
        start_seconds = sum(map(read_cpu_seconds, pids))
        time.sleep(arguments.seconds)
        result = {"cores": (sum(map(read_cpu_seconds, pids)) - start_seconds) / len(pids) / arguments.seconds,
                  "resident_mebibytes": statistics.mean(map(read_resident_mebibytes, pids))}
        for load in loads:
            load.join()
            if load.exitcode != 0:
                raise RuntimeError(f"a load process has exited with {load.exitcode}")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--cells", type=int, nargs="+", default=[1, 2, 6])
    parser.add_argument("--rate", type=float, default=25, help="streams and writes a second in each cell")
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--settle-seconds", type=float, default=3, help="between the start and the load")
    arguments = parser.parse_args()
    for cell_count in arguments.cells:
        result = measure_deployment(arguments, cell_count)
        print(json.dumps({"cells": cell_count, **{key: round(value, 4) for key, value in result.items()}}),
              flush=True)


if __name__ == "__main__":
    main()
