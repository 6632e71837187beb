#!/usr/bin/env python3
"""Run one host's `bench` command, and record how the host spends its time meanwhile.

The record is independent of the product: it has the kernel's counters for each second, and the stalls that
a timer on each core measures. summarize.py reads it. Only the standard library is needed.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SAMPLE_PERIOD_SECONDS = 1
TIMER_PERIOD_SECONDS = 0.01
MIN_STALL_SECONDS = 0.02
CPU_STATES = "user nice system idle iowait irq softirq steal".split()
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def measure_stalls(core: int, output_path: Path) -> None:
    """Append the start time and the duration of each late wake-up on `core`, until the parent exits."""
    os.sched_setaffinity(0, {core})
    parent_pid = os.getppid()
    with output_path.open("a", buffering=1) as output:
        while os.getppid() == parent_pid:
            due_time = time.monotonic() + TIMER_PERIOD_SECONDS
            time.sleep(TIMER_PERIOD_SECONDS)
            if (duration := time.monotonic() - due_time) >= MIN_STALL_SECONDS:
                print(json.dumps({"stall": [time.time() - duration, duration, core]}), file=output)


def read_processes(pid: int) -> Iterator[tuple[int, dict[str, Any]]]:
    """Yield the role and the times of `pid` and of its descendants, without those that have exited."""
    try:
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        status = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        run_queue_ns = sum(int((task / "schedstat").read_text().split()[1]) for task in tasks)
        child_pids = [int(text) for task in tasks for text in (task / "children").read_text().split()]
    except (FileNotFoundError, ProcessLookupError):
        return
    roles = [word for word in arguments if word in ("bench", "relay", "worker", "controller", "store")]
    yield pid, {
        "role": roles[0] if roles else Path(arguments[0]).name,
        "user": int(status[11]) / TICKS_PER_SECOND,
        "system": int(status[12]) / TICKS_PER_SECOND,
        "run_queue": run_queue_ns / 1e9,
    }
    for child_pid in child_pids:
        yield from read_processes(child_pid)


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_sample(pid: int) -> dict[str, Any]:
    tcp_names, tcp_values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    cpu_ticks = read_rows("/proc/stat")[0][1:]
    return {
        "time": time.time(),
        "cpu": {state: int(ticks) / TICKS_PER_SECOND for state, ticks in zip(CPU_STATES, cpu_ticks)},
        "sent_bytes": {row[0].rstrip(":"): int(row[9]) for row in read_rows("/proc/net/dev")[2:]},
        "disk_seconds": max(int(row[12]) for row in read_rows("/proc/diskstats")) / 1000,
        "tcp": {name: int(tcp_values[tcp_names.index(name)]) for name in ("OutSegs", "RetransSegs")},
        "processes": dict(read_processes(pid)),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="Receives one JSON object on each line")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    processor = next(" ".join(row[3:]) for row in read_rows("/proc/cpuinfo") if row[:2] == ["model", "name"])
    arguments.output_path.write_text(json.dumps({"processor": processor, "core_count": len(cores)}) + "\n")
    for core in cores:
        multiprocessing.Process(target=measure_stalls, args=(core, arguments.output_path),
                                daemon=True).start()
    with arguments.output_path.open("a", buffering=1) as output:
        process = subprocess.Popen(arguments.command)
        while process.poll() is None:
            print(json.dumps(read_sample(process.pid), separators=(",", ":")), file=output)
            time.sleep(SAMPLE_PERIOD_SECONDS)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
