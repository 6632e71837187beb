"""After a restart of the whole store, two voting members with a leader serve no write while the third cannot
join.

All three members are killed and started again. The disk of one is full, so its supervisor runs but cannot
join.
With --crash, that member's disk has room, and it is killed once the recovery has begun. docs/design/store.md
promises that the store serves "from the second member's promotion".

Options: [--crash]
--control: the third member is healthy.
"""

import sys

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.operations import kill_nodes, start_nodes_without_waiting
from harness.outcome import require_success
from harness.store import describe_stores, get_store_status
from harness.variant import Variant

VARIANTS = [Variant(seconds=60), Variant("--crash", seconds=60)]


IS_CRASH = "--crash" in sys.argv


def main():
    with LocalCluster(
        2, 2, prepare_directory=lambda cluster: cluster.mount_tmpfs("store-2", "520m")
    ) as cluster:
        stores = cluster.list_nodes("store")
        require_success(time_registration(cluster, 1))
        kill_nodes(cluster, ["store-2"])
        require_success(time_registration(cluster, 2))  # store-2 does not have the most recent log.
        kill_nodes(cluster, stores)
        if not IS_CONTROL and not IS_CRASH:
            cluster.fill_tmpfs("store-2")
        start_nodes_without_waiting(cluster, stores)
        if IS_CRASH and not IS_CONTROL:
            wait_until(
                lambda: any(get_store_status(cluster, name).get("state") == "seeding" for name in stores[:2]),
                20,
                "the start of the recovery",
            )
            kill_nodes(cluster, ["store-2"])
        wait_until(
            lambda: any(get_store_status(cluster, name).get("state") == "voting" for name in stores[:2]),
            90,
            "the promotion of a second member",
        )
        result = time_registration(cluster, 3, timeout=45)
        print("face register after the second promotion:", result)
        print(describe_stores(cluster))
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
