#!/usr/bin/python3
"""Compares the frames per core-second of one relay with those of HAProxy and nginx.

All three use the same OpenSSL for handshakes and for records: first the system's, and then the one in
--library-directory. The last line is the ratio for the last of these. docs/performance.md describes the
method.
"""
import argparse
import os
import re
import resource
import statistics
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from measure_proxy import PROXY_COMMANDS, measure_proxy
from measure_relay import DEFAULT_BINARY, Load, RelayResult, measure_relay

STREAM_COUNTS = (1000, 900, 800, 700, 600, 500, 400, 300, 200, 100, 50)
# The proxies are also measured with fewer connections than there are streams, which suits their caches.
SMALL_CONNECTION_COUNT = 200
INVARIANT_COUNTERS = ("wrong_frames", "duplicate_frames", "reordered_frames", "missing_frames",
                      "stale_reference_frames")


class ProxySetup(NamedTuple):
    name: str
    connection_count: int
    backend_count: int

    def __str__(self) -> str:
        return f"{self.name}, {self.connection_count} connections, {self.backend_count} backends"


def read_library_version() -> str:
    output = subprocess.run(["openssl", "version"], check=True, capture_output=True, text=True).stdout
    return str(re.findall(r"Library: (OpenSSL \S+)", output)[0])


def run_relay(label: str, command: list[str], load: Load) -> RelayResult:
    result = measure_relay(command, load, seed=time.time_ns() % 2**31)
    print(f"{label}, {load.streams} streams: {result.summary}", flush=True)
    if any(result.report[name] for name in INVARIANT_COUNTERS):
        raise SystemExit("the relay's output was wrong")
    return result


def list_proxy_setups(load: Load) -> list[ProxySetup]:
    small_count = min(load.streams, SMALL_CONNECTION_COUNT)
    topologies = sorted({(small_count, 1), (load.streams, 1), (small_count, load.get_worker_count())})
    return [ProxySetup(name, *topology) for name in PROXY_COMMANDS for topology in topologies]


def report_comparison(load: Load, relay_costs: list[float], default_results: list[RelayResult],
                      proxy_costs: dict[ProxySetup, list[float]]) -> float:
    medians = {setup: statistics.median(costs) for setup, costs in proxy_costs.items()}
    best_setup = min(medians, key=medians.__getitem__)
    pool_cost = min(cost for setup, cost in medians.items() if setup.backend_count > 1)
    relay_cost = statistics.median(relay_costs)
    default_cost = statistics.median(result.cpu_us_per_frame for result in default_results)
    best_run_cost = min(min(costs) for costs in proxy_costs.values())
    miss_count = sum(not result.has_passed for result in default_results)
    ratio = medians[best_setup] / relay_cost
    print(f"best proxy ({best_setup}): {1e6 / medians[best_setup]:.0f} frames per core-second\n"
          f"relay, {load.streams} streams, {load.get_worker_count()} workers: {1e6 / relay_cost:.0f} frames "
          f"per core-second, {ratio:.2f} times as many\n"
          f"  its worst run against the best run of any proxy: {best_run_cost / max(relay_costs):.2f}\n"
          f"  against the best proxy with as many backends as it has workers: {pool_cost / relay_cost:.2f}\n"
          f"  with libIPSec_MB (the default; not like for like; {miss_count} runs missed a limit): "
          f"{medians[best_setup] / default_cost:.2f}", flush=True)
    return ratio


def compare_at_load(binary: str, load: Load, round_count: int,
                    library_directory: Path | None) -> float | None:
    """Return the best proxy's median cost over the relay's, or None if the relay missed a limit."""
    relay_costs, default_results = [], []
    proxy_costs = defaultdict(list)
    for _ in range(round_count):
        relay = run_relay("relay", [binary, "--relay-use-openssl-cipher"], load)
        if not relay.has_passed:
            return None
        if library_directory and {path.parent for path in relay.tls_libraries} != {library_directory}:
            raise SystemExit(f"the relay loaded {relay.tls_libraries}, expected files in {library_directory}")
        relay_costs.append(relay.cpu_us_per_frame)
        for setup in list_proxy_setups(load):
            proxy = measure_proxy(*setup, load.frame_bytes, load.seconds)
            if proxy.tls_libraries != relay.tls_libraries:
                raise SystemExit(f"{setup} loaded {proxy.tls_libraries}, the relay {relay.tls_libraries}")
            proxy_costs[setup].append(proxy.cpu_us_per_frame)
            print(f"{setup}: {proxy.cpu_us_per_frame:.1f} us/frame", flush=True)
        default_results.append(run_relay("relay with libIPSec_MB", [binary], load))
    return report_comparison(load, relay_costs, default_results, proxy_costs)


def compare_with_library(arguments: argparse.Namespace, library_directory: Path | None) -> float:
    """Return the ratio at the largest stream count at which the relay meets its limits in every round."""
    os.environ["LD_LIBRARY_PATH"] = str(library_directory or "")
    print(f"== {read_library_version()}", flush=True)
    for stream_count in (count for count in STREAM_COUNTS if count <= arguments.max_streams):
        load = Load(streams=stream_count, seconds=arguments.seconds)
        if ratio := compare_at_load(arguments.binary, load, arguments.rounds, library_directory):
            return ratio
    raise SystemExit(f"the relay missed its limits at every stream count up to {arguments.max_streams}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--library-directory", type=Path, help="holds libssl.so.3 and libcrypto.so.3")
    parser.add_argument("--max-streams", type=int, default=STREAM_COUNTS[0], help="the first load to try")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8, help="measured time of each run")
    arguments = parser.parse_args()
    if arguments.library_directory and not (arguments.library_directory / "libssl.so.3").exists():
        parser.error(f"--library-directory {arguments.library_directory} has no libssl.so.3")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ratio = compare_with_library(arguments, None)
    if arguments.library_directory:
        system_summary = f"with the system's {read_library_version()} in all three: {ratio:.2f}"
        ratio = compare_with_library(arguments, arguments.library_directory.resolve())
        print(system_summary)
    print(f"with {read_library_version()} in all three, for handshakes and records:\nratio: {ratio:.2f}")


if __name__ == "__main__":
    main()
