"""A store member that restarts while another is down stops the store, although two members have current data.

The case fails if no registration succeeds within 20 s of the restart. --control: no member restarts.
--crash: the member is killed instead of stopped with SIGTERM.
"""

import sys

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.outcome import require_condition, require_success
from harness.store import describe_stores
from harness.variant import Variant

VARIANTS = [Variant(seconds=15), Variant("--crash", seconds=30, xfail="strict")]


def main():
    with LocalCluster(2, 2) as cluster:
        cluster.kill_node("store-2")
        require_success(time_registration(cluster, 1))
        if not IS_CONTROL:
            if "--crash" in sys.argv:
                cluster.kill_node("store-1")
            else:
                cluster.terminate_nodes(["store-1"])
            cluster.start_node("store-1")
        result = time_registration(cluster, 2)
        print(f"face register: {result}\n{describe_stores(cluster)}")
        require_condition(cluster.is_running("store-1"), "store-1 exited")
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
