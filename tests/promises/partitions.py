"""Partitions in which the kernel drops packets, also in one direction or between only some nodes.

The run has a network namespace of its own, so the rules affect nothing else. Each node and the `admin`
commands run with their own group ID, by which a connection is marked with its initiator.
"""
import contextlib
import ctypes
import itertools
import os
import subprocess
import time
from types import SimpleNamespace

from record_format import ADMINISTRATOR_NAME, CLIENT_NAME

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 50000
ADMINISTRATOR_GROUP_ID = FIRST_GROUP_ID - 1
ADMINISTRATOR = SimpleNamespace(name=ADMINISTRATOR_NAME, role="administrator")
CLIENT = SimpleNamespace(name=CLIENT_NAME, role="client")
UNUSED_CREATOR = 2000
FAULT_TYPES = ["cut_controllers", "split", "one_way_links", "cut_administrator",
               *["cut_some_relays", "isolate_relays", "minority_side"] * 2]


def run_nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def enter_network_namespace():
    """It applies to the calling thread and to later threads and children. It needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_group_id(node):
    """It is also the mark of the node's connections. Those of clients have none."""
    if node is CLIENT:
        return 0
    if node is ADMINISTRATOR:
        return ADMINISTRATOR_GROUP_ID
    return FIRST_GROUP_ID + node.cluster.nodes.index(node)


def list_nodes(cluster):
    return cluster.controllers + cluster.relays + cluster.workers


def mark_connections(group_id):
    run_nft(f"add rule ip faults marks ct direction original meta skgid {group_id} ct mark set {group_id}\n")


def create_chains():
    run_nft("add table ip faults\nadd chain ip faults drops { type filter hook input priority 0; }\n"
            "add chain ip faults marks { type filter hook output priority 0; }\n"
            "add chain ip faults redirects { type nat hook output priority -100; }\n")
    mark_connections(ADMINISTRATOR_GROUP_ID)


def assign_group_id(cluster, arguments, group_id):
    """It applies to every later command with these `arguments`."""
    cluster.group_ids[tuple(arguments)] = group_id
    mark_connections(group_id)


def restart_with_group_ids(cluster):
    """Prepares the nodes of `up` for drop_packets(), for a reproduction that needs no `hosts.Hosts`."""
    create_chains()
    for node in list_nodes(cluster):
        node.kill()
    for node in list_nodes(cluster):
        assign_group_id(cluster, node.arguments, get_group_id(node))
        node.start()
    for node in list_nodes(cluster):
        node.wait_until_ready()
    wait_for_writes(cluster)


def wait_for_writes(cluster):
    """Restarted controllers acknowledge no write until their earlier leases have ended."""
    cluster.run_command("face", "delete", "--creator", UNUSED_CREATOR)


def get_port(address):
    return int(address.rpartition(":")[2])


def format_ports(client, server):
    """A node's ports are consecutive. Its HTTP port is the last, and stays open for the recorder."""
    return f"{get_port(server.address)}-{get_port(server.http_address) - (client is CLIENT)}"


def drop_packets(links):
    """`links` has (sender, receiver) pairs. Either one may have opened a connection."""
    run_nft("".join(
        f"add rule ip faults drops ct mark {get_group_id(client)} "
        f"tcp {field} {format_ports(client, server)} drop\n"
        for sender, receiver in links
        for client, field, server in ((sender, "dport", receiver), (receiver, "sport", sender))
        if server is not ADMINISTRATOR and server is not CLIENT))


def drop_client_requests(nodes):
    """Publishers and subscribers, whose connections have no mark, cannot reach `nodes`."""
    run_nft("".join(f"add rule ip faults drops ct mark 0 tcp dport {node.address.rpartition(':')[2]} drop\n"
                    for node in nodes))


def restore_links():
    run_nft("flush chain ip faults drops\n")


def redirect_ports(port_pairs, exempt_nodes=()):
    """New connections to the first port of a pair reach the second, unless `exempt_nodes` open them."""
    condition = "".join(f"meta skgid != {get_group_id(node)} " for node in exempt_nodes)
    run_nft("".join(f"insert rule ip faults redirects {condition}tcp dport {port} "
                    f"dnat to 127.0.0.1:{target}\n" for port, target in port_pairs))


def link_both_ways(nodes, other_nodes):
    return [*itertools.product(nodes, other_nodes), *itertools.product(other_nodes, nodes)]


def separate_nodes(side, nodes):
    return link_both_ways(side, [node for node in nodes if node not in side])


def draw_partition(cluster, generator, fault):
    """Return the nodes that the record names, the links to cut and the duration."""
    all_relays, controllers = cluster.relays, cluster.controllers
    nodes = [*list_nodes(cluster), ADMINISTRATOR]
    relays = generator.sample(all_relays, generator.choice([1, 1, 2, *[len(all_relays) - 1] * 2]))
    if fault in ("cut_controllers", "cut_some_relays"):
        relays = all_relays if fault == "cut_controllers" else relays
        return relays, link_both_ways(relays, controllers), generator.uniform(3, 25)
    if fault == "isolate_relays":
        side = relays + [ADMINISTRATOR] * (generator.random() < 1 / 3)
        links = separate_nodes(side, [*controllers, *all_relays, ADMINISTRATOR])
        return relays, links, generator.uniform(3, 25)
    if fault == "minority_side":
        side = [ADMINISTRATOR, generator.choice(controllers), *relays]
        return side, separate_nodes(side, cluster.stores + controllers + all_relays), generator.uniform(3, 25)
    if fault == "cut_administrator":
        others = generator.sample(controllers, generator.choice([2, 3])) + generator.choice([[], relays])
        return [ADMINISTRATOR], link_both_ways([ADMINISTRATOR], others), generator.uniform(3, 15)
    if fault == "split":
        side = generator.sample(nodes, len(nodes) // 2)
        return side, separate_nodes(side, nodes), generator.uniform(1, 10)
    links = generator.sample(list(itertools.permutations(nodes, 2)), 2 * len(nodes))
    return [sender for sender, _ in links], links, generator.uniform(1, 10)


@contextlib.contextmanager
def record_partition(run, fault, nodes, links):
    """The caller holds the lock of the role `network`."""
    run.write_event("fault_start", role="network", fault=fault, nodes=sorted({node.name for node in nodes}),
                    links=[(sender.name, receiver.name) for sender, receiver in links], exited_nodes=[])
    drop_packets(links)
    run.write_event("fault_applied", role="network")
    try:
        yield
    finally:
        run.write_event("fault_undo", role="network")
        restore_links()
        run.write_event("fault_end", role="network")


def run_partitions(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(20, 70) * run.time_scale):
        fault = generator.choice(FAULT_TYPES)
        with run.fault_locks["network"]:
            nodes, links, duration = draw_partition(run.cluster, generator, fault)
            with record_partition(run, fault, nodes, links):
                time.sleep(duration)
