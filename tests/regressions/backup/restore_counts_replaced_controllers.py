"""`restore` counts the empty record of a replaced controller toward its majority, and revives a deleted face.

Each host has one controller and one store member. Host 2 is down while a deletion is acknowledged. Hosts 0
and 1 are then lost. Host 2 returns, the others are replaced, and the operator follows the runbook for "2 of 3
members have no data" and for RegistryAlarm. The alarm names the missing revision, but no record keeps it.
`restore` finds that a majority of records "reach" the old revision, and exits with 0 instead of naming what
is missing.

--control: the controllers of hosts 0 and 1 keep their disks.
"""

import shutil
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import accept_refusal, erase_state, run_checked, start_nodes
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=30), Variant("--control", seconds=30)]


def main():
    with LocalCluster(3, 3) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")
        register_face(cluster, 7)
        time.sleep(2)
        cluster.terminate_nodes(["controller-2", "store-2"])
        print("deletion:", run_checked(cluster, "face", "delete", "--creator", 7))
        time.sleep(3)
        for name in stores + controllers:
            cluster.kill_node(name)
        time.sleep(0.3)
        erase_state(cluster, stores[:2] + ([] if IS_CONTROL else controllers[:2]))
        shutil.copytree(cluster.get_state_path("store-2"), cluster.get_state_path("store-0"))
        start_nodes(cluster, stores)
        for name in controllers:
            cluster.start_node(name)
        time.sleep(6)
        print(cluster.run_command("status").stdout.split("frames:")[0])

        for role in ("relay", "controller"):
            cluster.terminate_nodes(cluster.list_nodes(role))
        result = cluster.time_command("restore", *copy_change_records(cluster))
        print("restore:", result)
        if result[0] != 0:
            return accept_refusal(result)
        finish_restore(cluster)
        face = cluster.time_command("face", "get", "--creator", 7)
        print(
            "face get (expected exit code 3):", face, "\nframes:",
            publish_frames(cluster, 7, create_identity(7, 1)),
        )
    require_condition(face[0] in (0, 3), f"face get returned {face}")
    return face[0] == 0


if __name__ == "__main__":
    run_main(main)
