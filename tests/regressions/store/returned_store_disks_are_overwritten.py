"""The runbook's step for RegistryAlarm, "put their current disks back", destroys those disks' data.

Member 2 is stopped while 20 faces are registered. Members 0 and 1 then start with older disks by mistake,
which is the case "two old disks" of store.md, and the alarm is raised. The operator stops all members,
puts the two current disks back and starts them. Member 2 has kept its own disk, which now has the rolled-back
history under a higher term. It becomes the seed, and the two current disks are overwritten, although no write
was acknowledged in that history.

--control: the operator also empties member 2's directory before the start.
"""

import shutil
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, start_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=40)]


CREATORS = range(1, 21)


def main():
    with LocalCluster(2, 2) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")

        def list_alarms():
            return [cluster.get_metrics(name).get("registry_alarm") for name in controllers]

        register_face(cluster, 100)
        cluster.terminate_nodes(stores)
        for name in stores[:2]:
            shutil.copytree(cluster.get_state_path(name), cluster.directory / f"old-{name}")
        start_nodes(cluster, stores)
        cluster.terminate_nodes(stores[2:])
        for creator in CREATORS:
            register_face(cluster, creator)

        cluster.terminate_nodes(stores[:2])
        for name in stores[:2]:
            cluster.get_state_path(name).rename(cluster.directory / f"current-{name}")
            (cluster.directory / f"old-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores)
        wait_until(lambda: list_alarms() == [1, 1, 1], 30, "the registry alarm")

        cluster.terminate_nodes(stores)
        erase_state(cluster, stores if IS_CONTROL else stores[:2])
        for name in stores[:2]:
            (cluster.directory / f"current-{name}").rename(cluster.get_state_path(name))

        def list_holders():
            key = f"registry/0/face/{CREATORS[-1]:016x}".encode()
            return [
                name
                for name in stores
                if any(
                    path.is_file() and key in path.read_bytes()
                    for path in cluster.get_state_path(name).rglob("*")
                )
            ]

        print("disks with the last face, before the start:", list_holders())
        for name in stores:
            cluster.start_node(name)
        time.sleep(15)
        holders = list_holders()
        print(f"disks with the last face, 15 s after the start: {holders}\nalarms: {list_alarms()}")
        if not set(stores[:2]) <= set(holders):
            return True
        if not IS_CONTROL:
            # The runbook's step for "log entries that a recovery left out".
            cluster.terminate_nodes(stores[2:])
            erase_state(cluster, stores[2:])
            start_nodes(cluster, stores[2:])
        wait_until(lambda: list_alarms() == [0, 0, 0], 60, "the end of the registry alarm")
        cluster.run_command("face", "get", "--creator", CREATORS[-1]).check_returncode()
    return False


if __name__ == "__main__":
    run_main(main)
