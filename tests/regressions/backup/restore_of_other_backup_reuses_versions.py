"""The marker of a restore belongs to one backup file, so a restore of the file beside it reuses versions.

Two backups are in one directory. The cluster loses every disk twice. The first restore uses the newer backup
and a wall clock that is 10 minutes ahead; the second uses the older backup. Requires libfaketime.
--control: both restores use the same backup.
"""

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import run_checked
from harness.variant import Variant
from incomplete_restore_reuses_versions import get_face_version, restore_without_records

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(2, 2) as cluster:
        older_path, newer_path, versions = cluster.directory / "1.backup", cluster.directory / "2.backup", []
        register_face(cluster, 1)
        for path in (older_path, newer_path):
            run_checked(cluster, "backup", "--output", path)
        for path, clock_offset_seconds in ((newer_path, 600), (newer_path if IS_CONTROL else older_path, 0)):
            restore_without_records(cluster, path, clock_offset_seconds)
            register_face(cluster, 1, len(versions) + 2)
            versions.append(get_face_version(cluster))
    print("face versions after the first and the second restore:", versions)
    return versions[1] <= versions[0]


if __name__ == "__main__":
    run_main(main)
