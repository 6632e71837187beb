"""A follower that cannot reach the leader answers 200 to DELETE /v1/missing-nodes, but the node stays listed.

--control: the follower reaches the leader.
"""

import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(2, 3, is_routed=True) as cluster:
        leader = cluster.find_leader()
        follower = next(name for name in cluster.list_nodes("controller") if name != leader)

        def list_missing_nodes():
            return cluster.request_http(leader, "GET", "/v1/overview")[1]["missing_nodes"]

        time.sleep(2)
        cluster.kill_node("worker-2")
        wait_until(list_missing_nodes, 20, "a missing worker")
        if not IS_CONTROL:
            cluster.set_blocked_pairs(create_pairs([leader], [follower]))
        status = cluster.request_http(follower, "DELETE", "/v1/missing-nodes/worker/worker-2", timeout=8)[0]
        time.sleep(2)
        missing_nodes = list_missing_nodes()
        print(f"status: {status}, missing nodes on the leader: {missing_nodes}")
    return status == 200 and bool(missing_nodes)


if __name__ == "__main__":
    run_main(main)
