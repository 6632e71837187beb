#!/usr/bin/python3
"""Compares the CPU time per frame of this build with that of an earlier one, as a share of the earlier one's.

Each round runs every load once, in random order, on groups of cores that run at the same time.
"""
import argparse
import concurrent.futures
import dataclasses
import os
import queue
import random
import statistics

from measure_relay import DEFAULT_BINARY, Load, RelayResult, measure_relay

OWN_LOAD = Load(streams=200, workers=45)
SHARED_LOAD = Load(streams=200, workers=6, slots=60)
VIEWER_LOAD = Load(streams=1, viewers=1000)


@dataclasses.dataclass(frozen=True)
class Case:
    load: Load
    options: tuple[str, ...] = ()
    baseline: str | None = None  # None for a case of the earlier build.


CASES = {
    "earlier": Case(OWN_LOAD),
    "own": Case(OWN_LOAD, baseline="earlier"),
    "gateway": Case(SHARED_LOAD, ("--share-relay-connections", "--gateway-certificate"), "earlier"),
    "shared": Case(SHARED_LOAD, ("--share-relay-connections",), "earlier"),
    "own_gateway": Case(OWN_LOAD, ("--gateway-certificate",), "earlier"),
    "earlier_viewer": Case(VIEWER_LOAD),
    "viewer": Case(VIEWER_LOAD, baseline="earlier_viewer")}


def list_costs(case: Case, result: RelayResult) -> list[float]:
    """Return the microseconds of the relay, and without viewers also those of the workers and the clients."""
    if case.load.viewers:
        return [result.cpu_us_per_frame / case.load.viewers]
    roles = result.report["roles"]
    return [result.cpu_us_per_frame, *(roles[name]["cpu_us_per_frame"] for name in ("worker", "generator"))]


def print_summary(results: dict[str, list[RelayResult]]) -> None:
    costs = {name: [list_costs(CASES[name], run) for run in runs] for name, runs in results.items()}
    medians: dict[str, list[float]] = {name: [statistics.median(values) for values in zip(*runs)]
                                       for name, runs in costs.items()}
    for name, runs in results.items():
        relay_costs = [run[0] for run in costs[name]]
        line = (f"{name}: {', '.join(f'{value:.1f}' for value in medians[name])} us "
                f"(relay {min(relay_costs):.1f} to {max(relay_costs):.1f}), "
                f"p99 {statistics.median(run.report['p99_delay_ms'] for run in runs):.1f} ms, "
                f"{sum(not run.has_passed for run in runs)} of {len(runs)} runs missed a limit")
        if baseline := medians.get(CASES[name].baseline or ""):
            line += (f"; share of the relay {medians[name][0] / baseline[0]:.2f}, "
                     f"of all {sum(medians[name]) / sum(baseline):.2f}")
        print(line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier_binary")
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--case", action="append", choices=CASES, help="by default, all of them")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=8, help="measured time of each run")
    parser.add_argument("--cores-per-run", type=int, default=8)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    group_size = min(arguments.cores_per_run, len(cores))
    free_groups: queue.Queue[list[int]] = queue.Queue()
    for start in range(0, len(cores) - group_size + 1, group_size):
        free_groups.put(cores[start:start + group_size])
    results: dict[str, list[RelayResult]] = {name: [] for name in arguments.case or CASES}

    def run_case(name: str) -> None:
        case, group = CASES[name], free_groups.get()
        try:
            command = [arguments.binary if case.baseline else arguments.earlier_binary, *case.options]
            result = measure_relay(command, dataclasses.replace(case.load, seconds=arguments.seconds),
                                   random.getrandbits(31), (group[-1:], group[:-1]))
        finally:
            free_groups.put(group)
        print(f"{name}: {result.summary}", flush=True)
        if result.report["wrong_frames"]:
            raise SystemExit("the relay's output was wrong")
        results[name].append(result)

    names = [name for _ in range(arguments.rounds) for name in random.sample(list(results), len(results))]
    with concurrent.futures.ThreadPoolExecutor(free_groups.qsize()) as executor:
        list(executor.map(run_case, names))
    print_summary(results)


if __name__ == "__main__":
    main()
