"""One flipped bit in one controller's change record raises a permanent registry alarm on every controller.

The tables `progress` and `histories` have no checksum. The controller reports the damaged position to the
others, which store it in their own records. They then refuse writes, leases and backups, also after the
damaged controller's disk is replaced and all controllers are restarted. The store is intact throughout.

--history: the bit is in the history ID instead of the revision.
--control: no bit is flipped.
"""

import sqlite3
import sys
import time
from contextlib import closing

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import get_registry_status, import_faces
from harness.operations import erase_state, start_nodes_without_waiting
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def flip_bit(record_path):
    table, column = ("histories", "history_id") if "--history" in sys.argv else ("progress", "revision")
    with closing(sqlite3.connect(record_path)) as database, database:
        flipped_value = f"({column} | 4096) - ({column} & 4096)"
        database.execute(f"UPDATE {table} SET {column} = {flipped_value} WHERE {column} != 0")


def is_blocked(cluster, creator):
    alarms = [get_registry_status(cluster, name).get("alarm") for name in cluster.list_nodes("controller")]
    results = [
        cluster.time_command("face", "delete", "--creator", creator, "--timeout", 8),
        cluster.time_command("backup", "--output", cluster.directory / "faces.backup"),
    ]
    print("alarms:", alarms, "\ndeletion and backup:", results)
    return any(result[0] != 0 for result in results)


def main():
    with LocalCluster(2, 3) as cluster:
        controllers = cluster.list_nodes("controller")
        import_faces(cluster, range(1, 301))
        time.sleep(1.5)
        cluster.terminate_nodes(["controller-2"])
        if not IS_CONTROL:
            flip_bit(next(cluster.get_state_path("controller-2").glob("changes-*.sqlite")))
        cluster.start_node("controller-2")
        time.sleep(5)
        is_blocked_with_damage = is_blocked(cluster, 7)

        print("controller-2 gets an empty disk, and all controllers and relays restart")
        relays = cluster.list_nodes("relay")
        cluster.terminate_nodes(relays)
        cluster.terminate_nodes(controllers)
        erase_state(cluster, ["controller-2"])
        start_nodes_without_waiting(cluster, controllers + relays)
        time.sleep(6)
        is_blocked_after_replacement = is_blocked(cluster, 8)
        print("relays ready:", [cluster.is_ready(name) for name in relays])
    return is_blocked_with_damage or is_blocked_after_replacement


if __name__ == "__main__":
    run_main(main)
