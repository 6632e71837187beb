"""While a cluster grows from one controller to three, a deletion and a force-black are acknowledged without
any relay.

Two [[controllers]] are added to the file and started, and controller-0 gets SIGTERM as the first step of the
rolling restart. The script fails if frames that were published after either acknowledgment show the face.
"""

import collections
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.faces import register_face
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=50)]


ADDED_CONTROLLERS = ["controller-1", "controller-2"]


def main():
    cluster = LocalCluster(3, 3)
    full_text = cluster.config_path.read_text()
    added_commands = {name: cluster.commands.pop(name) for name in ADDED_CONTROLLERS}
    cluster.config_path.write_text("[[controllers]]".join(full_text.split("[[controllers]]")[:2]))
    with cluster:
        clients = {}
        for creator in (1, 2):
            register_face(cluster, creator)
            clients[creator] = (
                RecordedPublisher(cluster, creator).wait_until_open(),
                RecordedSubscriber(cluster, creator).wait_until_open(),
            )
        wait_for_lease_groups(cluster)
        require_condition(
            all(s.count_outcomes()["face"] for _, s in clients.values()), "a face was never visible"
        )
        cluster.config_path.write_text(full_text)
        cluster.commands.update(added_commands)
        for name in ADDED_CONTROLLERS:
            cluster.start_node(name)
        time.sleep(6)
        print("ready:", {name: cluster.is_ready(name) for name in ADDED_CONTROLLERS})
        print("status:", cluster.run_command("status").stdout.splitlines()[:1])
        cluster.terminate_nodes(["controller-0"])
        visible_count = 0
        for creator, command in ((1, ("face", "delete", "--creator", 1)), (2, ("admin", "force-black", 2))):
            publisher, subscriber = clients[creator]
            result = cluster.time_command(*command, "--timeout", 10)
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
