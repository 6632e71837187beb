#!/usr/bin/python3
"""Runs a reconnect storm against a real cluster on one machine, and prints one line of results.

Every publisher has its own TLS connections. A stream counts as started when its first verified frame has
reached egress, which requires its committed record. One process cannot hold that many sockets, so several
`privacy-relay bench` processes share the load, as if each ran on its own host.
"""
import argparse
import contextlib
import itertools
import json
import math
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_relay import DEFAULT_BINARY
from processes import find_children, move_to_cores, run_on_cores, split_cores

STORM_START_SECONDS = 5
SAMPLE_SECONDS = 0.1
OUTAGE_SECONDS = 2
CONTROLLER_COUNT = 3
# These have no stream, so their overrides blank no frame.
FIRST_IDLE_CREATOR = 10**12
OVERRIDE_PAUSE_SECONDS = 0.4
# A generator on other hosts would take no CPU time from the cluster.
LOAD_NICENESS = 5


def format_event(start: float, duration: float, target: str, keys: str) -> str:
    return f'[[events]]\nat_s = {start}\nduration_s = {duration}\ntarget = "{target}"\n{keys}\n'


def format_scenario(options: argparse.Namespace) -> str:
    frames = f"fps = {options.fps}\nmean_frame_bytes = 1200\nmax_strangers = 1"
    scenario = f"""
        seed = {time.time_ns() % 2**31}
        warmup_s = {STORM_START_SECONDS}
        duration_s = {STORM_START_SECONDS + options.seconds + options.tail_seconds}
        cluster = {{relays = {options.relays}, workers = {options.workers}, failure_domains = 10}}
        worker = {{slots = 128, service_median_ms = 13, service_p99_ms = 26, reference_load_ms = 20}}
        registry = {{writes_per_s = 50, delete_fraction = 0.2, zipf = 0.5}}
        [[streams]]
        count = {options.running_streams}
        ramp_s = {STORM_START_SECONDS - 2}
        {frames}
        """
    if options.fault == "restart":
        start = STORM_START_SECONDS + 1
        keys = 'fraction = 1.0\naction = "kill"'
        return scenario + "".join(format_event(start, OUTAGE_SECONDS, target, keys)
                                  for target in ("store", "controller", "relay", "worker"))
    for share, publishes in ((options.publishing_share, "true"), (1 - options.publishing_share, "false")):
        if share > 0:
            scenario += f"""
                [[streams]]
                count = {round(share * options.rate * options.seconds)}
                start_s = {STORM_START_SECONDS}
                ramp_s = {options.seconds}
                publishes = {publishes}
                {frames}
                """
    if options.fault == "kill-leader":
        scenario += format_event(STORM_START_SECONDS + options.seconds / 4, options.seconds + 3, "controller",
                                 'count = 1\nselect = "leader"\naction = "kill"')
    elif options.fault == "throttle":
        scenario += format_event(STORM_START_SECONDS, options.seconds + options.tail_seconds, "controller",
                                 f'fraction = 1.0\naction = "pause"\nperiod_s = {options.period}\nduty = 0.9')
    return scenario


def read_thread_seconds(pids: list[int]) -> Counter[tuple[int, bool]]:
    """Return the CPU time by process ID and whether it is that of the main thread."""
    seconds: dict[tuple[int, bool], float] = {}
    for pid in pids:
        with contextlib.suppress(OSError):  # The process has been killed.
            for thread in Path(f"/proc/{pid}/task").iterdir():
                key = (pid, thread.name == str(pid))
                seconds[key] = seconds.get(key, 0) + int((thread / "schedstat").read_text().split()[0]) / 1e9
    return Counter(seconds)


def time_overrides(binary: Path, directory: Path, is_done: threading.Event) -> list[tuple[float, float]]:
    """Run force-black repeatedly, and return the Unix time and the duration of each command."""
    config_path = directory / "0/privacy-relay.toml"
    durations = []
    for creator in itertools.count(FIRST_IDLE_CREATOR):
        start_time = time.time()
        subprocess.run([binary, "admin", "force-black", str(creator), "--config", config_path],
                       check=False, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        durations.append((start_time, time.time() - start_time))
        if is_done.wait(OVERRIDE_PAUSE_SECONDS):
            break
    return durations


def read_idle_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[4]) / os.sysconf("SC_CLK_TCK")


def run_hosts(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    """Return the merged report, with the measurements that it lacks under "storm"."""
    controller_cores, cores = (split_cores(CONTROLLER_COUNT) if options.one_core
                               else ([], sorted(os.sched_getaffinity(0))))
    host_count = options.load_processes + 1
    hosts = ",".join(f"127.{index + 1}.{os.getpid() // 256 % 256}.{os.getpid() % 256}"
                     for index in range(host_count))
    scenario_path = directory / "storm.toml"
    scenario_path.write_text(format_scenario(options))
    command = [options.binary, "bench", scenario_path, "--hosts", hosts,
               "--key-directory", directory / "keys",
               "--remote-clients", "--skip-worker-counters", "--load-threads", str(options.load_threads),
               "--role-hosts", f"store=0,controller=0,relay=0,worker=0,load=1-{host_count - 1}"]
    subprocess.run([*command, "--generate-keys"], check=True, stdout=subprocess.DEVNULL)
    reports = [directory / f"{index}.json" for index in range(host_count)]
    progress_path = directory / "progress.log"
    samples = []
    overrides = None
    is_done = threading.Event()
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_done.set)
        progress_file = stack.enter_context(progress_path.open("w"))
        processes = [stack.enter_context(run_on_cores(
            cores, ["nice", f"-{LOAD_NICENESS if index > 0 else 0}", *command,
                    "--host-index", index, "--directory", directory / str(index),
                    "--report", report, *(["--quiet"] if index > 0 else [])],
            stdout=subprocess.DEVNULL, stderr=progress_file)) for index, report in enumerate(reports)]
        pids: list[int] = []
        while any(process.poll() is None for process in processes):
            if len(pids) < CONTROLLER_COUNT and "waiting for all" in progress_path.read_text():
                pids = find_children(processes[0].pid, "controller")
                for pid, core in zip(pids, controller_cores):
                    move_to_cores(pid, [core])
            samples.append((time.time(), read_thread_seconds(pids), read_idle_seconds()))
            if overrides is None and " 2 s of" in progress_path.read_text():
                overrides = executor.submit(time_overrides, options.binary, directory, is_done)
            time.sleep(SAMPLE_SECONDS)
    report_path = directory / "report.json"
    subprocess.run([options.binary, "bench", scenario_path, "--report", report_path, "--merge", *reports],
                   check=False, stdout=subprocess.DEVNULL)
    report: dict[str, Any] = json.loads(report_path.read_text()) if report_path.exists() else {}
    if "timeline" not in report:
        raise SystemExit(progress_path.read_text())
    start_time = report["start_unix_time"] + STORM_START_SECONDS
    first, last = (next(sample for sample in samples if sample[0] >= boundary)
                   for boundary in (start_time + 1, start_time + options.seconds))
    durations = overrides.result() if overrides else []
    report["storm"] = {
        "thread_seconds": last[1] - first[1],
        "idle_cores": (last[2] - first[2]) / (last[0] - first[0]),
        "force_black_before": [seconds for moment, seconds in durations if moment < start_time - 0.1],
        "force_black_during": [seconds for moment, seconds in durations
                               if 0 < moment - start_time < options.seconds]}
    return report


def summarize_storm(options: argparse.Namespace, report: dict[str, Any]) -> dict[str, float]:
    interval = report["timeline"]["interval_s"]
    unit = "started_streams" if options.publishing_share == 1 else "grants"
    totals = list(itertools.accumulate(report["timeline"][unit]))

    def count_starts(start: float, end: float) -> int:
        first, last = (totals[min(round((STORM_START_SECONDS + seconds) / interval), len(totals)) - 1]
                       for seconds in (start, end))
        return int(last - first)

    thread_seconds = report["storm"]["thread_seconds"]
    sampled_count = max(count_starts(1, options.seconds), 1)
    counters = report["roles"]["controller"]["counters"]
    requests = sum(count for name, count in counters.items()
                   if name.startswith("placement_requests_total")
                   and "not_leader" not in name and "abandoned" not in name)
    completed_count = totals[-1] - options.running_streams
    return {
        "offered": round(options.rate * options.seconds),
        unit: completed_count,
        "per_second": count_starts(1, options.seconds) / (options.seconds - 1),
        "p99_admission_ms": report["p99_admission_ms"],
        "p99_start_ms": report["p99_start_ms"],
        "leader_requests": requests / max(completed_count, 1),
        "controllers_us": 1e6 * thread_seconds.total() / sampled_count,
        "leader_loop_us": 1e6 * max(seconds for (_, is_main), seconds in thread_seconds.items() if is_main)
        / sampled_count,
        "late_lease_requests": counters.get("late_lease_requests_total", 0),
        "idle_cores": report["storm"]["idle_cores"],
        **{f"{name}_ms": 1e3 * statistics.median(report["storm"][name] or [math.nan])
           for name in ("force_black_before", "force_black_during")}}


def summarize_restart(report: dict[str, Any]) -> dict[str, float]:
    timeline = report["timeline"]
    last_blank_index = max(index for counts in timeline["blank_frames"].values()
                           for index, count in enumerate(counts) if count > 0)
    restart_seconds = STORM_START_SECONDS + 1 + OUTAGE_SECONDS
    return {"visible_after_s": (last_blank_index + 1) * timeline["interval_s"] - restart_seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rate", type=float, default=8000, help="new publishers each second")
    parser.add_argument("--seconds", type=float, default=4, help="of the storm; above 1")
    parser.add_argument("--tail-seconds", type=float, default=4, help="of load after the storm")
    parser.add_argument("--running-streams", type=int, default=1000, help="that start before the storm")
    parser.add_argument("--publishing-share", type=float, default=1,
                        help="below 1, the other publishers stop at their grant, and grants are counted")
    parser.add_argument("--fps", type=float, default=1)
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--workers", type=int, default=40)
    parser.add_argument("--load-processes", type=int, default=12)
    parser.add_argument("--load-threads", type=int, default=2, help="in each process")
    parser.add_argument("--one-core", action="store_true", help="gives each controller one core of its own")
    parser.add_argument("--fault", choices=["kill-leader", "throttle", "restart"],
                        help="throttle: controllers run a tenth of the time. restart: of every node, "
                             "instead of a storm.")
    parser.add_argument("--period", type=float, default=0.1, help="of throttle, in seconds")
    parser.add_argument("--directory", type=Path, help="keeps the logs and the report")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (options.directory or Path(temporary_directory)).resolve()
        directory.mkdir(exist_ok=True)
        report = run_hosts(options, directory)
    results = summarize_restart(report) if options.fault == "restart" else summarize_storm(options, report)
    results.update({name: report[name]
                    for name in ("p50_write_ms", "p99_write_ms", "blank_ppm", "p99_generator_lag_ms")})
    results.update({f"{role}_cores": report["roles"][role]["cpu_cores"] for role in ("relay", "generator")})
    print(" ".join(f"{name}={value:.{0 if value >= 100 else 2}f}" for name, value in results.items()),
          report["blank_by_cause"], report["client_errors"], report["failures"])


if __name__ == "__main__":
    main()
