"""After `restore --accept-incomplete-record`, face versions decrease if an earlier restore had a later clock.

The cluster loses every disk twice, and is restored from one backup each time. The wall clock of the first
`restore` is 10 minutes ahead. A face that is registered after the second must have a higher version than one
that was registered after the first (docs/guides/backup.md). Requires libfaketime.

--control: the clock is always correct.
"""

import json

from harness.case import run_main
from harness.clock import create_faketime_prefix
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, run_checked
from harness.processes import run_tool
from harness.recovery import finish_restore, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=20), Variant("--control", seconds=20)]


def restore_without_records(cluster, backup_path, clock_offset_seconds):
    prepare_restore(cluster)
    erase_state(cluster, cluster.list_nodes("controller") + cluster.list_nodes("relay"))
    run_tool(
        *create_faketime_prefix(clock_offset_seconds),
        *cluster.create_command("restore", "--input", backup_path, "--accept-incomplete-record"),
    )
    finish_restore(cluster)


def get_face_version(cluster):
    return int(json.loads(run_checked(cluster, "face", "get", "--creator", 1))["version"])


def main():
    with LocalCluster(2, 2) as cluster:
        backup_path, versions = cluster.directory / "faces.backup", []
        register_face(cluster, 1)
        run_checked(cluster, "backup", "--output", backup_path)
        for write_index, clock_offset_seconds in ((2, 0 if IS_CONTROL else 600), (3, 0)):
            restore_without_records(cluster, backup_path, clock_offset_seconds)
            register_face(cluster, 1, write_index)
            versions.append(get_face_version(cluster))
    print("face versions after the first and the second restore:", versions)
    return versions[1] <= versions[0]


if __name__ == "__main__":
    run_main(main)
