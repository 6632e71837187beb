"""A controller with an empty roster makes the others give up lost relays, and a direct `force-black` is lost.

The relays and controller-2 are stopped for maintenance, and only the relays start again. Later the other
controllers fail, force-black succeeds on the relays, and the relays lose their disks. All controllers start.
The new relays must wait for `admin forget-relays`, or the creator must be black.
--control: controller-2 stops after the relays have started again, so its roster lists them.
"""

import json
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import (
    erase_state, kill_nodes, start_nodes, start_nodes_without_waiting, wait_for_admission,
    wait_for_lease_groups,
)
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [Variant(seconds=80)]


def main():
    with LocalCluster(3, 3, settings="registry.max_outage_ms = 15000") as cluster:
        relays, controllers = cluster.list_nodes("relay"), cluster.list_nodes("controller")
        cluster.config_path.write_text(
            f"relay_addresses = {json.dumps(list(map(cluster.get_address, relays)))}\n"
            + cluster.config_path.read_text()
        )
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        cluster.terminate_nodes(relays)
        time.sleep(2)
        if IS_CONTROL:
            start_nodes(cluster, relays)
            time.sleep(2)
        cluster.terminate_nodes(["controller-2"])
        if not IS_CONTROL:
            start_nodes(cluster, relays)
        time.sleep(8)
        kill_nodes(cluster, controllers)
        result = cluster.time_command("admin", "force-black", 1)
        print("force-black:", result)
        require_condition(result[0] == 0, "force-black failed")
        kill_nodes(cluster, relays)
        erase_state(cluster, relays)
        start_nodes(cluster, controllers)
        start_nodes_without_waiting(cluster, relays)
        try:
            wait_until(lambda: all(map(cluster.is_ready, relays)), 40, "readiness of the new relays")
        except TimeoutError:
            status = cluster.run_command("status").stdout
            require_condition("admin forget-relays" in status, f"status does not explain the wait: {status}")
            print("the new relays wait for an administrator")
            return False
        wait_for_admission(cluster)
        outcomes = sample_stream(cluster, 1, 4)[1]
        print("frames:", dict(outcomes), "status:", cluster.run_command("status").stdout.splitlines()[:2])
        return outcomes["face"] + outcomes["blurred"] > 0


if __name__ == "__main__":
    run_main(main)
