"""A store member that restarts with SIGTERM ignores its stop token while another member's disk has stalled.

The stalled member's supervisor still reports `voting`. The case fails if no registration succeeds in 15 s.
--pause=etcd: its etcd does not answer either, as in some stalls.
--control: that member is killed instead.
"""

import os
import signal
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import time_registration
from harness.outcome import require_success
from harness.processes import run_tool
from harness.store import describe_stores, find_etcd_process_id
from harness.variant import Variant
from harness.volumes import mount_volume

VARIANTS = [Variant(seconds=25), Variant("--pause=etcd", seconds=25)]


def main():
    with LocalCluster(2, 2, prepare_directory=lambda new: mount_volume(new, "store-2", "700M")) as cluster:
        if IS_CONTROL:
            cluster.kill_node("store-2")
        elif get_option("pause", "") == "etcd":
            os.kill(find_etcd_process_id(cluster, "store-2"), signal.SIGSTOP)
        run_tool("mountpoint", cluster.get_state_path("store-2"))
        run_tool("fsfreeze", "--freeze", cluster.get_state_path("store-2"))
        try:
            time.sleep(7)
            require_success(time_registration(cluster, 1))
            cluster.terminate_nodes(["store-1"])
            cluster.start_node("store-1")
            result = time_registration(cluster, 2, timeout=15)
            print(f"face register: {result}\n{describe_stores(cluster)}")
        finally:
            run_tool("fsfreeze", "--unfreeze", cluster.get_state_path("store-2"))
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
