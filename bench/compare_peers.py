#!/usr/bin/python3
"""Compares the frames per core-second of one relay with those of HAProxy and nginx.

All three use the same OpenSSL: first the system's, and then the one in --library-directory. The last two
lines are the ratios for the last of these. docs/performance.md describes the method.
"""
import argparse
import os
import re
import resource
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from measure_proxy import PROXY_COMMANDS, ProxyResult, measure_pool_proxy, measure_saturated_proxy
from measure_relay import DEFAULT_BINARY, Load, RelayResult, measure_relay

STREAM_COUNTS = (1000, 900, 800, 700, 600, 500, 400, 300, 200, 100, 50)
# The proxies are also measured with fewer connections than there are streams, which suits their caches.
SMALL_CONNECTION_COUNT = 200
# A relay's share of the target: its streams, and the workers of its subset.
POOL_STREAM_COUNT = 200
POOL_WORKER_COUNT = 45
RELAY_OPTIONS: dict[str, list[str]] = {
    "relay": [], "relay, whole-frame results": ["--whole-frame-results"]}
INVARIANT_COUNTERS = ("wrong_frames", "duplicate_frames", "reordered_frames", "missing_frames",
                      "stale_reference_frames")


class Ratios(NamedTuple):
    """The best proxy's median cost over the relay's."""
    patch_results: float
    whole_frame_results: float


def read_library_version() -> str:
    output = subprocess.run(["openssl", "version"], check=True, capture_output=True, text=True).stdout
    return str(re.findall(r"Library: (OpenSSL \S+)", output)[0])


def run_relay(label: str, command: list[str], load: Load) -> RelayResult:
    result = measure_relay(command, load, seed=time.time_ns() % 2**31)
    print(f"{label}, {load.streams} streams: {result.summary}", flush=True)
    if any(result.report[name] for name in INVARIANT_COUNTERS):
        raise SystemExit("the relay's output was wrong")
    return result


def compare_at_load(arguments: argparse.Namespace, load: Load,
                    proxies: dict[str, Callable[[], ProxyResult]]) -> Ratios | None:
    """Return None if the relay missed a limit."""
    costs = defaultdict(list)
    for _ in range(arguments.rounds):
        for label, options in RELAY_OPTIONS.items():
            relay = run_relay(label, [arguments.binary] + options, load)
            if not relay.has_passed:
                return None
            costs[label].append(relay.cpu_us_per_frame)
        directory = os.environ["LD_LIBRARY_PATH"]
        if directory and {str(path.parent) for path in relay.tls_libraries} != {directory}:
            raise SystemExit(f"the relay loaded {relay.tls_libraries}, expected files in {directory}")
        for label, measure_proxy in proxies.items():
            proxy = measure_proxy()
            if proxy.tls_libraries != relay.tls_libraries:
                raise SystemExit(f"{label} loaded {proxy.tls_libraries}, the relay {relay.tls_libraries}")
            costs[label].append(proxy.cpu_us_per_frame)
            delay = f", p99 {proxy.p99_delay_ms:.1f} ms" if proxy.p99_delay_ms else ""
            print(f"{label}: {proxy.cpu_us_per_frame:.1f} us/frame{delay}", flush=True)
    print(f"{load.streams} streams, {load.get_worker_count()} workers, us/frame of each run:")
    for label, values in costs.items():
        print(f"  {label}: {', '.join(f'{value:.1f}' for value in sorted(values))}", flush=True)
    proxy_cost = min(statistics.median(costs[label]) for label in proxies)
    return Ratios._make(proxy_cost / statistics.median(costs[label]) for label in RELAY_OPTIONS)


def compare_with_pool(arguments: argparse.Namespace) -> Ratios:
    load = Load(streams=POOL_STREAM_COUNT, workers=POOL_WORKER_COUNT, seconds=arguments.seconds)
    proxies: dict[str, Callable[[], ProxyResult]] = {
        f"{name}, one backend for each worker": partial(measure_pool_proxy, arguments.binary, name, load)
        for name in PROXY_COMMANDS}
    ratios = compare_at_load(arguments, load, proxies)
    if not ratios:
        raise SystemExit(f"the relay missed its limits at {load.streams} streams")
    return ratios


def compare_with_cheapest_setup(arguments: argparse.Namespace) -> Ratios:
    """Use the largest stream count at which the relay meets its limits in every round."""
    for stream_count in (count for count in STREAM_COUNTS if count <= arguments.max_streams):
        load = Load(streams=stream_count, seconds=arguments.seconds)
        proxies: dict[str, Callable[[], ProxyResult]] = {
            f"{name}, saturated, {count} connections":
                partial(measure_saturated_proxy, arguments.binary, name, count, load)
            for name in PROXY_COMMANDS for count in {min(stream_count, SMALL_CONNECTION_COUNT), stream_count}}
        if ratios := compare_at_load(arguments, load, proxies):
            return ratios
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
    summaries = []
    for directory in ["", *([arguments.library_directory.resolve()] if arguments.library_directory else [])]:
        os.environ["LD_LIBRARY_PATH"] = str(directory)
        print(f"== {read_library_version()}", flush=True)
        pool, cheapest = compare_with_pool(arguments), compare_with_cheapest_setup(arguments)
        summaries += [f"{read_library_version()}, against {setup}: {ratios.patch_results:.2f}, and "
                      f"{ratios.whole_frame_results:.2f} with whole-frame results"
                      for setup, ratios in (("a proxy with a pool", pool), ("the cheapest setup", cheapest))]
    print(*summaries, f"pool_ratio: {pool.patch_results:.2f}", f"ratio: {cheapest.patch_results:.2f}",
          sep="\n")


if __name__ == "__main__":
    main()
