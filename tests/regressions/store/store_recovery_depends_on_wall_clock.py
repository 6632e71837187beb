"""The store loses an acknowledged deletion after one bad disk, if a recovery's clock is earlier than the
previous one's.

1. The whole store restarts with a clock that is 10 minutes ahead, and crashes again while one member is
seeding.
2. It restarts with the correct clock and without that member's disk. A face is deleted.
3. It restarts once more, and that member has its earlier disk again. Only one member's disk is ever empty or
old. --control: the clock is always correct. Requires libfaketime.
"""

import json
import shutil
import signal
import time

from harness.case import run_main
from harness.clock import create_faketime_prefix, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import kill_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=55)]


def main():
    with LocalCluster(2, 3) as cluster:
        stores = cluster.list_nodes("store")

        def count_recoveries(name):
            return cluster.read_log(name, 10**6).count("recovering the cluster from")

        def start_stores():
            for name in stores:
                cluster.start_node(name)
            wait_until(lambda: all(map(cluster.is_ready, stores)), 90, "readiness of the store")
            time.sleep(3)

        register_face(cluster, 1)
        # A write that only the seeder has received would make its returned disk wait for an operator.
        for name in cluster.list_nodes("controller"):
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(2)
        kill_nodes(cluster, stores)
        for name in cluster.list_nodes("controller"):
            cluster.signal_node(name, signal.SIGCONT)
        commands = dict(cluster.commands)
        for name in stores:
            cluster.commands[name] = create_faketime_prefix(0 if IS_CONTROL else 600) + commands[name]
            cluster.start_node(name)
        cluster.commands = commands
        seeder = wait_until(lambda: next(filter(count_recoveries, stores), None), 40, "a seeding member")
        kill_nodes(cluster, [name for name in stores if name != seeder])
        time.sleep(2)
        cluster.kill_node(seeder)
        disk_path, detached_path = cluster.get_state_path(seeder), cluster.directory / "detached"
        disk_path.rename(detached_path)
        start_stores()
        cluster.run_command("face", "delete", "--creator", 1).check_returncode()
        register_face(cluster, 2)
        time.sleep(2)
        kill_nodes(cluster, stores)
        shutil.rmtree(disk_path)
        detached_path.rename(disk_path)
        start_stores()
        print(
            *sorted(
                f"{entry['time']} {entry['node']}: {entry['message']}"
                for name in stores
                for line in cluster.read_log(name, 10**6).splitlines()
                if "recovering the cluster from" in line
                for entry in [json.loads(line)]
            ),
            sep="\n",
        )
        results = [
            cluster.time_command("face", "get", "--creator", creator, "--timeout", 12) for creator in (1, 2)
        ]
        print(
            "face get of the deleted face (expected exit code 3):", results[0],
            "\nface get of the new face (expected 0):", results[1], "\nstatus:",
            cluster.run_command("status").stdout.splitlines()[:2],
        )
        return [result[0] for result in results] != [3, 0]


if __name__ == "__main__":
    run_main(main)
