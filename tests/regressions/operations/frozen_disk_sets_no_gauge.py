"""The file failure gauges stay 0 while the disks of a relay and a controller are frozen.

Each has its own loop-mounted file system. A direct force-black makes the relay write its state file.
"""

import contextlib

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.operations import kill_nodes
from harness.processes import run_tool
from harness.variant import Variant
from harness.volumes import mount_volume

VARIANTS = [Variant(seconds=25)]
NAMES = ["relay-0", "controller-0"]
GAUGES = [
    ("relay-0", "audit_file_failed"),
    ("relay-0", "state_file_failing"),
    ("controller-0", "change_record_file_failed"),
]


def mount_disks(cluster):
    for name in NAMES:
        mount_volume(cluster, name, "200M")


def main():
    with LocalCluster(2, 2, prepare_directory=mount_disks) as cluster:

        def read_gauges():
            return [cluster.get_metrics(name)[gauge] for name, gauge in GAUGES]

        wait_until(lambda: not any(read_gauges()), 20, "gauges of 0 before the freeze")
        with contextlib.ExitStack() as stack:
            for name in NAMES:
                run_tool("fsfreeze", "--freeze", cluster.get_state_path(name))
                stack.callback(run_tool, "fsfreeze", "--unfreeze", cluster.get_state_path(name))
            cluster.run_command("admin", "force-black", 1)
            kill_nodes(cluster, cluster.list_nodes("store"))
            cluster.run_command(
                "admin", "force-black", 2, "--timeout", 3, "--relay", cluster.get_address("relay-0")
            )
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: all(read_gauges()), 15, "gauges of 1")
            frozen_values = read_gauges()
        print("while frozen:", dict(zip(GAUGES, frozen_values)))
        wait_until(lambda: not any(read_gauges()), 20, "gauges of 0 after the freeze")
        return not all(frozen_values)


if __name__ == "__main__":
    run_main(main)
