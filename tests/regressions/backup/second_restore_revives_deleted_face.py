"""A second `restore` from one backup revives a deleted face and drops a force-black, and exits with 0.

A face is deleted and a force-black is set after the backup. The first restore repeats both, and the
controllers then start on new disks. Their change records begin at the first restore's revision, so no record
has the two writes. The second restore must refuse that gap (backup.md), but takes any gap that ends at a
restore for the restore's own jump of the revision.

--control: the controllers keep their disks.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import accept_refusal, erase_state, list_forced_creators, run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=30), Variant("--control", seconds=30)]


def main():
    with LocalCluster(2, 3) as cluster:
        backup_path = cluster.directory / "faces.backup"
        register_face(cluster, 7)
        print("backup:", run_checked(cluster, "backup", "--output", backup_path))
        print("deletion:", run_checked(cluster, "face", "delete", "--creator", 7))
        run_checked(cluster, "admin", "force-black", 8)

        prepare_restore(cluster)
        print(
            "first restore:",
            run_checked(cluster, "restore", "--input", backup_path, *copy_change_records(cluster)),
        )
        if not IS_CONTROL:
            erase_state(cluster, cluster.list_nodes("controller"))
        finish_restore(cluster)
        if cluster.run_command("face", "get", "--creator", 7).returncode != 3 or list_forced_creators(
            cluster
        ) != [8]:
            raise RuntimeError("the first restore did not repeat the deletion and the override")
        register_face(cluster, 9)
        time.sleep(1.5)

        prepare_restore(cluster)
        result = cluster.time_command("restore", "--input", backup_path, *copy_change_records(cluster))
        print("second restore:", result)
        if result[0] != 0:
            return accept_refusal(result)
        finish_restore(cluster)
        face, forced_creators = (
            cluster.time_command("face", "get", "--creator", 7),
            list_forced_creators(cluster),
        )
        print("face get (expected exit code 3):", face, "\nforced creators (expected [8]):", forced_creators)
        print("frames of creator 7:", publish_frames(cluster, 7, create_identity(7, 1)))
        print("frames of creator 8:", publish_frames(cluster, 8, create_identity(8, 1)))
    require_condition(face[0] in (0, 3), f"face get returned {face}")
    return face[0] == 0 or forced_creators != [8]


if __name__ == "__main__":
    run_main(main)
