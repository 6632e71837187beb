"""Partitions in which the kernel drops packets, also in one direction or between only some nodes.

The run has a network namespace of its own, so the rules affect nothing else. Each node runs with its own
group ID, by which a connection is marked with the node that opened it.
"""
import ctypes
import itertools
import os
import subprocess
import time

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 50000
UNUSED_CREATOR = 2000
ROLES = ("controller", "relay", "worker")
# The roles that each partition can disable, and that the checks therefore treat as faulty.
AFFECTED_ROLES = {"cut_controllers": ["controller"], "cut_some_relays": ["controller", "relay"],
                  "isolate_relays": ["controller", "relay"], "split": list(ROLES),
                  "one_way_links": list(ROLES)}


def run_nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def enter_network_namespace():
    """It applies to the calling thread and to later threads and children. It needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_group_id(node):
    return FIRST_GROUP_ID + node.cluster.nodes.index(node)


def list_nodes(cluster):
    return [node for node in cluster.nodes if node.role in ROLES]


def restart_with_group_ids(cluster):
    nodes = list_nodes(cluster)
    run_nft("add table ip faults\nadd chain ip faults drops { type filter hook input priority 0; }\n"
            "add chain ip faults marks { type filter hook output priority 0; }\n" + "".join(
                f"add rule ip faults marks ct direction original meta skgid {group} ct mark set {group}\n"
                for group in map(get_group_id, nodes)))
    for node in nodes:
        node.kill()
    for node in nodes:
        cluster.group_ids[tuple(node.arguments)] = get_group_id(node)
        node.start()
    for node in nodes:
        node.wait_until_ready()
    # Restarted controllers acknowledge no write until their earlier leases have ended.
    cluster.run_command("face", "delete", "--creator", UNUSED_CREATOR)


def format_ports(node):
    """A node's ports are consecutive, and its HTTP port is the last."""
    return "-".join(address.rpartition(":")[2] for address in (node.address, node.http_address))


def drop_packets(links):
    """`links` has (sender, receiver) pairs. Either one may have opened a connection."""
    run_nft("".join(
        f"add rule ip faults drops ct mark {get_group_id(sender)} tcp dport {format_ports(receiver)} drop\n"
        f"add rule ip faults drops ct mark {get_group_id(receiver)} tcp sport {format_ports(sender)} drop\n"
        for sender, receiver in links))


def link_both_ways(nodes, other_nodes):
    return [*itertools.product(nodes, other_nodes), *itertools.product(other_nodes, nodes)]


def draw_partition(cluster, generator, fault):
    """Return the nodes that the record names, the links to cut and the duration."""
    nodes = list_nodes(cluster)
    relay_count = len(cluster.relays) if fault == "cut_controllers" else generator.choice([1, 1, 2, 3])
    relays = generator.sample(cluster.relays, relay_count)
    if fault in ("cut_controllers", "cut_some_relays"):
        return relays, link_both_ways(relays, cluster.controllers), generator.uniform(3, 25)
    if fault == "isolate_relays":
        others = [node for node in cluster.controllers + cluster.relays if node not in relays]
        return relays, link_both_ways(relays, others), generator.uniform(3, 15)
    if fault == "split":
        side = generator.sample(nodes, len(nodes) // 2)
        links = link_both_ways(side, [node for node in nodes if node not in side])
        return side, links, generator.uniform(1, 10)
    links = generator.sample(list(itertools.permutations(nodes, 2)), 2 * len(nodes))
    return {sender for sender, _ in links}, links, generator.uniform(1, 10)


def run_partitions(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(20, 70) * run.time_scale):
        fault = generator.choice([*AFFECTED_ROLES, "cut_some_relays", "isolate_relays"])
        nodes, links, duration = draw_partition(run.cluster, generator, fault)
        run.write_event("fault_start", role="network", fault=fault, nodes=[node.name for node in nodes],
                        affected_roles=AFFECTED_ROLES[fault], exited_nodes=[])
        drop_packets(links)
        run.write_event("fault_applied", role="network")
        time.sleep(duration)
        run.write_event("fault_undo", role="network")
        run_nft("flush chain ip faults drops")
        run.write_event("fault_end", role="network")
