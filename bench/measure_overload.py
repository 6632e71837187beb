#!/usr/bin/python3
"""Takes CPU time from one relay of a real cluster for some seconds, and prints what its streams lose.

The relay has one core, which it shares with busy processes during the shortage. `privacy-relay bench`
generates the load and checks every output frame.
"""
import argparse
import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from measure_relay import DEFAULT_BINARY, FRAMES_PER_SECOND
from processes import find_children, move_to_cores, run_on_cores, split_cores

RAMP_SECONDS = 4
SHORTAGE_START_SECONDS = 7
RECOVERY_SECONDS = 6
INTERVALS_PER_ROW = 5
PROGRESS_LINE = re.compile(r" *(\d+) s of ")


def format_scenario(options: argparse.Namespace) -> str:
    return f"""
        seed = {time.time_ns() % 2**31}
        warmup_s = {RAMP_SECONDS + 1}
        duration_s = {SHORTAGE_START_SECONDS + options.seconds + RECOVERY_SECONDS}
        cluster = {{relays = {options.relays}, workers = 12, failure_domains = 4}}
        worker = {{slots = {options.streams // 15 + 2}, service_median_ms = 13, service_p99_ms = 26}}
        [[streams]]
        count = {options.streams}
        ramp_s = {RAMP_SECONDS}
        fps = {FRAMES_PER_SECOND}
        mean_frame_bytes = {options.frame_bytes}
        max_strangers = 6
        """


def cause_shortage(options: argparse.Namespace, relay_pid: int, relay_cores: list[int]) -> None:
    end_time = time.monotonic() + options.seconds
    with contextlib.ExitStack() as stack:
        for _ in range(options.competitors):
            stack.enter_context(run_on_cores(relay_cores, ["sha256sum", "/dev/zero"]))
        while options.stall_ms and time.monotonic() < end_time:
            os.kill(relay_pid, signal.SIGSTOP)
            time.sleep(options.stall_ms / 1000)
            os.kill(relay_pid, signal.SIGCONT)
            time.sleep((options.stall_period_ms - options.stall_ms) / 1000)
        time.sleep(max(0, end_time - time.monotonic()))


def run_benchmark(options: argparse.Namespace) -> Any:
    relay_cores, load_cores = split_cores(1)
    binary, *bench_options = shlex.split(options.variant)
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(format_scenario(options))
        arguments = [binary, "bench", scenario_path, "--report", report_path, *bench_options,
                     "--directory", Path(directory, "cluster"), "--relay-max-frames-per-second", 1e5,
                     "--relay-max-ingress-bytes-per-second", 1e11,
                     "--relay-max-egress-bytes-per-second", 1e11]
        with run_on_cores(load_cores, arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as bench:
            assert bench.stdout is not None
            progress = next(filter(None, map(PROGRESS_LINE.match, bench.stdout)), None)
            if progress is None:
                raise SystemExit(f"{binary} bench exited before its load started")
            relay_pid = find_children(bench.pid, "relay")[0]
            move_to_cores(relay_pid, relay_cores)
            time.sleep(SHORTAGE_START_SECONDS - int(progress[1]))
            cause_shortage(options, relay_pid, relay_cores)
            bench.communicate()
        return json.loads(report_path.read_text())


def print_report(report: Any) -> None:
    timeline = report["timeline"]
    rows = {"published": timeline["published_frames"], **timeline["blank_frames"]}
    for name, counts in rows.items():
        sums = [sum(counts[index:index + INTERVALS_PER_ROW])
                for index in range(RAMP_SECONDS * 10, len(counts), INTERVALS_PER_ROW)]
        print(f"{name} per 0.5 s:", *sums)
    fields = ["wrong_frames", "missing_frames", "admitted_streams", "blank_ppm", "blank_by_cause",
              "p99_delay_ms", "p999_delay_ms", "false_quarantines", "p99_generator_lag_ms", "streams"]
    print(json.dumps({field: report[field] for field in fields}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variant", default=shlex.quote(DEFAULT_BINARY),
                        metavar="'BINARY [BENCH_OPTION...]'")
    parser.add_argument("--relays", type=int, default=1)
    parser.add_argument("--streams", type=int, default=500)
    parser.add_argument("--frame-bytes", type=int, default=12_556)
    parser.add_argument("--seconds", type=float, default=10, help="length of the shortage")
    parser.add_argument("--competitors", type=int, default=2, help="busy processes on the relay's core")
    parser.add_argument("--stall-ms", type=float, default=0, help="stops the relay once in each period")
    parser.add_argument("--stall-period-ms", type=float, default=2000)
    print_report(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
