"""A store that is rolled back past an election, but past no face write, raises no alarm and reuses stream
IDs.

Every controller's change record has the higher term, but only its revision is compared with the store. `audit
--stream` then merges two creators' streams into one answer.

--control: the store keeps its current disks.
"""

import json
import shutil
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, start_nodes
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


def main():
    with LocalCluster(2, 2) as cluster:
        stores = cluster.list_nodes("store")
        names = cluster.list_nodes("relay") + cluster.list_nodes("controller") + stores

        def publish_stream(creator):
            result = cluster.run_command("publish", "--creator", creator, "--synthetic", "--frames", 10)
            result.check_returncode()
            return result.stderr.split("publishing stream ")[1].split()[0]

        register_face(cluster, 7)
        cluster.terminate_nodes(names)
        for name in stores:
            shutil.copytree(cluster.get_state_path(name), cluster.directory / f"snapshot-{name}")
        start_nodes(cluster, names)
        time.sleep(3)
        first_id = publish_stream(7)
        cluster.terminate_nodes(names)
        if not IS_CONTROL:
            erase_state(cluster, stores)
            for name in stores:
                (cluster.directory / f"snapshot-{name}").rename(cluster.get_state_path(name))
        for name in names:
            cluster.start_node(name)

        def has_alarm():
            return cluster.get_metrics("controller-0").get("registry_alarm") == 1

        wait_until(
            lambda: has_alarm() or all(map(cluster.is_ready, names)), 60, "readiness or the registry alarm"
        )
        time.sleep(3)
        if has_alarm():
            require_condition(not IS_CONTROL, "the alarm is set without a rollback")
            return False
        second_id = publish_stream(8)
        time.sleep(3)
        options = [
            option
            for name in cluster.list_nodes("relay")
            for option in ("--directory", cluster.get_state_path(name))
        ]
        entries = map(
            json.loads, cluster.run_command("audit", "--stream", first_id, *options).stdout.splitlines()
        )
        print(
            f"stream IDs: {first_id} and {second_id}; creators in the audit of the first:",
            sorted({entry["creator_id"] for entry in entries}),
        )
    return int(second_id) <= int(first_id)


if __name__ == "__main__":
    run_main(main)
