"""A controller that hears no relay for two leases empties its lease group, so a second outage blanks streams.

A partition separates the controllers from the relays for 12 s, heals for 1.3 s, and returns. The stream must
stay visible for `max_outage_ms`.
--store-down: instead, the store fails at the end of the partition, and two controllers 10 s after it.
--control: the first partition lasts 5 s.
"""

import sys
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.operations import kill_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=45), Variant("--store-down", seconds=55)]


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        controllers = cluster.list_nodes("controller")
        pairs = create_pairs(cluster.list_nodes("relay"), controllers)
        wait_for_lease_groups(cluster)
        RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(1)
        cluster.set_blocked_pairs(pairs)
        time.sleep(5 if IS_CONTROL else 12)
        print("group sizes:", [cluster.get_metrics(name)["registry_group_members"] for name in controllers])
        if "--store-down" in sys.argv:
            kill_nodes(cluster, cluster.list_nodes("store")[:2])
            cluster.set_blocked_pairs([])
            time.sleep(10)
            kill_nodes(cluster, controllers[:2])
        else:
            cluster.set_blocked_pairs([])
            time.sleep(get_option("healed-seconds", 1.3))
            cluster.set_blocked_pairs(pairs)
        outage_time = get_time()
        time.sleep(12)
        outcomes = subscriber.count_outcomes(outage_time)
        print(f"before the second outage: {subscriber.count_outcomes(0, outage_time)}; in it: {outcomes}")
        require_condition(outcomes, "the subscriber received no frame")
        return any("lease" in outcome for outcome in outcomes)


if __name__ == "__main__":
    run_main(main)
