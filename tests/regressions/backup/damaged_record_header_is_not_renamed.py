"""A change record with one damaged header byte is not renamed, so the controller records nothing.

SQLite reports a wrong write version (offset 18) as SQLITE_READONLY and a wrong schema format (offset 47) as
SQLITE_ERROR.
--control: offset 0 is damaged, which gives SQLITE_NOTADB.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import start_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(2, 2) as cluster:
        has_fault = False
        for creator, (name, offset) in enumerate((("controller-1", 18), ("controller-2", 47)), 1):
            register_face(cluster, creator)
            cluster.terminate_nodes([name])
            with open(next(cluster.get_state_path(name).glob("*.sqlite")), "r+b") as file:
                file.seek(0 if IS_CONTROL else offset)
                file.write(b"\x09")
            start_nodes(cluster, [name])
            time.sleep(4)
            is_renamed = any(cluster.get_state_path(name).glob("*.damaged-*"))
            print(
                f"{name}: renamed {is_renamed}; change_record_file_failed",
                cluster.get_metrics(name)["change_record_file_failed"],
            )
            has_fault |= not is_renamed
    return has_fault


if __name__ == "__main__":
    run_main(main)
