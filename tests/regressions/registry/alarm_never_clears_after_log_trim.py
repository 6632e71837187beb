"""A controller's registry alarm never clears if the log was trimmed before it saw the repaired store.

The store members start with empty directories, which raises the alarm, and then get their current disks back,
as the runbook says. controller-2 is paused during that repair and for 65 s after one further write.
--control: it resumes at once after that write.
"""

import signal
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, start_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=100)]


def main():
    with LocalCluster(2, 2) as cluster:
        stores = cluster.list_nodes("store")

        def has_alarm(index):
            return cluster.get_metrics(f"controller-{index}").get("registry_alarm") != 0

        register_face(cluster, 1)
        cluster.terminate_nodes(stores)
        for name in stores:
            cluster.get_state_path(name).rename(cluster.directory / f"disk-{name}")
        start_nodes(cluster, stores)
        wait_until(lambda: all(map(has_alarm, range(3))), 30, "the registry alarm")
        cluster.terminate_nodes(stores)
        cluster.signal_node("controller-2", signal.SIGSTOP)
        erase_state(cluster, stores)
        for name in stores:
            (cluster.directory / f"disk-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores)
        wait_until(
            lambda: not has_alarm(0) and not has_alarm(1), 30, "the end of the alarm on two controllers"
        )
        register_face(cluster, 2)
        time.sleep(0 if IS_CONTROL else 65)
        cluster.signal_node("controller-2", signal.SIGCONT)
        time.sleep(15)
        is_alarm_set = has_alarm(2)
        print(
            "controller-2 after 15 s:",
            cluster.request_http("controller-2", "GET", "/v1/status")[1]["registry"],
        )
        print("controller-0:", cluster.request_http("controller-0", "GET", "/v1/status")[1]["registry"])
        print(cluster.run_command("status").stdout[:400])
        cluster.terminate_nodes(["controller-2"])
        start_nodes(cluster, ["controller-2"])
        print("alarm after a restart of controller-2:", has_alarm(2))
    return is_alarm_set


if __name__ == "__main__":
    run_main(main)
