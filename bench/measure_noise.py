#!/usr/bin/python3
"""Runs the load of peak.toml at a smaller size while real-time processes take every core in short bursts.

It alternates between the product and a variant that never sheds or moves a stream, with the same bursts,
and prints one Markdown row for each run. It needs the right to use SCHED_FIFO, and takes only the cores that
it may run on, so start it with taskset. See journal/one-overload-mechanism.md.
"""
import argparse
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from dispatch_ablation import collect_edits
from measure_overload import PROGRESS_LINE
from measure_relay import DEFAULT_BINARY
from source_copy import SourceCopy

WARMUP_SECONDS = 8
NOISE_START_SECONDS = 10
NOISE_SECONDS = 12
COLUMNS = ("admitted_streams", "blank_ppm", "shed_streams", "moved_streams", "p99_delay_ms", "wrong_frames")


def format_scenario(options: argparse.Namespace, seed: int) -> str:
    worker_count = 15 * options.relays
    fault = f'at_s = {NOISE_START_SECONDS + 3}, target = "worker", action = "fault"'
    return f"""
        seed = {seed}
        warmup_s = {WARMUP_SECONDS}
        duration_s = {NOISE_START_SECONDS + NOISE_SECONDS + 1}
        cluster = {{relays = {options.relays}, workers = {worker_count}, failure_domains = {options.relays}}}
        worker = {{slots = 8, service_median_ms = 13, service_p99_ms = 26, reference_load_ms = 20}}
        streams = [{{count = {options.relays * 6000 // options.fps}, ramp_s = 7, fps = {options.fps}}}]
        events = [{{{fault}, count = 1, mode = "echo"}},
                  {{{fault}, count = {worker_count // 10 - 1}, mode = "slow", delay_ms = 400}}]
        """


def take_core(core: int, share: float, min_ms: float, max_ms: float, seconds: float, seed: str) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(seed)
    mean_gap_ms = (min_ms + max_ms) / 2 * (1 - share) / share
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        time.sleep(generator.expovariate(1 / mean_gap_ms) / 1000)
        burst_end_time = time.monotonic() + generator.uniform(min_ms, max_ms) / 1000
        while time.monotonic() < min(burst_end_time, end_time):
            pass


def start_noise(share: float, min_ms: float, max_ms: float, seconds: float,
                seed: str) -> list[multiprocessing.Process]:
    processes = [multiprocessing.Process(target=take_core,
                                         args=(core, share, min_ms, max_ms, seconds, f"{seed} {index}"))
                 for index, core in enumerate(sorted(os.sched_getaffinity(0)))]
    for process in processes:
        process.start()
    return processes


def run_benchmark(binary: str, options: argparse.Namespace, seed: int) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(format_scenario(options, seed))
        with subprocess.Popen([binary, "bench", scenario_path, "--report", report_path], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as bench:
            assert bench.stdout is not None
            progress = next(filter(None, map(PROGRESS_LINE.match, bench.stdout)), None)
            if progress is None:
                raise SystemExit(f"{binary} bench exited before its load started")
            time.sleep(NOISE_START_SECONDS - int(progress[1]))
            processes = start_noise(options.share, options.min_ms, options.max_ms, NOISE_SECONDS, str(seed))
            for process in processes:
                process.join()
            bench.communicate()
        if any(process.exitcode != 0 for process in processes):
            raise SystemExit("a real-time process failed, so the run had less noise than requested")
        return json.loads(report_path.read_text())


def build_reference() -> str:
    source = SourceCopy("ablation")
    with source.apply_edits(collect_edits("no_reactions")):
        source.build_targets(["privacy-relay"])
    return str(shutil.copy(source.build_directory / "bin/privacy-relay", source.directory / "no_reactions"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", help="replace the product and the variant")
    parser.add_argument("--relays", type=int, default=3, help="at least 2; each needs about 2.5 cores")
    parser.add_argument("--fps", type=int, default=30)
    parser.add_argument("--share", type=float, default=0.2, help="of each core's time")
    parser.add_argument("--min-ms", type=float, default=5)
    parser.add_argument("--max-ms", type=float, default=40)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    binaries = options.binaries or [str(DEFAULT_BINARY), build_reference()]
    print("| binary | seed |", " | ".join(COLUMNS), "|")
    for seed in range(1, options.runs + 1):
        for binary in binaries:
            report = run_benchmark(binary, options, seed)
            cells = [f"{report[column]:.0f}" for column in COLUMNS]
            print("|", " | ".join([binary, str(seed), *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
