"""A deposed leader that hears one follower keeps admitting, and the creator's earlier stream then replaces
the later one.

A partition separates the leader, one follower and half of the relays from the store's majority and the third
controller. That controller and the other relays still reach the follower. The creator goes live through the
new leader, and 10 s later from a second device through the deposed one. The script fails if the second stream
gets a smaller ID, or if the first one is visible after the partition.
--control: the follower is on the new leader's side, so the deposed leader refuses, and the second device asks
the others.
"""

import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.operations import wait_for_lease_groups
from harness.store import find_store_leader
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=70)]


def main():
    with LocalCluster(4, 4, is_routed=True) as cluster:
        time_registration(cluster, 1)
        wait_for_lease_groups(cluster)
        old_leader = cluster.find_leader()
        followers = [name for name in cluster.list_nodes("controller") if name != old_leader]
        # A store election could delay the new leader until its relays have lost their leases.
        store = next(name for name in cluster.list_nodes("store") if name != find_store_leader(cluster))
        site = [old_leader, store, "relay-0", "relay-1", "worker-0", "worker-1"] + (
            [] if IS_CONTROL else followers[:1]
        )
        pairs = create_pairs(site, [name for name in cluster.commands if name not in site])
        # A stream needs its record on a majority of the controllers, and relays that reach those.
        intact_pairs = create_pairs(followers[:1], ["relay-2", "relay-3", followers[1]])
        cluster.set_blocked_pairs([pair for pair in pairs if pair not in intact_pairs])
        new_leader = wait_until(
            lambda: next((name for name in followers if cluster.get_metrics(name).get("is_leader")), None),
            20,
            "a new leader",
        )
        first = RecordedPublisher(
            cluster, 1, controller_addresses=[cluster.get_address(new_leader)] * 3
        ).wait_until_open()
        time.sleep(10)
        second = RecordedPublisher(
            cluster, 1, timeout=15, controller_addresses=[cluster.get_address(old_leader)] * 3
        )
        wait_until(lambda: second.stream_id or second.end_time, 70, "an admission result")
        if not second.stream_id:
            print("the deposed leader refused:", second.error)
            second = RecordedPublisher(cluster, 1)
        time.sleep(5)
        cluster.set_blocked_pairs([])
        second.wait_until_open()
        time.sleep(12)
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(3)
        print(
            f"first device: stream {first.stream_id}, error {first.error}\nsecond device: "
            f"stream {second.stream_id}, "
            f"error {second.error}\na new viewer receives stream {subscriber.stream_id}: "
            f"{dict(subscriber.count_outcomes())}"
        )
        return second.stream_id < first.stream_id or subscriber.stream_id != second.stream_id


if __name__ == "__main__":
    run_main(main)
