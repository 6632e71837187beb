#!/usr/bin/python3
"""Runs scenarios one after another, and prints one line for each run.

NAME:SHARE runs scenarios/NAME.toml while real-time processes take the fraction SHARE of every core, in bursts
of 5 to 40 ms, which resembles steal time. That needs the right to use SCHED_FIFO.
"""
import argparse
import json
import multiprocessing
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from measure_noise import start_noise
from measure_overload import PROGRESS_LINE
from measure_relay import DEFAULT_BINARY

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
FIELDS = {"ppm": "blank_ppm", "run_ms": "max_blank_run_ms", "p99_ms": "p99_delay_ms",
          "admitted": "admitted_streams", "moved": "moved_streams", "shed": "shed_streams",
          "kept_blanks": "kept_blank_frames", "dispatches": "dispatches_per_frame",
          "lag_ms": "p99_generator_lag_ms"}
WARNING_LINE = re.compile(r"(\d\d:\d\d\.\d).* ((?:ejecting relay|lacks ).*)")


def run_scenario(binary: str, path: Path, share: float, directory: Path) -> Any:
    report_path = directory / "report.json"
    command = [binary, "bench", str(path), "--report", str(report_path), "--directory", str(directory)]
    processes: list[multiprocessing.Process] = []
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as bench:
        assert bench.stdout is not None
        if share > 0 and any(map(PROGRESS_LINE.match, bench.stdout)):
            duration_seconds = tomllib.loads(path.read_text())["duration_s"]
            processes = start_noise(share, 5, 40, duration_seconds, path.name)
        bench.communicate()
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        raise SystemExit("a real-time process failed, so the run had less noise than requested")
    return json.loads(report_path.read_text())


def format_result(report: Any) -> str:
    if "abort_cause" in report:
        return f"ABORTED {report['abort_cause']}"
    host = report["by_host"]["host_0"]
    return " ".join([
        "passed" if report["passed"] else "FAILED",
        *(f"{name}={report[field]:.5g}" for name, field in FIELDS.items()),
        f"busy={host['busy_fraction']:.0%} steal={host['stolen_fraction']:.1%}",
        *(failure.split()[0] for failure in report["failures"])])


def format_details(report: Any, directory: Path) -> str:
    lines = []
    for cause, counts in report["timeline"]["blank_frames"].items():
        lines.append(f"{cause}: {[sum(counts[index:index + 50]) for index in range(0, len(counts), 50)]}")
    counters = {**report["roles"]["relay"]["counters"], **report["roles"]["controller"]["counters"]}
    lines.append(" ".join(f"{name.replace('_total', '')}={count}" for name, count in counters.items()
                          if re.search("hedge|eject|rebal|standby|overl|susp|denial", name)))
    lines.append(f"moved={report['streams'].get('moved')} face_loads={report['reference_loads']}")
    warnings = sorted(" ".join(match) for path in directory.glob("logs/*.log")
                      for match in WARNING_LINE.findall(path.read_text()))
    return "\n".join(line[:300] for line in lines + [warning[:80] for warning in warnings[:1]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", metavar="NAME[:SHARE]")
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--details", action="store_true",
                        help="also print the blanks of each 5 s, counters and the first warning")
    options = parser.parse_args()
    for scenario in options.scenarios:
        name, _, share = scenario.partition(":")
        with tempfile.TemporaryDirectory() as directory:
            report = run_scenario(options.binary, SCENARIO_DIRECTORY / f"{name}.toml", float(share or 0),
                                  Path(directory))
            print(scenario, format_result(report), flush=True)
            if options.details and "abort_cause" not in report:
                print(format_details(report, Path(directory)), flush=True)


if __name__ == "__main__":
    main()
