"""Routine operations on the nodes of a LocalCluster."""

import json
import shutil
import signal
import time

from .clock import wait_until
from .cluster import create_pairs
from .environment import IS_CONTROL
from .outcome import require_condition


def run_checked(cluster, *arguments, timeout=60):
    result = cluster.run_command(*arguments, timeout=timeout)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout.strip()


def start_nodes_without_waiting(cluster, names):
    for name in names:
        cluster.start_node(name)


def start_nodes(cluster, names, timeout=60):
    start_nodes_without_waiting(cluster, names)
    wait_until(lambda: all(map(cluster.is_ready, names)), timeout, f"readiness of {names}")


def kill_nodes(cluster, names):
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    for name in names:
        cluster.processes[name].wait()


def erase_state(cluster, names):
    for name in names:
        shutil.rmtree(cluster.get_state_path(name), ignore_errors=True)


def list_forced_creators(cluster):
    return [
        int(entry["target"])
        for entry in json.loads(run_checked(cluster, "admin", "overrides", "--json"))
        if entry["kind"] == "force-black"
    ]


def sum_metric(cluster, name, metric):
    return sum(value for key, value in cluster.get_metrics(name).items() if key.split("{")[0] == metric)


def wait_for_lease_groups(cluster):
    for name in cluster.list_nodes("controller"):
        wait_until(
            lambda: (
                cluster.get_metrics(name).get("registry_group_members")
                == min(5, len(cluster.list_nodes("relay")))
            ),
            40,
            f"a full lease group on {name}",
        )
    for name in cluster.list_nodes("relay"):
        wait_until(lambda: sum_metric(cluster, name, "face_group_lease") == 1, 40, f"a group lease on {name}")
    time.sleep(4)


def cut_off_group_majority(cluster, creator):
    """Cut off three of five relays, including the creator's, from every controller, and return their names.

    They renew each other's leases. With fewer, the controllers would fence the group through the others.
    """
    relays = list(dict.fromkeys(cluster.find_relays(creator) + cluster.list_nodes("relay")))[:3]
    cluster.set_blocked_pairs(create_pairs(relays, cluster.list_nodes("controller")))
    return relays


def wait_for_admission(cluster):
    """Return once the cluster admits streams and their relays are stable."""
    wait_until(
        lambda: (
            cluster.run_command("publish", "--creator", 999_999, "--synthetic", "--frames", 3).returncode == 0
        ),
        40,
        "admission of a stream",
    )
    time.sleep(2)


def accept_refusal(result):
    """Return False (no fault) for a refusal. A crash, or a refusal with --control, fails the case."""
    exit_code, _, output = result
    require_condition(exit_code > 0 and output and not IS_CONTROL, f"a command returned {result}")
    return False


def count_locate_refusals(cluster):
    controllers = cluster.list_nodes("controller")
    metrics = [item for name in controllers for item in cluster.get_metrics(name).items()]
    return sum(count for key, count in metrics if '"locate"' in key and '"unknown_stream"' in key)
