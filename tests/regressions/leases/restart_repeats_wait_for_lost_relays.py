"""After every relay is lost, a restart of the controllers begins the wait for those relays again.

Overrides wait for max_outage_ms, here 30 s. The controllers restart after 20 s of that wait. The
case fails if none is acknowledged 12 s after max_outage_ms. --control: the controllers do not restart.
"""

import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes, run_checked, start_nodes_without_waiting, wait_for_lease_groups
from harness.variant import Variant

VARIANTS = [Variant(seconds=65, xfail="strict")]
MAX_OUTAGE_SECONDS = 30


def main():
    with LocalCluster(3, 2, settings=f"registry.max_outage_ms = {MAX_OUTAGE_SECONDS * 1000}") as cluster:
        relays, controllers = cluster.list_nodes("relay"), cluster.list_nodes("controller")
        wait_for_lease_groups(cluster)
        run_checked(cluster, "admin", "force-black", 1)
        kill_nodes(cluster, relays)
        loss_time = get_time()
        time.sleep(20)
        if not IS_CONTROL:
            kill_nodes(cluster, controllers)
            start_nodes_without_waiting(cluster, controllers)
        wait_until(
            lambda: cluster.request_http("controller-0", "PUT", "/v1/creators/2/black")[0] == 200,
            3 * MAX_OUTAGE_SECONDS,
            "an acknowledged override",
        )
        wait_seconds = get_time() - loss_time
        print(f"the override was acknowledged {wait_seconds:.0f} s after the loss of the relays")
        return wait_seconds > MAX_OUTAGE_SECONDS + 12


if __name__ == "__main__":
    run_main(main)
