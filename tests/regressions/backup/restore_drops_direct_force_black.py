"""`restore` drops a successful force-black that was set while the store was lost, and a relay joins without
it.

The store loses its disks, so `admin force-black` goes to the relays, and exits with 0. The relays report it
to the running controllers, which list it in `admin overrides`; administration.md calls it durable from
then on. `restore` overwrites the controllers' stored direct overrides and rosters. A relay with an empty disk
then joins at once and shows the creator, although the holders have not been down for max_outage_ms.

--control: the store's disks are put back instead of a restore.
"""

import json
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import erase_state, list_forced_creators, run_checked, start_nodes
from harness.outcome import require_condition
from harness.recovery import copy_change_records, prepare_restore
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


def main():
    with LocalCluster(3, 3) as cluster:
        backup_path, stores = cluster.directory / "faces.backup", cluster.list_nodes("store")
        register_face(cluster, 7)
        run_checked(cluster, "backup", "--output", backup_path)
        time.sleep(6)
        for name in stores:
            cluster.kill_node(name)
        time.sleep(0.3)
        for name in stores:
            cluster.get_state_path(name).rename(cluster.directory / f"disk-{name}")
        start_nodes(cluster, stores)
        wait_until(
            lambda: cluster.get_metrics("controller-0").get("registry_alarm") == 1, 30, "the registry alarm"
        )
        print(run_checked(cluster, "admin", "force-black", 7, "--relay", cluster.get_address("relay-1")))
        wait_until(
            lambda: json.loads(cluster.run_command("admin", "overrides", "--json").stdout)
            == [{"kind": "force-black", "target": "7"}],
            10,
            "the override on the controllers",
        )
        time.sleep(2)

        if IS_CONTROL:
            cluster.terminate_nodes(stores)
            erase_state(cluster, stores)
            for name in stores:
                (cluster.directory / f"disk-{name}").rename(cluster.get_state_path(name))
            start_nodes(cluster, stores)
            time.sleep(4)
            for role in ("relay", "controller"):
                cluster.terminate_nodes(cluster.list_nodes(role))
        else:
            prepare_restore(cluster)
            print(
                "restore:",
                run_checked(cluster, "restore", "--input", backup_path, *copy_change_records(cluster)),
            )
        erase_state(cluster, ["relay-0"])
        start_nodes(cluster, cluster.list_nodes("controller"))
        cluster.start_node("relay-0")
        try:
            wait_until(lambda: cluster.is_ready("relay-0"), 20, "readiness of relay-0")
        except TimeoutError:
            require_condition(cluster.is_running("relay-0"), "relay-0 exited")
            print("relay-0 waits for the holders of the override")
            return False
        require_condition(
            "face_hidden" in publish_frames(cluster, 9, create_identity(9, 1)),
            "another creator has no verified frame",
        )
        counts = publish_frames(cluster, 7, create_identity(7, 1), frame_count=60)
        print(
            f"forced creators (expected [7]): {list_forced_creators(cluster)}\nframes of creator 7: {counts}"
        )
    return any(outcome.startswith("face_") for outcome in counts)


if __name__ == "__main__":
    run_main(main)
