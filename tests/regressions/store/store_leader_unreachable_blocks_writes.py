"""No write or admission succeeds while the controllers cannot reach one store member, if that member leads.

Packets between the three controllers and the store's leader are dropped. The controllers still reach the
other two members, and the store has its quorum.

--control: the controllers are cut off from a follower instead.
"""

import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.outcome import require_success
from harness.store import describe_stores, find_store_leader
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with LocalCluster(2, 2, is_routed=True) as cluster:
        require_success(time_registration(cluster, 1))
        time.sleep(2)
        leader = wait_until(lambda: find_store_leader(cluster), 10, "a store leader")
        member = next(name for name in cluster.list_nodes("store") if (name == leader) != IS_CONTROL)
        cluster.set_blocked_pairs(create_pairs(cluster.list_nodes("controller"), [member]))
        result = cluster.time_command("face", "delete", "--creator", 1, "--timeout", 40)
        print("face delete:", result)
        print(describe_stores(cluster))
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
