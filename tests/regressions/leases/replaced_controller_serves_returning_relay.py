"""A deletion is acknowledged while a relay that has returned to a replaced controller shows the face.

controller-0 is behind a TCP load balancer. Its process is cut off, and a replacement starts on another host
with an empty state directory; every relay connects to it, so it confirms writes. Then controller-1, one relay
and one worker are cut off too, and the load balancer on their side selects the old process, which still runs.
--control: the old process is killed before its replacement starts.
"""

import collections
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import get_registry_status, register_face
from harness.operations import sum_metric, wait_for_lease_groups
from harness.outcome import require_condition, require_success
from harness.processes import run_tool
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=40)]
VIRTUAL_HOST = "10.212.0.1"


def route_virtual_host(cluster, default_name, old_side_nodes=()):
    """Translate VIRTUAL_HOST to the host of `default_name`, and for `old_side_nodes` to the old process."""
    rules = [
        f"ip saddr {cluster.hosts[name]} ip daddr {VIRTUAL_HOST} dnat to {cluster.hosts['controller-0']}; "
        for name in old_side_nodes
    ]
    rules.append(f"ip daddr {VIRTUAL_HOST} dnat to {cluster.hosts[default_name]}; ")
    chains = "".join(
        f"chain {hook} {{ type nat hook {hook} priority -100; {''.join(rules)}}}\n"
        for hook in ("prerouting", "output")
    )
    text = f"table ip balancer {{}}\ndelete table ip balancer\ntable ip balancer {{\n{chains}}}\n"
    run_tool("nft", "-f", "-", input_text=text)


def add_load_balancer(cluster):
    host = cluster.hosts["controller-0"]
    run_tool("ip", "address", "add", f"{VIRTUAL_HOST}/32", "dev", "lo")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(f'"{host}:', f'"{VIRTUAL_HOST}:'))
    cluster.commands["controller-0"] += ["--bind", host]
    route_virtual_host(cluster, "controller-0")


def cut_off_nodes(cluster, names, action="drop"):
    other_names = [name for name in cluster.commands if name not in names]
    cluster.set_blocked_pairs(create_pairs(names, other_names), action)


def main():
    with LocalCluster(3, 3, is_routed=True, prepare_directory=add_load_balancer) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        primary = cluster.find_relays(1)[0]
        replacement = cluster.define_node("controller", 3)
        cluster.commands[replacement] = [*cluster.commands["controller-0"][:-1], cluster.hosts[replacement]]
        cluster.http_ports[replacement] = cluster.http_ports["controller-0"]
        cut_off_nodes(cluster, ["controller-0"])
        if IS_CONTROL:
            cluster.kill_node("controller-0")
        route_virtual_host(cluster, replacement)
        cluster.start_node(replacement)

        def is_replacement_confirming():
            status = get_registry_status(cluster, replacement)
            return status.get("leased_relay_count") == 3 and not status["waits"]

        wait_until(is_replacement_confirming, 40, "the end of the replacement's waits")
        old_side_nodes = ["controller-0", "controller-1", primary, "worker-0"]
        route_virtual_host(cluster, replacement, old_side_nodes)
        cut_off_nodes(cluster, old_side_nodes, "reject with tcp reset")
        time.sleep(6)
        print(f"{primary}: face_quorum_lease is {sum_metric(cluster, primary, 'face_quorum_lease')}")
        visible_count = 0
        for command in (("face", "delete", "--creator", 1), ("admin", "force-black", 1)):
            result = require_success(cluster.time_command(*command, "--timeout", 30))
            first_sequence = len(publisher.publish_times)
            time.sleep(3)
            outcomes = collections.Counter(
                outcome for _, sequence, outcome in list(subscriber.outputs) if sequence >= first_sequence
            )
            print(f"{command}: {result}; frames published afterwards: {dict(outcomes)}")
            require_condition(outcomes, "the subscriber received no later frame")
            visible_count += outcomes["face"]
        return visible_count > 0


if __name__ == "__main__":
    run_main(main)
