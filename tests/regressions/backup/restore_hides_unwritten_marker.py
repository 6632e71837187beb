"""`restore` prints no warning if it cannot write its markers beside the backup.

The backup is passed by its descriptor, so that its directory is read-only also for root.
--control: the directory is writable, and no warning may be printed.
"""

import os

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    with LocalCluster(2, 2) as cluster:
        path = cluster.directory / "faces.backup"
        register_face(cluster, 1)
        run_checked(cluster, "backup", "--output", path)
        prepare_restore(cluster)
        with path.open("rb") as backup:
            input_path = path if IS_CONTROL else f"/proc/{os.getpid()}/fd/{backup.fileno()}"
            result = cluster.run_command("restore", "--input", input_path, *copy_change_records(cluster))
    print(result.stdout, result.stderr)
    require_condition(result.returncode == 0, f"restore exited with {result.returncode}")
    return ("cannot record the restore" in result.stderr) == IS_CONTROL


if __name__ == "__main__":
    run_main(main)
