#!/usr/bin/python3
"""Print where the hosts of one `bench` run spent their time, as Markdown tables.

Each HOST_DIRECTORY has that host's partial report, report.json, and the host.jsonl of record_host.py.
"""

import argparse
import collections
import json
import tomllib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy

TIMELINE_INTERVAL_SECONDS = 0.1
HISTOGRAM_MANTISSA_BITS = 7  # As in src/app/bench/histogram.cpp.
LONG_STALL_SECONDS = 0.1
Sample = dict[str, Any]


class Host:
    """The records of one host. `first` and `last` are its samples at the ends of the measured period."""

    def __init__(self, directory: Path, warmup_seconds: float, duration_seconds: float) -> None:
        report = json.loads((directory / "report.json").read_text())
        header, *entries = map(json.loads, (directory / "host.jsonl").read_text().splitlines())
        self.index: int = report["host_index"]
        self.core_count: int = header["core_count"]
        self.sums = collections.Counter[str](report["measurements"]["sums"])
        self.series: dict[str, list[float]] = report["measurements"]["summed_series"]
        self.start_time: float = report["measurements"]["maxima"]["start_unix_time"]
        self.samples = [entry for entry in entries if "time" in entry]
        self.first, self.last = map(self.find_sample, (warmup_seconds, duration_seconds))
        self.seconds: float = self.last["time"] - self.first["time"]
        self.stalls = [entry["stall"] for entry in entries
                       if "stall" in entry and self.first["time"] <= entry["stall"][0] <= self.last["time"]]

    def find_sample(self, elapsed_seconds: float) -> Sample:
        return min(self.samples, key=lambda sample: abs(sample["time"] - self.start_time - elapsed_seconds))

    def get_increase(self, group: str, name: str) -> float:
        return float(self.last[group][name] - self.first[group][name])

    def get_process_seconds(self, field: str, roles: Iterable[str] | None = None) -> float:
        return float(sum(
            max(0, process[field] - self.first["processes"].get(pid, {field: 0})[field])
            for pid, process in self.last["processes"].items() if roles is None or process["role"] in roles))

    def get_share(self, core_seconds: float) -> float:
        return 100 * core_seconds / self.seconds / self.core_count

    def get_ramp_end(self, warmup_seconds: float) -> float:
        """Return when the host first published 95% of its rate at the end of the warm-up."""
        counts = self.series["timeline/published_frames"][:round(warmup_seconds / TIMELINE_INTERVAL_SECONDS)]
        return next(index for index, count in enumerate(counts, 1)
                    if count >= 0.95 * numpy.mean(counts[-10:])) * TIMELINE_INTERVAL_SECONDS

    def count_blanks_in_stalls(self) -> float:
        """Count the blanks of the timeline intervals that were due within 150 ms before or in a stall."""
        def get_index(time: float) -> int:
            return int((time - self.start_time) / TIMELINE_INTERVAL_SECONDS)

        indexes = {index for time, duration, _ in self.stalls if duration >= LONG_STALL_SECONDS
                   for index in range(get_index(time - 0.15), get_index(time + duration) + 1)}
        return sum(counts[index] for name, counts in self.series.items()
                   if name.startswith("timeline/blank_frames/") for index in indexes if index < len(counts))

    def describe_time(self) -> dict[str, float]:
        """Return percentages of the host's core time, and then other figures of the measured period."""
        figures = {f"{role}, {field} %": self.get_share(self.get_process_seconds(field, [role]))
                   for role in ("relay", "worker", "bench") for field in ("user", "system")}
        busy_seconds = sum(self.get_increase("cpu", state)
                           for state in ("user", "nice", "system", "irq", "softirq"))
        figures["Other processes and kernel threads %"] = self.get_share(busy_seconds) - sum(figures.values())
        for state in ("steal", "iowait", "idle"):
            figures[f"{state} %"] = self.get_share(self.get_increase("cpu", state))
        sent_bytes = max(self.get_increase("sent_bytes", name) for name in self.last["sent_bytes"]
                         if name != "lo")
        return figures | {
            "Relay runnable without a core, % of the time":
                100 * self.get_process_seconds("run_queue", ["relay"]) / self.seconds,
            "Disk busy, % of the time":
                100 * (self.last["disk_seconds"] - self.first["disk_seconds"]) / self.seconds,
            "Sent MB/s": sent_bytes / self.seconds / 1e6,
            "TCP retransmissions per 1,000 segments":
                1000 * self.get_increase("tcp", "RetransSegs") / self.get_increase("tcp", "OutSegs"),
            "Timer stalls over 100 ms": sum(duration >= LONG_STALL_SECONDS for _, duration, _ in self.stalls),
            "Frames with a remote client %":
                100 * (1 - self.sums["local_frames"] / self.sums["published_frames"]),
            "Blanks per million": 1e6 * self.sums["blank_frames"] / self.sums["published_frames"],
        }


def get_quantile_ms(hosts: Iterable[Host], name: str, quantile: float) -> float:
    histograms = [host.series.get(f"histograms/{name}", []) for host in hosts]
    counts = numpy.zeros(max(map(len, histograms)))
    for histogram in histograms:
        counts[:len(histogram)] += histogram
    index = int(numpy.searchsorted(counts.cumsum(), quantile * counts.sum()))
    shift = max(index >> HISTOGRAM_MANTISSA_BITS, 1) - 1
    return ((index - (shift << HISTOGRAM_MANTISSA_BITS) + 1) << shift) / 1000


def print_table(headings: Sequence[str], rows: Iterable[tuple[str, Iterable[float]]]) -> None:
    print("|", " | ".join(headings), "|\n|" + " --- |" * len(headings))
    for name, values in rows:
        texts = (f"{value:,.0f}" if abs(value) >= 100 else f"{value:.1f}" for value in values)
        print("|", name, "|", " | ".join(texts), "|")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("directories", metavar="HOST_DIRECTORY", type=Path, nargs="+")
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario_path.read_text())
    warmup_seconds, duration_seconds = scenario.get("warmup_s", 0), scenario["duration_s"]
    all_hosts = [Host(directory, warmup_seconds, duration_seconds) for directory in arguments.directories]
    hosts = sorted((host for host in all_hosts if host.sums["published_frames"] > 0),
                   key=lambda host: host.sums["blank_frames"] / host.sums["published_frames"])

    measures: dict[str, Callable[[Host], float]] = {
        "Ramp complete, s": lambda host: host.get_ramp_end(warmup_seconds),
        "p50 frame delay, ms": lambda host: get_quantile_ms([host], "delay", 0.5),
        "p99 frame delay, ms": lambda host: get_quantile_ms([host], "delay", 0.99),
        "Blanks per million": lambda host: host.describe_time()["Blanks per million"],
        "Exit after the last frame was due, s":
            lambda host: host.samples[-1]["time"] - host.start_time - duration_seconds,
    }
    print_table([f"{len(hosts)} hosts with load", "Half", "90%", "Last"],
                ((name, numpy.quantile(list(map(measure, hosts)), [0.5, 0.9, 1]))
                 for name, measure in measures.items()))
    print_table(["Request", "p50, ms", "p99, ms"],
                ((name, [get_quantile_ms(all_hosts, name, quantile) for quantile in (0.5, 0.99)])
                 for name in ("delay", "admission", "write")))

    tail_index = len(hosts) * 9 // 10
    groups = [[host.describe_time() for host in group] for group in (hosts[:tail_index], hosts[tail_index:])]
    print_table(["Mean of the hosts, by their blanks", "Best 90%", "Worst 10%"],
                ((name, [float(numpy.mean([figures[name] for figures in group])) for group in groups])
                 for name in groups[0][0]))
    print(f"Blank frames: {sum(host.sums['blank_frames'] for host in hosts):,.0f}, of which "
          f"{sum(host.count_blanks_in_stalls() for host in hosts):,.0f} while a timer of the client's host "
          f"was over {1000 * LONG_STALL_SECONDS:.0f} ms late")


if __name__ == "__main__":
    main()
