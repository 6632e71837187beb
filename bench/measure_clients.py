#!/usr/bin/python3
"""Measures the command-line and Python clients against a local cluster, and checks what they receive.

CPU time per frame excludes start-up: a short run is subtracted. With several --binary options, the
clients run alternately, against a cluster of the last one.
"""
import argparse
import dataclasses
import filecmp
import itertools
import os
import shlex
import statistics
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

from measure_relay import DEFAULT_BINARY
from processes import run_on_cores

BENCH_DIRECTORY = Path(__file__).resolve().parent
SHORT_FRAME_COUNT = 15
FRAME_COUNT = 135
SIZES = {"12 KB": (8, 6), "720p": (80, 45), "1080p": (120, 68)}
PYTHON_CLIENT = "{python} {action} {path} --frame-bytes {frame_bytes} --token {token}"
# A publisher and its subscriber, as shell commands. Only the process after `exec` is measured.
PAIRS = {
    ("publish --synthetic", "subscribe --format json"): (
        "exec {binary} publish --synthetic --columns {columns} --rows {rows}",
        "exec {binary} subscribe --format json --output {path}"),
    ("publish --input FILE", "subscribe --format y4m"): (
        "exec {binary} publish --input {path}", "exec {binary} subscribe --format y4m --output {path}"),
    ("publish --input -", "subscribe --format frames"): (
        "exec < <(cat {path}) {binary} publish --input -", "exec {binary} subscribe --output {path}"),
    ("Python Publisher", "Python Subscriber"): ("exec " + PYTHON_CLIENT, "exec " + PYTHON_CLIENT),
}
creator_ids = itertools.count(1)


@dataclasses.dataclass(frozen=True)
class Usage:
    cpu_seconds: float
    wall_seconds: float


class TimedCommand:
    def __init__(self, command: str) -> None:
        self._start_time = time.monotonic()
        self._process = subprocess.Popen(["bash", "-c", command], stdout=subprocess.DEVNULL,
                                         stderr=subprocess.PIPE, text=True)

    def wait_for_usage(self) -> Usage:
        assert self._process.stderr is not None
        errors = self._process.stderr.read()
        _, status, usage = os.wait4(self._process.pid, 0)
        self._process.returncode = os.waitstatus_to_exitcode(status)
        if self._process.returncode != 0 or ("received" in errors and ", 0 black" not in errors):
            raise SystemExit(f"{self._process.args!r} failed: {errors}")
        return Usage(usage.ru_utime + usage.ru_stime, time.monotonic() - self._start_time)


def write_frames(path: Path, columns: int, rows: int) -> None:
    """The tiles are random and show no face, so the output equals the input."""
    with path.open("wb") as file:
        for _ in range(FRAME_COUNT):
            body = struct.pack("<HH", columns, rows) + os.urandom(columns * rows * 256)
            file.write(b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body)


def run_pair(binary: str, commands: tuple[str, str], size: tuple[int, int], frame_count: int) -> list[Usage]:
    """Return the usage of the publisher and of the subscriber."""
    creator = str(next(creator_ids))
    python = shlex.join([sys.executable, str(BENCH_DIRECTORY / "python_client.py")])
    lines = []
    for command, action, path in zip(commands, ("publish", "subscribe"), ("input", "output")):
        token = subprocess.check_output([binary, "token", "--action", action, "--creator", creator]).decode()
        lines.append(command.format(binary=shlex.quote(binary), python=python, action=action, path=path,
                                    columns=size[0], rows=size[1], frame_bytes=12 + 256 * size[0] * size[1],
                                    token=token.strip()) + f" --creator {creator} --frames {frame_count}")
    subscriber = TimedCommand(lines[1])
    usages = [TimedCommand(lines[0]).wait_for_usage(), subscriber.wait_for_usage()]
    is_comparable = frame_count == FRAME_COUNT and "--format" not in commands[1]
    if is_comparable and not filecmp.cmp("input", "output", shallow=False):
        raise SystemExit(f"the output of {lines[1]} differs from the input")
    return usages


def measure_streams(binaries: list[str], round_count: int) -> None:
    for size_name, size in SIZES.items():
        write_frames(Path("input"), *size)
        for (names, commands), _, binary in itertools.product(PAIRS.items(), range(round_count), binaries):
            short_run = run_pair(binary, commands, size, SHORT_FRAME_COUNT)
            long_run = run_pair(binary, commands, size, FRAME_COUNT)
            frame_count = FRAME_COUNT - SHORT_FRAME_COUNT
            costs = ", ".join(f"{name} {(long.cpu_seconds - short.cpu_seconds) / frame_count * 1e6:.0f} us"
                              for name, short, long in zip(names, short_run, long_run))
            rate = frame_count / (long_run[0].wall_seconds - short_run[0].wall_seconds)
            print(f"{binary}: {size_name}: {costs}; {rate:.1f} of 30 frames/s", flush=True)


def measure_commands(binaries: list[str]) -> None:
    Path("face").write_bytes(os.urandom(512))
    for command in ("--version", "token --action face --creator 0", "face register --creator 0 face",
                    "face get --creator 0", "status"):
        for binary in binaries:
            line = f"exec {shlex.quote(binary)} {command}"
            seconds = statistics.median(TimedCommand(line).wait_for_usage().wall_seconds for _ in range(21))
            print(f"{binary}: {command}: {seconds * 1000:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", action="append")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    binaries = [os.path.abspath(binary) for binary in arguments.binary or [DEFAULT_BINARY]]
    os.environ["PYTHONPATH"] = str(BENCH_DIRECTORY.parent / "clients/python")
    os.environ["PRIVACY_RELAY_CONFIG"] = "cluster/privacy-relay.toml"
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        with run_on_cores(sorted(os.sched_getaffinity(0)), [binaries[-1], "up", "--directory", "cluster"],
                          stdout=subprocess.PIPE) as cluster:
            if cluster.stdout is None or "ready" not in cluster.stdout.readline():
                raise SystemExit(f"{binaries[-1]} up did not start a cluster")
            measure_commands(binaries)
            measure_streams(binaries, arguments.rounds)


if __name__ == "__main__":
    main()
