"""After a power loss on the controllers, `restore` exits with 0 and revives a deleted face.

Each controller has an ext4 image. A deletion and a force-black are acknowledged, and the file systems
then stop without a journal flush. `restore` must refuse, or keep both. Requires root.

--control: the controllers only get SIGKILL.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import accept_refusal, kill_nodes, list_forced_creators, run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.variant import Variant
from harness.volumes import mount_volume, remount_volume, shut_down_volume

VARIANTS = [Variant(seconds=20)]


def mount_volumes(cluster):
    for name in cluster.list_nodes("controller"):
        mount_volume(cluster, name, "64M")


def main():
    with LocalCluster(2, 2, prepare_directory=mount_volumes) as cluster:
        controllers, backup_path = cluster.list_nodes("controller"), cluster.directory / "faces.backup"
        register_face(cluster, 1)
        run_checked(cluster, "backup", "--output", backup_path)
        time.sleep(7)  # ext4 commits its journal every 5 s.
        run_checked(cluster, "face", "delete", "--creator", 1)
        run_checked(cluster, "admin", "force-black", 99)
        for name in [] if IS_CONTROL else controllers:
            shut_down_volume(cluster.get_state_path(name))
        kill_nodes(cluster, controllers)
        for name in controllers:
            remount_volume(cluster, name)
        prepare_restore(cluster)
        result = cluster.time_command("restore", "--input", backup_path, *copy_change_records(cluster))
        print("restore:", result)
        if result[0] != 0:
            return accept_refusal(result)
        finish_restore(cluster)
        face = cluster.time_command("face", "get", "--creator", 1)
        require_condition(face[0] in (0, 3), f"face get returned {face}")
        return face[0] == 0 or list_forced_creators(cluster) != [99]


if __name__ == "__main__":
    run_main(main)
