#!/usr/bin/python3
"""Times the move of half of the shards to an empty cell, while streams run and one client writes faces.

It checks a sample of the faces afterwards, and exits with 1 if a stream was black for MAX_BLACK_SECONDS.
"""
import argparse
import itertools
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from measure_registry import SAMPLE_COUNT, LocalCluster
from measure_relay import DEFAULT_BINARY

FRAMES_PER_SECOND = 30
MAX_BLACK_SECONDS = 1
FIRST_STREAM_CREATOR = 10**9


def start_command(cluster: LocalCluster, *arguments: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", cluster.binary, *map(str, arguments)],
                            env=cluster.environment, stderr=subprocess.DEVNULL)


def read_black_flags(path: Path) -> list[bool]:
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return ["reason" in json.loads(line) for line in lines]


def write_faces(cluster: LocalCluster, move: subprocess.Popen[bytes]) -> list[float]:
    """Return the duration of each command, until `move` has exited."""
    durations: list[float] = []
    while move.poll() is None:
        start_time = time.monotonic()
        subprocess.run([cluster.binary, "face", "register", "--creator", str(random.getrandbits(63)), "-"],
                       env=cluster.environment, input=random.randbytes(512), check=True,
                       stdout=subprocess.DEVNULL)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.05)
    return durations


def format_seconds(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} s (maximum {max(values):.2f})"


def measure_move(cluster: LocalCluster, face_count: int, stream_count: int) -> float:
    """Return the most seconds of black in one stream."""
    cluster.run_command("shards", "balance", "--without", "1")
    creator_ids = [*range(face_count // 2), *(random.getrandbits(63) for _ in range(face_count // 2))]
    cluster.import_faces(creator_ids)
    paths = {creator: cluster.directory / f"{creator}.json"
             for creator in range(FIRST_STREAM_CREATOR, FIRST_STREAM_CREATOR + stream_count)}
    subscribers = [start_command(cluster, "subscribe", "--creator", creator, "--wait", 60, "--format", "json",
                                 "--output", path) for creator, path in paths.items()]
    publishers = [start_command(cluster, "publish", "--creator", creator, "--synthetic", "--fps",
                                FRAMES_PER_SECOND) for creator in paths]
    time.sleep(3)
    first_indices = [len(read_black_flags(path)) for path in paths.values()]
    start_time = time.monotonic()
    move = start_command(cluster, "shards", "balance")
    write_durations = write_faces(cluster, move)
    duration = time.monotonic() - start_time
    time.sleep(2)
    cells = {int(stream["creator_id"]): stream["cell"]
             for stream in json.loads(cluster.run_command("admin", "streams", "--json"))}
    for publisher in publishers:
        publisher.terminate()
    if any(process.wait(60) for process in [move, *publishers, *subscribers]) or 0 in first_indices:
        raise SystemExit("the move or a stream failed")
    cluster.check_faces(random.choices(creator_ids, k=SAMPLE_COUNT))
    black_seconds: dict[int, list[float]] = {0: [], 1: []}
    for (creator, path), first_index in zip(paths.items(), first_indices):
        black_seconds[cells[creator]].append(sum(read_black_flags(path)[first_index:]) / FRAMES_PER_SECOND)
    print(f"{face_count} faces: move {duration:.1f} s; {len(black_seconds[1])} moved streams, black for "
          f"{format_seconds(black_seconds[1])}; others for {format_seconds(black_seconds[0])}; "
          f"`face register` {format_seconds(write_durations)}", flush=True)
    return max(black_seconds[0] + black_seconds[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--faces", type=int, nargs="+", default=[100, 1_000_000])
    parser.add_argument("--streams", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    black_seconds = []
    for face_count, _ in itertools.product(arguments.faces, range(arguments.rounds)):
        with tempfile.TemporaryDirectory() as directory:
            cluster = LocalCluster(os.path.abspath(arguments.binary), Path(directory) / "cluster")
            with cluster.run_nodes("--cells", "2"):
                black_seconds.append(measure_move(cluster, face_count, arguments.streams))
    if max(black_seconds) >= MAX_BLACK_SECONDS:
        raise SystemExit(f"a stream was black for {max(black_seconds):.2f} s")


if __name__ == "__main__":
    main()
