#!/usr/bin/python3
"""Measures the efficiency of one relay process on several cores, with controls that locate any loss.

Every event loop carries the same number of streams. Efficiency is the CPU time per frame of the first row
over that of each other row. It needs about three idle cores for each loop.
"""
import argparse
import dataclasses
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from measure_relay import DEFAULT_BINARY, Load, RelayResult, measure_relay
from processes import split_cores


def measure_clusters(binary: str, load: Load, cluster_count: int,
                     cores: tuple[list[int], list[int]]) -> list[RelayResult]:
    """Run `cluster_count` independent clusters at once. No two loops of a cluster share a core."""
    relay_cores, load_cores = cores
    core_count = load.threads * load.relays

    def measure_cluster(index: int) -> RelayResult:
        own_cores = relay_cores[index * core_count:(index + 1) * core_count]
        return measure_relay([binary], load, time.time_ns() % 2**31, (own_cores, load_cores))

    with ThreadPoolExecutor(cluster_count) as executor:
        return list(executor.map(measure_cluster, range(cluster_count)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--loops", type=int, default=8)
    parser.add_argument("--streams-per-loop", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    loop_count = arguments.loops
    single = Load(streams=arguments.streams_per_loop)
    total = Load(streams=arguments.streams_per_loop * loop_count)
    configurations = {
        "1 loop": (single, 1),
        "1 loop, large pool": (dataclasses.replace(single, workers=total.get_worker_count()), 1),
        f"{loop_count} clusters": (single, loop_count),
        f"{loop_count} relays": (dataclasses.replace(total, relays=loop_count), 1),
        f"{loop_count} loops": (dataclasses.replace(total, threads=loop_count), 1),
    }
    cores = split_cores(loop_count)
    runs: dict[str, list[list[RelayResult]]] = {name: [] for name in configurations}
    for _ in range(arguments.rounds):
        for name, (load, cluster_count) in configurations.items():
            runs[name].append(measure_clusters(arguments.binary, load, cluster_count, cores))
            print(f"{name}: {runs[name][-1][0].summary}", flush=True)

    def get_costs(name: str, role: str) -> list[float]:
        return [statistics.mean(result.report["roles"][role]["cpu_us_per_frame"] for result in results)
                for results in runs[name]]

    single_cost = statistics.median(get_costs("1 loop", "relay"))
    for name in configurations:
        efficiency = single_cost / statistics.median(get_costs(name, "relay"))
        costs = "; ".join(role + "".join(f" {cost:.1f}" for cost in get_costs(name, role))
                          for role in ("relay", "worker", "generator"))
        results = [result for results in runs[name] for result in results]
        print(f"{name}: efficiency {efficiency:.0%}; us per frame: {costs}; "
              f"worst p99 {max(result.report['p99_delay_ms'] for result in results):.0f} ms; "
              f"{sum(result.has_passed for result in results)} of {len(results)} passed")


if __name__ == "__main__":
    main()
