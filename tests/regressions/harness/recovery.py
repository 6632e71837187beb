"""The procedures of docs/guides/backup.md and docs/guides/runbook.md, on a LocalCluster."""

import shutil
import tempfile
import time
from pathlib import Path

from .clock import wait_until
from .operations import erase_state, start_nodes


def prepare_restore(cluster):
    """Steps 1 and 2 of the restore: stop the nodes, and start the store members with empty directories."""
    for role in ("relay", "controller", "store"):
        cluster.terminate_nodes(cluster.list_nodes(role))
    erase_state(cluster, cluster.list_nodes("store"))
    start_nodes(cluster, cluster.list_nodes("store"))


def copy_change_records(cluster, controllers=None):
    """Copy all `changes-*` files of `controllers` to new directories, and return the --record options."""
    options = []
    for name in controllers or cluster.list_nodes("controller"):
        directory = Path(tempfile.mkdtemp(prefix=f"from-{name}-", dir=cluster.directory))
        for path in cluster.get_state_path(name).glob("changes-*"):
            shutil.copy(path, directory)
        options += ["--record", directory]
    return options


def finish_restore(cluster):
    """Step 4 of the restore: start the controllers, and then the relays."""
    start_nodes(cluster, cluster.list_nodes("controller"))
    start_nodes(cluster, cluster.list_nodes("relay"))
    cluster.wait_until_ready()


def restart_control_plane(cluster, are_store_disks_missing):
    """Kill and start all controllers and store members.

    With `are_store_disks_missing`, the members first start with empty directories. The runbook's step for
    RegistryAlarm follows: "stop the store members, put their current disks back, and start them".
    """
    stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")

    def list_alarms():
        return [cluster.get_metrics(name).get("registry_alarm") for name in controllers]

    for name in stores + controllers:
        cluster.kill_node(name)
    time.sleep(0.3)
    if not are_store_disks_missing:
        start_nodes(cluster, stores + controllers)
        return
    for name in stores:
        cluster.get_state_path(name).rename(cluster.directory / f"disk-{name}")
    for name in controllers:
        cluster.start_node(name)
    start_nodes(cluster, stores)
    wait_until(lambda: list_alarms() == [1] * len(controllers), 30, "the registry alarm")
    time.sleep(1)
    cluster.terminate_nodes(stores)
    erase_state(cluster, stores)
    for name in stores:
        (cluster.directory / f"disk-{name}").rename(cluster.get_state_path(name))
    start_nodes(cluster, stores)
    wait_until(lambda: list_alarms() == [0] * len(controllers), 30, "the end of the registry alarm")
    wait_until(lambda: all(map(cluster.is_ready, controllers)), 30, "readiness of the controllers")
