"""`restore` accepts a change record that has lost a row, exits with 0, and revives a deleted face.

Controller 2 is down during a deletion, and controller 1's disk is lost with the store. One flipped bit in the
cell count of a page hides the deletion's row in controller 0's record. The other rows' checksums are valid,
and `revision_ranges` still covers the deletion.

--control: no bit is flipped.
"""

import sqlite3
import time
from contextlib import closing

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import accept_refusal, erase_state, run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]
CELL_COUNT_LOW_BYTE_OFFSET = 4


def flip_cell_count_bit(record_path):
    with closing(sqlite3.connect(record_path)) as database:
        (page_number,) = next(database.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'writes'"))
        (page_size,) = database.execute("PRAGMA page_size").fetchone()
    content = bytearray(record_path.read_bytes())
    offset = (page_number - 1) * page_size + CELL_COUNT_LOW_BYTE_OFFSET
    require_condition(content[offset] == 3, f"the page has {content[offset]} cells, expected 3")
    content[offset] ^= 1
    record_path.write_bytes(content)


def main():
    with LocalCluster(2, 3) as cluster:
        backup_path = cluster.directory / "faces.backup"
        for creator in (5, 6, 7):
            register_face(cluster, creator)
        run_checked(cluster, "backup", "--output", backup_path)
        cluster.terminate_nodes(["controller-2"])
        print("deletion:", run_checked(cluster, "face", "delete", "--creator", 7))
        time.sleep(1.5)
        prepare_restore(cluster)
        erase_state(cluster, ["controller-1"])
        if not IS_CONTROL:
            flip_cell_count_bit(next(cluster.get_state_path("controller-0").glob("changes-*.sqlite")))
        result = cluster.time_command("restore", "--input", backup_path, *copy_change_records(cluster))
        print("restore:", result)
        if result[0] != 0:
            return accept_refusal(result)
        finish_restore(cluster)
        face = cluster.time_command("face", "get", "--creator", 7)
        print("face get (expected exit code 3):", face)
        print("frames:", publish_frames(cluster, 7, create_identity(7, 1)))
    require_condition(face[0] in (0, 3), f"face get returned {face}")
    return face[0] == 0


if __name__ == "__main__":
    run_main(main)
