#!/usr/bin/python3
"""Run a scenario on one machine as several `bench` hosts, each with its own loopback address.

Hosts 0 to 2 run the controllers and the store on reserved cores. The other hosts divide the relays, workers
and load, because a stream needs about three file descriptors in its `bench` process. The summary has the
elections from the controllers' logs, and each controller's CPU time from /proc. Unknown options are passed
to `bench`.
"""

import argparse
import collections
import contextlib
import datetime
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

CONTROLLER_COUNT = 3
REPORT_KEYS = (
    "abort_cause admitted_streams p99_admission_ms blank_ppm blank_by_cause moved_streams shed_streams "
    "false_quarantines quarantine_ms p99_write_ms p99_generator_lag_ms client_errors failures"
).split()
Sample = collections.namedtuple("Sample", "time cpu_ticks idle_ticks")


def find_controller_pid(host_process: subprocess.Popen[bytes]) -> str | None:
    for path in Path(f"/proc/{host_process.pid}/task").glob("*/children"):
        for pid in path.read_text().split():
            if "controller" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                return pid
    return None


def read_cpu_ticks(host_process: subprocess.Popen[bytes]) -> int | None:
    with contextlib.suppress(OSError):
        pid = find_controller_pid(host_process)
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    return None


def read_idle_ticks(cores: list[int]) -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][4]) + int(rows[f"cpu{core}"][5]) for core in cores) / len(cores)


def print_cpu_use(samples: list[Sample], start_time: float) -> None:
    samples = [sample for sample in samples if sample.time >= start_time and None not in sample.cpu_ticks]
    intervals = list(zip(samples[::4], samples[4::4] + samples[-1:]))
    intervals = [(first, last) for first, last in intervals if first is not last]
    for index in range(CONTROLLER_COUNT):
        def get_percentage(first: Sample, last: Sample) -> int:
            return int(round((last.cpu_ticks[index] - first.cpu_ticks[index]) / (last.time - first.time)))

        peak = max(map(get_percentage, samples, samples[1:]), default=0)
        print(f"controller-{index} CPU %/4 s:", *(get_percentage(*pair) for pair in intervals),
              f"peak {peak}")
    idle_percentages = [round((b.idle_ticks - a.idle_ticks) / (b.time - a.time)) for a, b in intervals]
    print("load cores idle %:", *idle_percentages)


def print_log_summary(directory: Path, start_time: float) -> None:
    elections, message_counts = [], collections.Counter[str]()
    for path in directory.glob("*/logs/controller-*.log"):
        for line in path.read_text().splitlines():
            with contextlib.suppress(ValueError):
                entry = json.loads(line)
                offset = round(datetime.datetime.fromisoformat(entry["time"]).timestamp() - start_time, 1)
                if match := re.match(r"elected leader in (term \d+)", entry["message"]):
                    elections.append((offset, entry["node"], match[1]))
                elif offset > 0:
                    message_counts[re.sub(r"\d+", "", entry["message"].split("[")[0])[:48]] += 1
    print("elections:", sorted(elections))
    print("log:", message_counts.most_common(4))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("scenario")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--load-hosts", type=int, default=20)
    parser.add_argument("--reserved-cores", type=int, default=4)
    parser.add_argument("--timeout", type=float, default=300)
    options, bench_options = parser.parse_known_args()
    directory, host_count = options.output_directory, CONTROLLER_COUNT + options.load_hosts
    directory.mkdir(parents=True)
    cores = sorted(os.sched_getaffinity(0))
    reserved_cores, load_cores = cores[:options.reserved_cores], cores[options.reserved_cores:]
    load_range = f"{CONTROLLER_COUNT}-{host_count - 1}"
    bench_command = [options.binary, "bench", options.scenario]
    host_command = bench_command + [
        "--hosts", ",".join(f"127.0.55.{index + 1}" for index in range(host_count)),
        "--key-directory", directory / "keys",
        "--role-hosts", f"store=0-2,controller=0-2,relay={load_range},worker={load_range},load={load_range}",
    ]
    subprocess.run(host_command + ["--generate-keys"], check=True, stdout=subprocess.DEVNULL)
    processes, samples, deadline = [], [], time.monotonic() + options.timeout
    report_paths = [directory / f"{index}.json" for index in range(host_count)]
    try:
        for index, report_path in enumerate(report_paths):
            core_list = ",".join(map(str, reserved_cores if index < CONTROLLER_COUNT else load_cores))
            with open(directory / f"{index}.log", "w") as log:
                processes.append(subprocess.Popen(
                    ["taskset", "-c", core_list, *host_command, "--host-index", str(index),
                     "--report", report_path,
                     "--directory", directory / str(index), "--skip-worker-counters", *bench_options],
                    stdout=log, stderr=log,
                ))
        while time.monotonic() < deadline and any(process.poll() is None for process in processes):
            ticks = list(map(read_cpu_ticks, processes[:CONTROLLER_COUNT]))
            samples.append(Sample(time.time(), ticks, read_idle_ticks(load_cores)))
            time.sleep(1)
    finally:
        exit_codes = collections.Counter(process.poll() for process in processes)
        print("exit codes (None: timeout):", dict(exit_codes))
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
    merged_path = directory / "report.json"
    merge = subprocess.run(
        bench_command + ["--report", merged_path, "--merge", *report_paths], capture_output=True, text=True
    )
    report = json.loads(merged_path.read_text()) if merged_path.exists() else {}
    if "roles" not in report:
        print(merge.stderr[-200:], *((directory / f"{index}.log").read_text()[-200:] for index in (0, 3)))
    start_time = report.get("start_unix_time", samples[0].time)
    print(f"start-up {start_time - samples[0].time:.0f} s, total {samples[-1].time - samples[0].time:.0f} s")
    print(*(f"{key}={str(report[key])[:260]}" for key in REPORT_KEYS if key in report))
    roles = report.get("roles", {})
    print("cores:", *(f"{role}={values.get('cpu_cores', 0):.1f}" for role, values in roles.items()))
    print_cpu_use(samples, start_time)
    print_log_summary(directory, start_time)
    return merge.returncode


if __name__ == "__main__":
    sys.exit(main())
