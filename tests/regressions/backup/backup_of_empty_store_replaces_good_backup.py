"""After the store has lost its disks, `backup` replaces the only good backup with an empty one, and exits
with 0.

Three members with empty directories form a new store by themselves; step 2 of the restore creates the same
state. The controllers raise the registry alarm, and the host's own change record is ahead of the store. A
scheduled `backup --output faces.backup` checks neither, so the following restore has no face to load.

--control: no backup runs between the loss and the restore.
"""

import os

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, run_checked, start_nodes
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


CREATORS = range(1, 21)


def main():
    with LocalCluster(2, 3) as cluster:
        backup_path, stores = cluster.directory / "faces.backup", cluster.list_nodes("store")
        # The commands run on its host.
        os.environ["STATE_DIRECTORY"] = str(cluster.get_state_path("controller-0"))
        for creator in CREATORS:
            register_face(cluster, creator)
        print("backup:", run_checked(cluster, "backup", "--output", backup_path))
        for name in stores:
            cluster.kill_node(name)
        erase_state(cluster, stores)
        start_nodes(cluster, stores)
        wait_until(
            lambda: cluster.get_metrics("controller-0").get("registry_alarm") == 1, 30, "the registry alarm"
        )
        if not IS_CONTROL:
            print(
                "scheduled backup during the alarm:", cluster.time_command("backup", "--output", backup_path)
            )

        prepare_restore(cluster)
        print(
            "restore:", run_checked(cluster, "restore", "--input", backup_path, *copy_change_records(cluster))
        )
        finish_restore(cluster)
        face_count = sum(
            cluster.run_command("face", "get", "--creator", creator).returncode == 0 for creator in CREATORS
        )
        print(f"{face_count} of {len(CREATORS)} faces are registered after the restore")
    return face_count < len(CREATORS)


if __name__ == "__main__":
    run_main(main)
