"""Measures the time to quarantine, and false quarantines, while nodes are paused in repeated intervals.

Usage: measure_stalls.py EXECUTABLE [--seeds N] [--jobs N] [--case NAME]...
EXECUTABLE is privacy-relay-simulate, or privacy-relay for a real cluster.
Prints one Markdown row for each case. See journal/relay-stalls.md.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

CONTROLLER_COUNT = 3
RELAY_COUNT = 4
WORKER_COUNT = 24
CLUSTER_START_SECONDS = 8
PAUSE_START_SECONDS = 5
PAUSE_END_SECONDS = 14
SCENARIO = f"""
duration_s = 17
warmup_s = 4
cluster = {{relays = {RELAY_COUNT}, workers = {WORKER_COUNT}, failure_domains = 4}}
worker = {{slots = 8, service_median_ms = 13, service_p99_ms = 26, reference_load_ms = 20}}
registry = {{creators = 10}}
streams = [{{count = 280, ramp_s = 3, fps = 30, mean_frame_bytes = 1500, max_strangers = 1}}]
"""
SLOW_EVENT = """[[events]]
at_s = 6
duration_s = 8
target = "worker"
count = 2
action = "fault"
mode = "slow"
delay_ms = 400
"""
COLUMNS = ("quarantine_ms", "quarantines", "blank_ppm")


class Case(NamedTuple):
    paused_worker_count: int  # They are paused together with all relays.
    pause_ms: int  # The mean. Each pause is 0.5 to 1.5 times as long.
    run_ms: int
    has_slow_workers: bool


CASES = {
    f"{name}_{pause_ms}_{run_ms}{'_slow' if has_slow_workers else ''}":
        Case(paused_worker_count, pause_ms, run_ms, has_slow_workers)
    for name, paused_worker_count in (("relays", 0), ("partial", 8), ("host", 22))
    for has_slow_workers in (True, False)
    for pause_ms, run_ms in ((40, 100), (200, 200), (30, 2), (60, 2), (60, 15), (100, 5), (150, 10))
}


def generate_pauses(case: Case, seed: int) -> Iterator[tuple[float, float]]:
    """Yield the start and the duration of each pause, in seconds."""
    generator = random.Random(seed)
    start_seconds = float(PAUSE_START_SECONDS)
    while start_seconds < PAUSE_END_SECONDS:
        pause_seconds = generator.uniform(0.5, 1.5) * case.pause_ms / 1000
        yield start_seconds, pause_seconds
        start_seconds += pause_seconds + case.run_ms / 1000


def format_pause_events(case: Case, seed: int) -> str:
    return "".join(
        f'[[events]]\nat_s = {start:.6f}\nduration_s = {duration:.6f}\ntarget = "{target}"\ncount = {count}\n'
        'action = "pause"\nselect = "same_domain"\n'
        for start, duration in generate_pauses(case, seed)
        for target, count in (("relay", RELAY_COUNT), ("worker", case.paused_worker_count)) if count > 0)


def list_node_processes(parent_id: int, role: str) -> list[int]:
    child_ids = [int(word) for path in Path(f"/proc/{parent_id}/task").glob("*/children")
                 for word in path.read_text().split()]
    return [child_id for child_id in child_ids
            if Path(f"/proc/{child_id}/cmdline").read_text().split("\0")[1:2] == [role]]


def pause_nodes(bench_id: int, start_time: float, case: Case, seed: int) -> None:
    """Replace the scenario's pause events, which `bench` cannot time to a millisecond."""
    time.sleep(start_time + PAUSE_START_SECONDS - time.time())
    process_ids = list_node_processes(bench_id, "relay")
    if len(process_ids) != RELAY_COUNT:
        raise RuntimeError(f"found {len(process_ids)} relay processes, expected {RELAY_COUNT}")
    process_ids += list_node_processes(bench_id, "worker")[:case.paused_worker_count]
    for _, pause_seconds in generate_pauses(case, seed):
        for signal_number, seconds in ((signal.SIGSTOP, pause_seconds), (signal.SIGCONT, case.run_ms / 1000)):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(seconds)


def run_case(executable: Path, case: Case, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory, Path(directory, "output.log").open("w") as log:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario = f"seed = {seed}{SCENARIO}{SLOW_EVENT if case.has_slow_workers else ''}"
        arguments = [str(scenario_path), "--report", str(report_path)]
        if "simulate" in executable.name:
            scenario_path.write_text(scenario + format_pause_events(case, seed))
            subprocess.run([executable, *arguments, "--log-level", "warning"], stdout=log, stderr=log)
        else:
            scenario_path.write_text(scenario)
            start_time = time.time() + CLUSTER_START_SECONDS
            arguments += ["--directory", f"{directory}/cluster", "--start-time", str(start_time)]
            with subprocess.Popen([executable, "bench", *arguments], stdout=log, stderr=log) as bench:
                pause_nodes(bench.pid, start_time, case, seed)
        # The report's false_quarantines leaves out paused workers.
        logs = "".join(path.read_text() for path in Path(directory).rglob("*.log"))
        quarantine_count = logs.count("quarantined worker") / CONTROLLER_COUNT
        return dict(json.loads(report_path.read_text()), quarantines=quarantine_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("--case", action="append", choices=CASES)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    arguments = parser.parse_args()

    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {name: [executor.submit(run_case, arguments.executable, CASES[name], seed + 1)
                       for seed in range(arguments.seeds)] for name in arguments.case or CASES}
        print("| case |", " | ".join(COLUMNS), "|")
        for name, futures in runs.items():
            cells = [" / ".join(f"{future.result()[column]:.0f}" for future in futures) for column in COLUMNS]
            print("|", " | ".join([name, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
