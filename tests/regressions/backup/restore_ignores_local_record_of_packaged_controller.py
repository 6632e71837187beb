"""With the packaged configuration, `restore` does not find the change record of its own host.

backup.md tells the operator to copy only "the other controllers'" records. The packaged configuration
leaves state_directory empty, and only the services get STATE_DIRECTORY, so a shell's `restore` looks in
CONFIG_DIRECTORY/data. With one controller host lost, it refuses a complete majority, and suggests
--accept-incomplete-record.

--control: the shell has the service's STATE_DIRECTORY.
"""

import os
import shutil
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import CHECKOUT, IS_CONTROL
from harness.faces import register_face
from harness.namespaces import skip_without_namespaces
from harness.operations import run_checked
from harness.processes import run_tool
from harness.recovery import copy_change_records, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    os.environ.pop("STATE_DIRECTORY", None)
    with LocalCluster(2, 2) as cluster:
        backup_path, service_directory = cluster.directory / "faces.backup", Path("/var/lib/privacy-relay")
        register_face(cluster, 7)
        run_checked(cluster, "backup", "--output", backup_path)
        run_checked(cluster, "face", "delete", "--creator", 7)
        prepare_restore(cluster)
        skip_without_namespaces()
        run_tool("mount", "-t", "tmpfs", "tmpfs", "/var/lib")  # Only in this process's mount namespace.
        shutil.copytree(cluster.get_state_path("controller-0"), service_directory)
        packaged_lines = (CHECKOUT / "packaging/privacy-relay.toml").read_text().splitlines(keepends=True)
        cluster.config_path.write_text(
            "".join(line for line in packaged_lines if line.startswith("state_directory"))
            + cluster.config_path.read_text()
        )
        if IS_CONTROL:
            os.environ["STATE_DIRECTORY"] = str(service_directory)
        result = cluster.time_command(
            "restore", "--input", backup_path, *copy_change_records(cluster, ["controller-1"])
        )
    print("restore:", result)
    return result[0] != 0


if __name__ == "__main__":
    run_main(main)
