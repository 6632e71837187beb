"""The replacement of a cut-off controller acknowledges a deletion and a force-black while the face stays
visible.

Two controllers, one relay and one worker are cut off from the other nodes; clients still reach that relay.
controller-0 is then started on another host. The script fails if frames that were published after either
acknowledgment show the face.
--same-address: the replacement's own configuration keeps the address, as behind a moved host name.
--control: the cut-off controller-0 is killed before its replacement starts with --replaces.
"""

import collections
import sys
import time

from harness.case import run_main
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=75), Variant("--same-address", seconds=75)]


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        replacement = cluster.define_node("controller", 3)
        cluster.commands[replacement] = cluster.commands["controller-0"]
        replacement_host = cluster.hosts[replacement]
        cut_nodes = ["controller-0", "controller-1", cluster.find_relays(1)[0], "worker-0"]
        cluster.set_blocked_pairs(
            create_pairs(cut_nodes, [name for name in cluster.commands if name not in cut_nodes])
        )
        time.sleep(5)
        require_condition(subscriber.count_outcomes()["face"], "the face was never visible")
        if IS_CONTROL:
            cluster.kill_node("controller-0")
            flags = ["--replaces", cluster.get_address("controller-0")]
            cluster.commands[replacement] = cluster.commands[replacement] + flags
        # The reachable nodes restart with the replacement's address.
        text = cluster.config_path.read_text()
        if "--same-address" in sys.argv:
            unchanged_path = cluster.directory / "unchanged.toml"
            unchanged_path.write_text(text)
            cluster.commands[replacement] = [*cluster.commands[replacement], "--bind", replacement_host]
            cluster.commands[replacement][3] = str(unchanged_path)
        for ports in (cluster.ports, cluster.http_ports):
            ports[replacement] = ports["controller-0"]
            text = text.replace(
                f"{cluster.hosts['controller-0']}:{ports['controller-0']}",
                f"{replacement_host}:{ports[replacement]}",
            )
        cluster.config_path.write_text(text)
        cluster.start_node(replacement)
        for name in ["controller-2"] + [
            name for name in cluster.list_nodes("relay") if name not in cut_nodes
        ]:
            cluster.terminate_nodes([name])
            cluster.start_node(name)
        visible_count = 0
        for command in (("face", "delete", "--creator", 1), ("admin", "force-black", 1)):
            result = cluster.time_command(*command, "--timeout", 20)
            first_sequence = len(publisher.publish_times)
            time.sleep(5)
            outcomes = collections.Counter(
                o for _, sequence, o in list(subscriber.outputs) if sequence >= first_sequence
            )
            print(f"{command}: {result}; frames published afterwards: {dict(outcomes)}")
            visible_count += outcomes["face"] if result[0] == 0 else 0
        return visible_count > 0


if __name__ == "__main__":
    run_main(main)
