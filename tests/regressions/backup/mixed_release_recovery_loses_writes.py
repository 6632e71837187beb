"""During a rolling upgrade of the store, one disk that is absent and returns loses acknowledged writes.

Only store-0 is upgraded. Every clock is correct.
1. The whole store restarts, and crashes again while store-0 is seeding.
2. It restarts without the disk of store-0. A face is deleted, and another is registered.
3. It restarts once more, and store-0 has its disk again.

--control: store-0 is not upgraded either.
--late-upgrade: no member is upgraded before step 2, and all are upgraded in it.
"""

import shutil
import signal
import sys
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, find_release_binary
from harness.faces import register_face
from harness.operations import kill_nodes, run_checked, start_nodes, start_nodes_without_waiting
from harness.outcome import require_condition
from harness.store import describe_stores
from harness.variant import Variant

VARIANTS = [Variant(seconds=60), Variant("--late-upgrade", seconds=40)]
IS_LATE_UPGRADE = "--late-upgrade" in sys.argv


def main():
    previous_binary = find_release_binary("c7dc7ce")

    def select_previous_release(cluster):
        for name in cluster.list_nodes("store"):
            cluster.commands[name][0] = previous_binary

    with LocalCluster(2, 2, prepare_directory=select_previous_release) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")

        def count_recoveries():
            return cluster.read_log("store-0", 10**6).count("recovering the cluster from")

        if not IS_LATE_UPGRADE:
            # After any recovery by the previous release, the term is the Unix time in milliseconds.
            kill_nodes(cluster, stores)
            start_nodes(cluster, stores)
            time.sleep(2)
            cluster.terminate_nodes(["store-0"])
            cluster.commands["store-0"][0] = previous_binary if IS_CONTROL else BINARY
            start_nodes(cluster, ["store-0"])
        register_face(cluster, 1)

        # With equal logs, store-0 becomes the seed.
        for name in controllers:
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(2)
        kill_nodes(cluster, stores)
        for name in controllers:
            cluster.signal_node(name, signal.SIGCONT)
        recovery_count = count_recoveries()
        start_nodes_without_waiting(cluster, stores)
        wait_until(lambda: count_recoveries() > recovery_count, 40, "the recovery by store-0")
        kill_nodes(cluster, stores[1:])
        time.sleep(1)
        kill_nodes(cluster, stores)

        disk_path, detached_path = cluster.get_state_path("store-0"), cluster.directory / "detached"
        disk_path.rename(detached_path)
        for name in stores if IS_LATE_UPGRADE else []:
            cluster.commands[name][0] = BINARY
        start_nodes(cluster, stores)
        run_checked(cluster, "face", "delete", "--creator", 1)
        register_face(cluster, 2)

        def list_holders():
            return [
                name for name in stores if any(
                    path.is_file() and b"registry/0/face/%016x" % 2 in path.read_bytes()
                    for path in cluster.get_state_path(name).glob("*/member/wal/*.wal")
                )
            ]

        kill_nodes(cluster, stores)
        shutil.rmtree(disk_path)
        detached_path.rename(disk_path)
        require_condition(list_holders(), "no disk has the new face")
        start_nodes_without_waiting(cluster, stores)
        time.sleep(15)
        results = [
            cluster.time_command("face", "get", "--creator", creator, "--timeout", 5) for creator in (1, 2)
        ]
        print(f"{describe_stores(cluster)}\nface get (expected exit codes 3 and 0): {results}")
        kill_nodes(cluster, stores)
        print("disks with the new face:", list_holders())
        return not list_holders() or (IS_LATE_UPGRADE and [result[0] for result in results] != [3, 0])


if __name__ == "__main__":
    run_main(main)
