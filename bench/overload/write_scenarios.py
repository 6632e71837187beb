#!/usr/bin/python3
"""Writes the scenarios that journal/one-overload-mechanism.md compares the designs with.

Usage: write_scenarios.py DIRECTORY
Run each with `privacy-relay-simulate FILE --frame-bytes 600`. The other design is priority_refusal.patch,
which applies to commit 3c5ab73.
"""
import random
import sys
from pathlib import Path
from typing import NamedTuple

FAULT_WINDOW = "at_s = 9, duration_s = 10"
NO_CONTROLLERS = '{at_s = 8, duration_s = 15, target = "controller", fraction = 1.0, action = "kill"}'


class Cluster(NamedTuple):
    stream_count: int = 400
    relay_count: int = 5
    worker_count: int = 30
    slot_count: int = 8
    median_ms: int = 13
    p99_ms: int = 26
    fps: int = 30
    verifier: str = "checker"


def kill_workers(count: int, window: str = FAULT_WINDOW) -> list[str]:
    return [f'{{{window}, target = "worker", count = {count}, action = "kill"}}']


def slow_workers(delay_ms: int) -> list[str]:
    return [f'{{{FAULT_WINDOW}, target = "worker", fraction = 1.0, action = "fault", mode = "slow", '
            f'delay_ms = {delay_ms}}}']


def stall_nodes(min_ms: int, max_ms: int, share: float, targets: tuple[str, ...] = ("worker",)) -> list[str]:
    generator = random.Random(5)
    seconds = 9.0
    events = []
    while seconds < 19:
        duration = generator.uniform(min_ms, max_ms) / 1000
        events += [f'{{at_s = {seconds:.3f}, duration_s = {duration:.3f}, target = "{target}", '
                   'fraction = 1.0, action = "pause"}' for target in targets]
        mean_gap = (min_ms + max_ms) / 2000 * (1 - share) / share
        seconds += duration + 0.003 + generator.expovariate(1 / mean_gap)
    return events


SCENARIOS = {
    "half": (Cluster(), kill_workers(15)),
    "half_without_controllers": (Cluster(), [NO_CONTROLLERS, *kill_workers(15)]),
    "loss_102": (Cluster(800, 6, 60), kill_workers(20)),
    "loss_110": (Cluster(900, 6, 60), kill_workers(19)),
    "slow_18": (Cluster(440), slow_workers(18)),
    "slow_30": (Cluster(), slow_workers(30)),
    "small_pool": (Cluster(12, 2, 6, 2, 20, 30), kill_workers(3)),
    "one_slot": (Cluster(7, 3, 12, 1, 25, 40), kill_workers(8)),
    "two_slots": (Cluster(14, 4, 20, 2, 40, 80), kill_workers(13)),
    "witness": (Cluster(200, 4, 40, verifier="witness"), kill_workers(20)),
    "fps_10": (Cluster(780, 4, 20, fps=10), kill_workers(10)),
    "stall_20": (Cluster(), stall_nodes(5, 40, 0.2)),
    "stall_20_with_relays": (Cluster(), stall_nodes(5, 40, 0.2, ("worker", "relay"))),
    "stall_30": (Cluster(), stall_nodes(5, 40, 0.3)),
    "stall_150_ms": (Cluster(), stall_nodes(5, 150, 0.15)),
    "stall_600_ms": (Cluster(), stall_nodes(200, 600, 0.15)),
    "stall_full": (Cluster(490), stall_nodes(20, 100, 0.08)),
    "stall_two_slots": (Cluster(14, 4, 20, 2, 40, 80), stall_nodes(5, 40, 0.2)),
    "stall_half": (Cluster(), kill_workers(15, "at_s = 9, duration_s = 3") + stall_nodes(5, 40, 0.2)),
}


def format_scenario(cluster: Cluster, events: list[str]) -> str:
    return f"""seed = 7
duration_s = 24
warmup_s = 6
registry = {{creators = 3000}}
streams = [{{count = {cluster.stream_count}, ramp_s = 5, fps = {cluster.fps}, mean_frame_bytes = 2000}}]
events = [{", ".join(events)}]
[cluster]
relays = {cluster.relay_count}
workers = {cluster.worker_count}
failure_domains = {cluster.relay_count}
verifier = "{cluster.verifier}"
[worker]
slots = {cluster.slot_count}
service_median_ms = {cluster.median_ms}
service_p99_ms = {cluster.p99_ms}
speed_spread = 0.1
reference_load_ms = 20
"""


if __name__ == "__main__":
    for name, arguments in SCENARIOS.items():
        Path(sys.argv[1], f"{name}.toml").write_text(format_scenario(*arguments))
