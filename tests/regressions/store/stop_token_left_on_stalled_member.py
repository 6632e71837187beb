"""A store member that stops with SIGTERM leaves its stop token with a member whose etcd has just stalled.

That supervisor has not noticed the stall yet. The restarted member cannot use the token, although the third
member serves. The case fails if no registration succeeds in 15 s.
--control: the stall begins 7 s before the stop.
"""

import os
import signal
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face, time_registration
from harness.operations import start_nodes
from harness.store import describe_stores, find_etcd_process_id
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with LocalCluster(2, 2) as cluster:
        # The token went to the first voter, so that one must be the follower that stalls.
        if cluster.get_metrics("store-0")["store_is_leader"]:
            cluster.terminate_nodes(["store-0"])
            start_nodes(cluster, ["store-0"])
        register_face(cluster, 1)
        stores = cluster.list_nodes("store")
        stalled, stopped = [name for name in stores if not cluster.get_metrics(name)["store_is_leader"]]
        os.kill(find_etcd_process_id(cluster, stalled), signal.SIGSTOP)
        time.sleep(7 if IS_CONTROL else 0.3)
        cluster.terminate_nodes([stopped])
        cluster.start_node(stopped)
        result = time_registration(cluster, 2, timeout=15)
        print(f"stalled {stalled}, restarted {stopped}; face register: {result}\n{describe_stores(cluster)}")
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
