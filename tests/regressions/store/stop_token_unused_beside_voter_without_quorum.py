"""A store member ignores its stop token if the others report `voting`, although they have no quorum.

The link between the two followers is cut, so every member is ready, and the leader restarts with SIGTERM. The
case fails if no registration succeeds in 12 s after its start.
--raft-cut: instead, store-2 cannot exchange Raft messages, and store-1 is stopped for 5 s. Without a leader,
store-2 no longer counts as stalled.
--pause-etcd: instead, the etcd of store-2 is paused, and store-1 restarts.
--control: instead, store-2 is killed, and store-1 restarts.
"""

import os
import signal
import sys
import time

from harness.case import run_main
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.namespaces import set_packet_filter
from harness.outcome import require_success
from harness.store import describe_stores, find_etcd_process_id, find_store_leader
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=30),
    Variant("--pause-etcd", seconds=30),
    Variant("--raft-cut", seconds=35),
]


def block_raft_messages(cluster, name):
    ports = ", ".join(str(cluster.ports[store] + 1) for store in cluster.list_nodes("store"))
    rules = [f"ip {field} {cluster.hosts[name]} tcp dport {{ {ports} }} drop" for field in ("saddr", "daddr")]
    set_packet_filter("raft", "forward", rules)


def main():
    with LocalCluster(1, 1, is_routed=True) as cluster:
        stores, restarted_name, downtime_seconds = cluster.list_nodes("store"), "store-1", 0
        if IS_CONTROL:
            cluster.kill_node("store-2")
        elif "--pause-etcd" in sys.argv:
            os.kill(find_etcd_process_id(cluster, "store-2"), signal.SIGSTOP)
        elif "--raft-cut" in sys.argv:
            block_raft_messages(cluster, "store-2")
            downtime_seconds = 5
        else:
            restarted_name = find_store_leader(cluster)
            followers = [name for name in stores if name != restarted_name]
            cluster.set_blocked_pairs(create_pairs(followers, followers))
        time.sleep(7)
        require_success(time_registration(cluster, 1))
        print("ready members:", [name for name in stores if cluster.is_ready(name)])
        print("status:", cluster.run_command("status").stdout.partition("\n")[0])
        cluster.terminate_nodes([restarted_name])
        time.sleep(downtime_seconds)
        cluster.start_node(restarted_name)
        result = time_registration(cluster, 2, timeout=12)
        print(f"face register: {result}\n{describe_stores(cluster)}")
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
