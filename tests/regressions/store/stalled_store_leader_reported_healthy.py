"""Controllers and `status` believe a store member that still claims to lead after its disk has stalled.

Each member has its own loop-mounted file system, and the leader's is frozen for 12 s. The other two elect a
leader within about a second. A face registration must then succeed within 3 s, and the stalled member must
not be reported as ready in a healthy cluster. etcd's status call sometimes blocks too, which hides the fault,
so there are up to three rounds.
--control freezes nothing and stops the leading etcd with SIGSTOP instead. It needs root.
"""

import os
import signal
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import put_first_face
from harness.processes import run_tool
from harness.store import find_etcd_process_id, find_store_member
from harness.variant import Variant
from harness.volumes import mount_volume

VARIANTS = [Variant(seconds=55)]


def mount_store_disks(cluster):
    for name in cluster.list_nodes("store"):
        mount_volume(cluster, name, "700M")


def set_stalled(cluster, name, is_stalled):
    if IS_CONTROL:
        os.kill(find_etcd_process_id(cluster, name), signal.SIGSTOP if is_stalled else signal.SIGCONT)
    elif os.path.ismount(cluster.get_state_path(name)):
        run_tool("fsfreeze", "--freeze" if is_stalled else "--unfreeze", cluster.get_state_path(name))
    else:
        raise ValueError(f"the data directory of {name} is not a mount point")


def main():
    with LocalCluster(relay_count=2, worker_count=2, prepare_directory=mount_store_disks) as cluster:
        creators = iter(range(1, 10_000))
        for _ in range(3):
            cluster.wait_until_ready()
            wait_until(
                lambda: put_first_face(cluster, "controller-0", next(creators)) == 200, 20, "a registration"
            )
            time.sleep(3)
            member = find_store_member(cluster, is_leader=True)
            set_stalled(cluster, member, True)
            try:
                start_time = get_time()
                wait_until(
                    lambda: put_first_face(cluster, "controller-0", next(creators)) == 200,
                    30,
                    "a registration",
                )
                pause_seconds = get_time() - start_time
                time.sleep(max(0, 12 - pause_seconds))
                leader_count = sum(
                    cluster.get_metrics(name)["store_is_leader"] for name in cluster.list_nodes("store")
                )
                is_ready, verdict = cluster.is_ready(member), cluster.run_command("status").stdout.split()[1]
            finally:
                set_stalled(cluster, member, False)
            print(
                f"writes paused for {pause_seconds:.1f} s; after 12 s {member} is ready: {is_ready}, "
                f"verdict {verdict}, "
                f"{leader_count:.0f} members report store_is_leader"
            )
            if pause_seconds > 3 or (is_ready and verdict == "healthy"):
                return True
        return False


if __name__ == "__main__":
    run_main(main)
