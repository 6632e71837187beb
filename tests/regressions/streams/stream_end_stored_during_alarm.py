"""A stream's end is confirmed from an empty store, which the recovery from RegistryAlarm then discards.

The store members start without their disks while a stream ends, and the operator puts the disks back. The
case fails if `publish` exits with 0 and restarted controllers do not have the end. --control: the members
keep their disks. --end=pending: the stream ends before the empty store starts.
"""

import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import erase_state, kill_nodes, start_nodes, sum_metric
from harness.outcome import require_condition
from harness.variant import Variant
from harness.wire import LOCATE_REQUEST, Fixed64, request_placement

VARIANTS = [Variant(seconds=25), Variant("--end=pending", seconds=25)]
IS_END_PENDING = get_option("end", "") == "pending"


def has_stored_end(cluster):
    fields = {2: cluster.create_token("subscribe", 1), 3: Fixed64(1), 6: Fixed64(1)}
    return request_placement(cluster, LOCATE_REQUEST, fields, timeout=5).frame_count is not None


def main():
    with LocalCluster(2, 2) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")

        def wait_for_alarms(expected):
            wait_until(
                lambda: all(sum_metric(cluster, name, "registry_alarm") == expected for name in controllers),
                30,
                f"registry_alarm == {expected}",
            )

        register_face(cluster, 1)
        publisher = start_publisher(cluster, 1)
        kill_nodes(cluster, stores)
        if IS_END_PENDING:
            publisher.terminate()
        for name in [] if IS_CONTROL else stores:
            cluster.get_state_path(name).rename(cluster.directory / f"disk-{name}")
        start_nodes(cluster, stores)
        wait_for_alarms(0 if IS_CONTROL else 1)
        if not IS_END_PENDING:
            publisher.terminate()
        time.sleep(4)
        kill_nodes(cluster, stores)
        for name in [] if IS_CONTROL else stores:
            erase_state(cluster, [name])
            (cluster.directory / f"disk-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores)
        wait_for_alarms(0)
        message = publisher.communicate(timeout=40)[1].decode()
        print(f"publish exited with {publisher.returncode}: {message}")
        require_condition(publisher.returncode in (0, 1), "publish failed without a verdict")
        kill_nodes(cluster, cluster.list_nodes("relay") + controllers)
        start_nodes(cluster, controllers)
        try:
            wait_until(lambda: has_stored_end(cluster), 10, "an end")
        except TimeoutError:
            return publisher.returncode == 0
        return False


if __name__ == "__main__":
    run_main(main)
