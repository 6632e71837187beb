"""After a rollback of the store, `face get` returns a deleted face although two of three controllers raise
the alarm.

The store's disks are copied. controller-2 is down while a deletion is acknowledged. The whole cluster
restarts with the copied store disks; every controller keeps its own disk. controller-2 raises no alarm and
answers with the deleted face.

With --alarm-clears, controller-1 also starts with an empty disk. Only controller-0 raises the alarm, the
other two acknowledge writes, and those writes clear the alarm although the deletion is still missing.

Options: [--alarm-clears]
--control: all controllers run during the deletion and keep their disks.
"""

import os
import shutil
import sys
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import get_registry_status, time_registration
from harness.operations import kill_nodes, start_nodes_without_waiting
from harness.outcome import require_success
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=30), Variant("--alarm-clears", seconds=35)]


IS_ALARM_CASE = "--alarm-clears" in sys.argv


def list_alarms(cluster):
    return [get_registry_status(cluster, name).get("alarm") for name in cluster.list_nodes("controller")]


def main():
    with LocalCluster(3, 3) as cluster:
        stores, controllers, relays = map(cluster.list_nodes, ("store", "controller", "relay"))
        require_success(time_registration(cluster, 1))
        time.sleep(3)
        kill_nodes(cluster, stores)
        time.sleep(0.3)
        for name in stores:
            run_tool(
                "cp", "-a", "--sparse=always", cluster.get_state_path(name),
                cluster.directory / f"{name}.copy",
            )
        start_nodes_without_waiting(cluster, stores)
        cluster.wait_until_ready()
        if not IS_CONTROL:
            cluster.terminate_nodes(["controller-2"])
        print("face delete:", require_success(cluster.time_command("face", "delete", "--creator", 1)))
        time.sleep(2)
        kill_nodes(cluster, stores + controllers + relays)
        time.sleep(0.3)
        for name in stores:
            shutil.rmtree(cluster.get_state_path(name))
            os.rename(cluster.directory / f"{name}.copy", cluster.get_state_path(name))
        if IS_ALARM_CASE and not IS_CONTROL:
            shutil.rmtree(cluster.get_state_path("controller-1"))
        start_nodes_without_waiting(cluster, stores + controllers + relays)
        wait_until(lambda: list_alarms(cluster)[0], 60, "the alarm of controller-0")
        time.sleep(8)
        print("alarms:", list_alarms(cluster))
        if IS_ALARM_CASE:
            print("face register of another creator:", time_registration(cluster, 2, timeout=10))
            time.sleep(3)
            print("alarms:", list_alarms(cluster))
        result = cluster.time_command("face", "get", "--creator", 1, "--timeout", 5)
        print("face get:", result)
        if not any(list_alarms(cluster)):
            print(cluster.run_command("status").stdout.splitlines()[0])
        return result[0] == 0


if __name__ == "__main__":
    run_main(main)
