"""A `force-black` that exited with 0 without controllers is lost if its relays are replaced.

Options: [--outage=store|controller] [--max_outage_ms=15000] The store (or every controller) is down, and
force-black succeeds on the relays. The relays are killed and replaced by relays with empty state directories,
and the failed nodes return. The creator must be black on the new relays. If those wait for an administrator,
the documented steps must start them.
--outage=partition: no node is down, but a partition resets every connection between a relay and a controller.
--control: the outage ends 10 s before the relays are replaced, so force-black is not repeated.
"""

import json
import shutil
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.namespaces import set_packet_filter
from harness.operations import accept_refusal, kill_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=90),
    Variant("--control", seconds=55),
    Variant("--outage=partition", seconds=90),
    Variant("--outage=partition --control", seconds=55),
]


MAX_OUTAGE_MS, OUTAGE_ROLE = get_option("max_outage_ms", 15000), get_option("outage", "controller")
IS_PARTITION = OUTAGE_ROLE == "partition"


def wait_for_new_relay(cluster, relays):
    try:
        return wait_until(lambda: any(map(cluster.is_ready, relays)), MAX_OUTAGE_MS / 1000 + 40, "a relay")
    except TimeoutError:
        return False


def start_partition(cluster):
    """Separate the relays and this process, which is the administrator, from the controllers."""
    controllers, action = cluster.list_nodes("controller"), "reject with tcp reset"
    cluster.set_blocked_pairs(create_pairs(cluster.list_nodes("relay"), controllers), action)
    set_packet_filter(
        "administrator", "output", [f"ip daddr {cluster.hosts[name]} {action}" for name in controllers]
    )


def end_partition(cluster):
    cluster.set_blocked_pairs([])
    set_packet_filter("administrator", "output", [])


def main():
    settings = f"registry.max_outage_ms = {MAX_OUTAGE_MS}"
    with LocalCluster(3, 3, settings=settings, is_routed=IS_PARTITION) as cluster:
        relays = cluster.list_nodes("relay")
        failed_nodes = [] if IS_PARTITION else cluster.list_nodes(OUTAGE_ROLE)
        cluster.config_path.write_text(
            f"relay_addresses = {json.dumps(list(map(cluster.get_address, relays)))}\n"
            + cluster.config_path.read_text()
        )
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        kill_nodes(cluster, failed_nodes)
        if IS_PARTITION:
            start_partition(cluster)
        result = cluster.time_command("admin", "force-black", 1)
        print("force-black:", result)
        if result[0] != 0:
            return accept_refusal(result)
        if not IS_CONTROL:
            kill_nodes(cluster, relays)
        if IS_PARTITION:
            end_partition(cluster)
        for name in failed_nodes:
            cluster.start_node(name)
        wait_until(lambda: all(map(cluster.is_ready, failed_nodes)), 60, "readiness of the restarted nodes")
        if IS_CONTROL:
            time.sleep(10)
            kill_nodes(cluster, relays)
        start_time = get_time()
        for name in relays:
            shutil.rmtree(cluster.get_state_path(name))
            cluster.start_node(name)
        if not IS_CONTROL and not wait_for_new_relay(cluster, relays):
            status = cluster.run_command("status").stdout
            require_condition("admin forget-relays" in status, f"status does not explain the wait: {status}")
            print("the new relays wait for an administrator")
            cluster.run_command("admin", "force-black", 1).check_returncode()
            cluster.run_command("admin", "forget-relays").check_returncode()
        if IS_CONTROL:
            cluster.run_command("admin", "forget-relays").check_returncode()
        cluster.wait_until_ready(MAX_OUTAGE_MS / 1000 + 40)
        print(f"new relays ready after {get_time() - start_time:.0f} s")
        require_condition(sample_stream(cluster, 2)[1]["blurred"], "another creator has no verified frame")
        outcomes = sample_stream(cluster, 1, 4)[1]
        print(
            "frames:", dict(outcomes), "overrides:",
            cluster.run_command("admin", "overrides", "--json").stdout.split(), "status:",
            cluster.run_command("status").stdout.splitlines()[:2],
        )
    return outcomes["face"] + outcomes["blurred"] > 0


if __name__ == "__main__":
    run_main(main)
