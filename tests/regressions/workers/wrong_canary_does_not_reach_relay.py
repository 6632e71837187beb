"""A relay never stops sending frames to a worker that has answered another relay's canary wrongly.

Options: [--case=partition|first_canary]
partition: the stream's two relays, which renew each other's leases, are cut off from the controllers and the
observing relay.
first_canary: the observing relay has restarted and reaches no other worker, so it has seen no correct canary.
Nothing separates it from the controllers or the other relays. The worker returns garbage (first_canary: for
35% of its attempts) just until the observing relay has a wrong canary. A trial counts only if no other relay
saw a fault. It fails if the worker gets frames in every 0.5 s of the next 3 s. --control: no packets are
dropped.
"""

import random
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=70, core_count=2),
    Variant("--case=first_canary", seconds=60, core_count=2),
]


CASE, WORKER = get_option("case", "partition"), "worker-0"
WRONG_CANARIES, WORKER_FRAMES = 'canaries_total{outcome="wrong"}', f'worker_frames_total{{worker="{WORKER}"}}'


def main():
    with LocalCluster(3, 2, is_routed=True) as cluster:
        wait_for_lease_groups(cluster)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        time.sleep(2)
        relays, (primary, standby) = cluster.list_nodes("relay"), cluster.find_relays(1)
        observer = next(name for name in relays if name not in (primary, standby))

        def get_metric(name, key):
            return sum(
                value
                for metric, value in cluster.get_metrics(name).items()
                if metric.startswith(key.split("{")[0]) and key.split("{")[-1].rstrip("}") in metric
            )

        def count_other_faults():
            return [
                get_metric(name, key)
                for name in (primary, standby)
                for key in (WRONG_CANARIES, "worker_suspensions_total")
            ]

        def block_pairs(sources, destinations):
            return cluster.set_blocked_pairs([] if IS_CONTROL else create_pairs(sources, destinations))

        if CASE == "partition":
            block_pairs([primary, standby], [observer, *cluster.list_nodes("controller")])
            time.sleep(15)
        results = []
        is_first_case = CASE == "first_canary"
        for _ in range(120):
            other_faults, publisher.is_paused = count_other_faults(), True
            time.sleep(0.05)
            if is_first_case:
                cluster.kill_node(observer)
                block_pairs([observer], ["worker-1"])
                cluster.start_node(observer)
            wrong_count = 0 if is_first_case else get_metric(observer, WRONG_CANARIES)
            cluster.set_fault(WORKER, "garbage", probability=0.35 if is_first_case else 1)
            deadline = get_time() + (0.3 if is_first_case else 0.15)
            while get_metric(observer, WRONG_CANARIES) == wrong_count and get_time() < deadline:
                time.sleep(0.002)
            failure_time = get_time()
            cluster.set_fault(WORKER, "none")
            if is_first_case:
                block_pairs([observer], cluster.list_nodes("worker"))
            publisher.is_paused, frame_counts = False, [get_metric(primary, WORKER_FRAMES)]
            has_correct_canary = (
                is_first_case and not IS_CONTROL and get_metric(observer, 'canaries_total{outcome="passed"}')
            )
            if failure_time < deadline and count_other_faults() == other_faults and not has_correct_canary:
                for index in range(1, 7):
                    time.sleep(max(0, failure_time + index / 2 - get_time()))
                    frame_counts.append(get_metric(primary, WORKER_FRAMES))
                differences = [int(later - earlier) for earlier, later in zip(frame_counts, frame_counts[1:])]
                print(
                    f"frames from {primary} to {WORKER} in each 0.5 s after the wrong canary on "
                    f"{observer}: {differences}"
                )
                results.append(all(differences))
            if len(results) == 3 or any(results):
                break
            time.sleep(0.1 + random.random() / 2)
            frame_count = get_metric(primary, WORKER_FRAMES)
            wait_until(
                lambda: get_metric(primary, WORKER_FRAMES) > frame_count,
                20,
                f"frames from {primary} to {WORKER}",
            )
        require_condition(results, "another relay saw the fault in every trial")
        return any(results)


if __name__ == "__main__":
    run_main(main)
