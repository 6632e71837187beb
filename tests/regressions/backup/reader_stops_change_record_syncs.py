"""While another process reads a controller's change record, the controller stops syncing it.

The sync is a passive `PRAGMA wal_checkpoint`, which syncs nothing if a reader prevents its progress. The
script counts the controller's syncs of the write-ahead log during six writes, one a second.
--control: no read transaction is open. Requires strace.
"""

import sqlite3
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def trace_controller(cluster):
    cluster.commands["controller-2"][:0] = [
        "strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync,fdatasync",
        "-o", str(cluster.directory / "trace"),
    ]


def main():
    with LocalCluster(2, 2, prepare_directory=trace_controller) as cluster:

        def count_syncs():
            return (cluster.directory / "trace").read_text().count(".sqlite-wal>")

        register_face(cluster, 1)
        time.sleep(2)
        reader = sqlite3.connect(
            next(cluster.get_state_path("controller-2").glob("*.sqlite")), isolation_level=None
        )
        if not IS_CONTROL:
            reader.execute("BEGIN")
        reader.execute("SELECT * FROM writes").fetchall()
        register_face(cluster, 2)
        time.sleep(1.5)
        initial_count = count_syncs()
        for creator in range(3, 9):
            register_face(cluster, creator)
            time.sleep(1)
        sync_count = count_syncs() - initial_count
        print(
            f"{sync_count} syncs in 6 s; change_record_file_failed",
            cluster.get_metrics("controller-2")["change_record_file_failed"],
        )
    return sync_count < 3


if __name__ == "__main__":
    run_main(main)
