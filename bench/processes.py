"""Starts processes on chosen cores and reads their CPU time."""
import contextlib
import os
import re
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any


def split_cores(measured_count: int) -> tuple[list[int], list[int]]:
    """Return the cores of the measured process, and the remaining cores of this process for the load."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= measured_count:
        raise SystemExit(f"the benchmark needs more than {measured_count} cores, but has {len(cores)}")
    return cores[-measured_count:], cores[:-measured_count]


@contextlib.contextmanager
def run_on_cores(cores: Sequence[int], arguments: Sequence[object],
                 **options: Any) -> Iterator["subprocess.Popen[str]"]:
    """Start a process, and terminate it when the block ends."""
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, arguments)]
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_cpu_seconds(pid: int) -> float:
    """Return the user and system time of all threads, which is also what `privacy-relay bench` reports."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_tls_libraries(pid: int) -> set[Path]:
    """Return the paths of the libssl, libcrypto and libIPSec_MB that the process has loaded."""
    mappings = Path(f"/proc/{pid}/maps").read_text()
    return {Path(path) for path in re.findall(r" (/.*/lib(?:ssl|crypto|IPSec_MB)\.so.*)", mappings)}


def find_children(parent_pid: int, subcommand: str) -> list[int]:
    pids = []
    for children_path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread or child has exited.
            for pid in children_path.read_text().split():
                if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2] == [subcommand]:
                    pids.append(int(pid))
    return pids


def move_to_cores(pid: int, cores: Sequence[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cores)
