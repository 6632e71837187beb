"""After `restore`, a repeated import registers a face that its creator had replaced or deleted.

Creators 1 to 3 are imported after the backup. Creator 1 replaces the face, 2 deletes it, and 3 deletes it and
registers another. After the restore the same import is repeated. None of the three may have the imported
face.
--control: the backup follows the import.
"""

import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, import_faces, register_face
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(2, 3) as cluster:
        backup_path = cluster.directory / "faces.backup"
        register_face(cluster, 9)
        run_checked(cluster, "backup", "--output", backup_path)
        import_faces(cluster, range(1, 5))
        if IS_CONTROL:
            run_checked(cluster, "backup", "--output", backup_path)
        for creator in (2, 3):
            run_checked(cluster, "face", "delete", "--creator", creator)
        for creator in (1, 3):
            register_face(cluster, creator, write_index=2)
        time.sleep(1.5)
        prepare_restore(cluster)
        print(
            "restore:", run_checked(cluster, "restore", "--input", backup_path, *copy_change_records(cluster))
        )
        finish_restore(cluster)
        wait_until(
            lambda: cluster.run_command("face", "delete", "--creator", 9).returncode == 0,
            30,
            "an acknowledged write",
        )
        import_faces(cluster, range(1, 5))
        counts = {
            creator: publish_frames(cluster, creator, create_identity(creator, 1)) for creator in (1, 2, 3)
        }
        print("frames with the imported face, by creator:", counts)
    require_condition(
        all(value.keys() & {"face_visible", "face_hidden"} for value in counts.values()),
        "a stream has no verified frame",
    )
    return any("face_visible" in value for value in counts.values())


if __name__ == "__main__":
    run_main(main)
