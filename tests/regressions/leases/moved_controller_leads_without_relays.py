"""The leader is moved to another address, and leads although no relay or worker knows that address yet.

The steps are those of leases.md: the controller stops, and starts with --replaces before the other nodes
restart. Clients with the new file must still be admitted. Options: [--crash] kills the leader.
--control: the new process starts only after another controller has become the leader.
"""

import sys
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import start_nodes, wait_for_admission
from harness.variant import Variant

VARIANTS = [Variant("--crash", seconds=15)]


def list_addresses(cluster, name):
    return [cluster.get_address(name), f"{cluster.hosts[name]}:{cluster.http_ports[name]}"]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        name = cluster.find_leader()
        old_addresses, text = list_addresses(cluster, name), cluster.config_path.read_text()
        if "--crash" in sys.argv:
            cluster.kill_node(name)
        else:
            cluster.terminate_nodes([name])
        cluster.define_node("controller", int(name[-1]))
        for old_address, new_address in zip(old_addresses, list_addresses(cluster, name)):
            text = text.replace(old_address, new_address)
        cluster.config_path.write_text(text)
        if "--replaces" in cluster.run_command("controller", "--help").stdout:
            cluster.commands[name] += ["--replaces", old_addresses[0]]
        if IS_CONTROL:
            wait_until(cluster.find_leader, 20, "another leader")
        start_nodes(cluster, [name])
        time.sleep(10)
        result = cluster.time_command("publish", "--creator", 1, "--synthetic", "--frames", 3)
        print(f"moved {name}, leader {cluster.find_leader()}, publish: {result}")
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
