#!/usr/bin/python3
"""Measures the CPU time per frame of one relay that has its own cores, in a real cluster.

`privacy-relay bench` generates the load and checks every output frame. With several --variant options, the
variants run alternately.
"""
import argparse
import dataclasses
import json
import math
import shlex
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from processes import find_children, move_to_cores, read_tls_libraries, run_on_cores, split_cores

DEFAULT_BINARY = str(Path(__file__).resolve().parents[1] / "build/release/bin/privacy-relay")
FRAMES_PER_SECOND = 30
SLOT_UTILIZATION = 0.6
# Starting a stream costs the relay milliseconds. On a faster ramp it overloads, and sheds or refuses streams.
# One frame period is added to it, which spreads the streams' phases evenly over the period.
RAMP_SECONDS = 10
WARMUP_SECONDS = 13
MAX_P99_DELAY_MS = 45
MAX_BLANK_PPM = 10
MAX_SAMPLED_WORKERS = 256  # Reading the counters of more workers would disturb the measurement.
SUMMARY_FORMAT = ("{relay_cpu_us_per_frame:.1f} us/frame, {frames_per_second:.0f} frames/s, "
                  "p50 {p50_delay_ms:.1f} ms, p99 {p99_delay_ms:.1f} ms, {blank_ppm:.0f} blank ppm, "
                  "{wrong_frames} wrong, {mebibytes:.0f} MiB; "
                  "worker {roles[worker][cpu_us_per_frame]:.0f} us, "
                  "clients {roles[generator][cpu_us_per_frame]:.0f} us")
CHURN_FORMAT = ("; {rate:.0f} admissions/s, {refused_streams} refused, p99 {p99_admission_ms:.1f} ms; "
                "cores: busiest controller {roles[controller][max_process_cpu_cores]:.2f}, "
                "relays {roles[relay][cpu_cores]:.2f}, clients {roles[generator][cpu_cores]:.2f}")


@dataclasses.dataclass(frozen=True)
class Load:
    streams: int = 1000
    frame_bytes: int = 12_556  # A header and 49 tiles.
    workers: int = 0  # 0 selects enough workers of 8 slots for SLOT_UTILIZATION.
    slots: int = 8
    service_ms: float = 13.0  # The median; the 99th percentile is twice as long.
    viewers: int = 0
    threads: int = 1
    relays: int = 1
    session_seconds: float = 0.0  # The mean time until another stream replaces a stream. 0 is never.
    frame_rate: float = FRAMES_PER_SECOND
    seconds: int = 10

    def get_worker_count(self) -> int:
        busy_slots = self.streams * self.frame_rate * max(self.service_ms, 2) / 1000
        return self.workers or max(8, math.ceil(busy_slots / self.slots / SLOT_UTILIZATION))

    def format_scenario(self, seed: int) -> str:
        return f"""
            seed = {seed}
            warmup_s = {WARMUP_SECONDS}
            duration_s = {WARMUP_SECONDS + self.seconds}
            cluster = {{relays = {self.relays}, workers = {self.get_worker_count()}, failure_domains = 4}}
            [worker]
            slots = {self.slots}
            service_median_ms = {self.service_ms}
            service_p99_ms = {2 * self.service_ms}
            [[streams]]
            count = {self.streams}
            ramp_s = {RAMP_SECONDS + 1 / self.frame_rate}
            fps = {self.frame_rate}
            mean_frame_bytes = {self.frame_bytes}
            max_strangers = 6
            subscribers = {self.viewers}
            subscriber_zipf = 1.0
            {f'mean_session_s = {self.session_seconds}' if self.session_seconds else ''}
            [expect]
            min_admitted_streams = {self.streams}
            max_p99_delay_ms = {MAX_P99_DELAY_MS}
            max_blank_ppm = {MAX_BLANK_PPM}
            """


@dataclasses.dataclass(frozen=True)
class RelayResult:
    cpu_us_per_frame: float
    has_passed: bool
    summary: str
    report: dict[str, Any]
    tls_libraries: set[Path]


def measure_relay(command: Sequence[str], load: Load, seed: int,
                  cores: tuple[list[int], list[int]] | None = None) -> RelayResult:
    """`command` is the executable, followed by further options of its bench subcommand.

    `cores` are those of the relays and those of everything else.
    """
    relay_cores, load_cores = cores or split_cores(load.threads * load.relays)
    tls_libraries = set()
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(load.format_scenario(seed))
        # Admission must not limit the load; its margin still spreads the streams evenly over the loops.
        frame_limit = 2 * load.streams * load.frame_rate / len(relay_cores) + 1000
        arguments = [command[0], "bench", scenario_path, "--report", report_path, "--quiet",
                     "--directory", Path(directory, "cluster"), "--relay-threads", load.threads,
                     "--relay-max-frames-per-second", frame_limit,
                     "--relay-max-ingress-bytes-per-second", 1e11,
                     "--relay-max-egress-bytes-per-second", 1e11, *command[1:]]
        if load.get_worker_count() > MAX_SAMPLED_WORKERS:
            arguments.append("--skip-worker-counters")
        with run_on_cores(load_cores, arguments, stdout=subprocess.DEVNULL) as bench:
            while bench.poll() is None and len(find_children(bench.pid, "relay")) < load.relays:
                time.sleep(0.05)
            time.sleep(0.5)  # The relay's threads have started, and the warm-up has not ended.
            for relay_pid in find_children(bench.pid, "relay"):
                move_to_cores(relay_pid, relay_cores)
                tls_libraries |= read_tls_libraries(relay_pid)
            bench.wait()
        if not report_path.exists() or not report_path.read_text():
            raise SystemExit(f"{command[0]} bench exited with {bench.returncode} and wrote no report")
        report = json.loads(report_path.read_text())
    summary = SUMMARY_FORMAT.format(mebibytes=report["relay_peak_rss_bytes"] / 2**20, **report)
    if load.session_seconds:
        summary += CHURN_FORMAT.format(rate=load.streams / load.session_seconds, **report)
    failures = "".join(f"; FAILED: {failure}" for failure in report["failures"])
    return RelayResult(report["relay_cpu_us_per_frame"], report["passed"], summary + failures, report,
                       tls_libraries)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variant", action="append", metavar="'BINARY [BENCH_OPTION...]'")
    parser.add_argument("--rounds", type=int, default=3)
    for field in dataclasses.fields(Load):
        option = "--" + field.name.replace("_", "-")
        parser.add_argument(option, type=type(field.default), default=field.default)
    arguments = parser.parse_args()
    load = Load(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Load)})
    for _ in range(arguments.rounds):
        seed = time.time_ns() % 2**31
        for variant in arguments.variant or [shlex.quote(DEFAULT_BINARY)]:
            print(f"{variant}: {measure_relay(shlex.split(variant), load, seed).summary}", flush=True)


if __name__ == "__main__":
    main()
