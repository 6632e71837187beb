#!/usr/bin/python3
"""Compares the frames per core-second of one relay with those of HAProxy and nginx.

All three use the same TLS and cipher libraries. The last lines are the ratios. performance.md describes
the method.
"""
import argparse
import resource
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial

from measure_proxy import PROXY_COMMANDS, ProxyResult, measure_pool_proxy, measure_saturated_proxy
from measure_relay import DEFAULT_BINARY, Load, RelayResult, measure_relay

STREAM_COUNTS = (1000, 900, 800, 700, 600, 500, 400, 300, 200, 100, 50)
# The proxies are also measured with fewer connections than there are streams, which suits their caches.
SMALL_CONNECTION_COUNT = 200
# A relay's share of the target: its streams, and the slots of its subset.
POOL_STREAM_COUNT = 200
POOL_SLOT_COUNT = 360
RELAY_OPTIONS: dict[str, list[str]] = {
    "relay": [], "relay, whole-frame results": ["--whole-frame-results"]}
BATCHING_SUFFIX = ", with the relay's batching"
INVARIANT_COUNTERS = ("wrong_frames", "duplicate_frames", "reordered_frames", "missing_frames",
                      "stale_reference_frames")


def run_relay(label: str, command: list[str], load: Load) -> RelayResult:
    result = measure_relay(command, load, seed=time.time_ns() % 2**31)
    print(f"{label}, {load.streams} streams: {result.summary}", flush=True)
    if any(result.report[name] for name in INVARIANT_COUNTERS):
        raise SystemExit("the relay's output was wrong")
    return result


def compare_at_load(arguments: argparse.Namespace, load: Load, proxies: dict[str, Callable[[], ProxyResult]],
                    bench_options: Sequence[str] = ()) -> float | None:
    """Return the cheapest proxy's median cost over the relay's, or None if the relay missed a limit."""
    costs = defaultdict(list)
    for _ in range(arguments.rounds):
        for label, options in RELAY_OPTIONS.items():
            relay = run_relay(label, [arguments.binary, *bench_options, *options], load)
            if not relay.has_passed:
                return None
            costs[label].append(relay.cpu_us_per_frame)
        for label, measure_proxy in proxies.items():
            proxy = measure_proxy()
            if proxy.tls_libraries != relay.tls_libraries:
                raise SystemExit(f"{label} loaded {proxy.tls_libraries}, the relay {relay.tls_libraries}")
            costs[label].append(proxy.cpu_us_per_frame)
            delay = f", p99 {proxy.p99_delay_ms:.1f} ms" if proxy.p99_delay_ms else ""
            print(f"{label}: {proxy.cpu_us_per_frame:.1f} us/frame{delay}", flush=True)
    medians = {label: statistics.median(values) for label, values in costs.items()}
    print(f"{load.streams} streams, {load.get_worker_count()} workers: us/frame of each run, "
          "and the median over the relay's")
    for label, values in costs.items():
        print(f"  {label}: {', '.join(f'{value:.1f}' for value in sorted(values))}; "
              f"{medians[label] / medians['relay']:.2f}", flush=True)
    return min(medians[label] for label in proxies) / medians["relay"]


def compare_with_pool(arguments: argparse.Namespace, worker_count: int,
                      bench_options: Sequence[str] = ()) -> float:
    """A proxy always has one HTTP/1.1 connection for each stream, because HTTP/2 costs it more."""
    load = Load(streams=POOL_STREAM_COUNT, workers=worker_count, slots=POOL_SLOT_COUNT // worker_count,
                seconds=arguments.seconds)
    proxies: dict[str, Callable[[], ProxyResult]] = {
        name + (BATCHING_SUFFIX if is_batching else ""):
            partial(measure_pool_proxy, arguments.binary, name, load, is_batching)
        for name in PROXY_COMMANDS for is_batching in (False, True)}
    ratio = compare_at_load(arguments, load, proxies, bench_options)
    if not ratio:
        raise SystemExit(f"the relay missed its limits at {load.streams} streams")
    return ratio


def compare_with_cheapest_setup(arguments: argparse.Namespace) -> float:
    """Use the largest stream count at which the relay meets its limits in every round."""
    for stream_count in (count for count in STREAM_COUNTS if count <= arguments.max_streams):
        load = Load(streams=stream_count, seconds=arguments.seconds)
        proxies: dict[str, Callable[[], ProxyResult]] = {
            f"{name}, saturated, {count} connections":
                partial(measure_saturated_proxy, arguments.binary, name, count, load)
            for name in PROXY_COMMANDS for count in {min(stream_count, SMALL_CONNECTION_COUNT), stream_count}}
        if ratio := compare_at_load(arguments, load, proxies):
            return ratio
    raise SystemExit(f"the relay missed its limits at every stream count up to {arguments.max_streams}")


COMPARISONS: dict[str, Callable[[argparse.Namespace], float]] = {
    "shared_ratio": partial(compare_with_pool, worker_count=6,
                            bench_options=["--share-relay-connections", "--gateway-certificate"]),
    "pool_ratio": partial(compare_with_pool, worker_count=45),
    "ratio": compare_with_cheapest_setup}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--ratio", action="append", choices=COMPARISONS, help="by default, all of them")
    parser.add_argument("--max-streams", type=int, default=STREAM_COUNTS[0], help="the first load to try")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8, help="measured time of each run")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ratios = {name: COMPARISONS[name](arguments) for name in arguments.ratio or COMPARISONS}
    for name, ratio in ratios.items():
        print(f"{name}: {ratio:.2f}")


if __name__ == "__main__":
    main()
