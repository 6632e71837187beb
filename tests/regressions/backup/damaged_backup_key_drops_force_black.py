"""One flipped bit in a key of a backup makes `restore` drop every override, with exit code 0.

SQLite has no checksums, and `restore` authenticates only the entries whose keys have the prefix of a face
record. `restore` must refuse the file, or keep the override.
--control: the file is not changed.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import accept_refusal, run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=20), Variant("--control", seconds=20)]


def main():
    with LocalCluster(2, 3) as cluster:
        backup_path = cluster.directory / "faces.backup"
        register_face(cluster, 8)
        run_checked(cluster, "admin", "force-black", 8)
        run_checked(cluster, "backup", "--output", backup_path)
        content = bytearray(backup_path.read_bytes())
        content[content.index(b"registry/0/face/8000000000000000") + 2] ^= 0 if IS_CONTROL else 1
        backup_path.write_bytes(content)
        time.sleep(1.5)
        prepare_restore(cluster)
        result = cluster.time_command("restore", "--input", backup_path, *copy_change_records(cluster))
        print("restore:", result)
        if result[0] != 0:
            return accept_refusal(result)
        finish_restore(cluster)
        require_condition(
            "face_hidden" in publish_frames(cluster, 9, create_identity(9, 1)),
            "another creator has no verified frame",
        )
        counts = publish_frames(cluster, 8, create_identity(8, 1))
        print("frames of the forced creator:", counts)
    return "face_visible" in counts


if __name__ == "__main__":
    run_main(main)
