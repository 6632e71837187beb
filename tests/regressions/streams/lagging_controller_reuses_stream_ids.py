"""A controller that was down during a term reuses that term's stream IDs after a rollback of the store.

Every change record is intact. After the rollback, the controller that missed the term starts first.
--control: that controller runs during the term.
"""

import json
import shutil
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import erase_state, start_nodes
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
        start_nodes(cluster, [name for name in names if IS_CONTROL or name != "controller-0"])
        time.sleep(3)
        first_id = publish_stream(7)
        cluster.terminate_nodes(names)
        late_controllers = ["controller-1", "controller-2"]
        names = [name for name in names if name not in late_controllers]
        erase_state(cluster, stores)
        for name in stores:
            (cluster.directory / f"snapshot-{name}").rename(cluster.get_state_path(name))
        for name in names:
            cluster.start_node(name)
        time.sleep(get_option("delay", 6.0))
        for name in late_controllers:
            cluster.start_node(name)

        def has_alarm():
            return cluster.get_metrics("controller-0").get("registry_alarm") == 1

        wait_until(
            lambda: has_alarm() or all(map(cluster.is_ready, names)), 60, "readiness or the registry alarm"
        )
        time.sleep(3)
        if has_alarm():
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
