"""Adds, removes and replaces relays and workers. A replacement has its predecessor's address."""
import signal
import time

import partitions
from faults import READINESS_TIMEOUT_SECONDS, record_fault
from partitions import get_port
from record_format import LEASE_SECONDS, get_time
from registry_workload import REQUEST_ERRORS

from cluster import wait_until  # record_format extends sys.path.

# Three relays are the smallest lease group that outlasts the loss of a member.
NODE_COUNT_RANGES = {"relay": (3, 6), "worker": (10, 14)}
FAULT_TYPES = {"relay": ["add", "add", "drain_remove", "kill_remove", "drain_replace", "kill_replace",
                         "address_takeover"],
               "worker": ["add", "add", "drain_remove", "kill_remove"]}
MAX_GAP_SECONDS = {"relay": 50, "worker": 70}
MAX_FENCE_WAIT_SECONDS = 90


def start_node(run, role, name, *arguments):
    run.write_event("node_added", role=role, node=name)
    node = run.hosts.start_node(role, name, *arguments)
    run.start_monitors(node)
    return node


def wait_until_ready(run, node):
    node.wait_until_ready(READINESS_TIMEOUT_SECONDS)
    run.write_event("node_ready", node=node.name)


def add_nodes(run, role, node_count):
    """It is no fault of `role`, so no check exempts it."""
    names = [run.hosts.create_name(role) for _ in range(node_count)]
    run.write_event("fault_start", role="scaling", schedule=role, fault=f"add_{role}", nodes=names,
                    exited_nodes=[])
    for node in [start_node(run, role, name) for name in names]:
        wait_until_ready(run, node)
    run.write_event("fault_end", role="scaling", schedule=role)


def stop_nodes(run, nodes, is_graceful):
    for node in nodes:
        run.hosts.remove_node(node)
        node.send_signal(signal.SIGTERM if is_graceful else signal.SIGKILL)
    run.write_event("fault_applied", role=nodes[0].role)
    for node in nodes:
        if is_graceful:
            run.write_event("drain", node=node.name, code=node.wait_for_exit(90))
        node.kill()
        run.write_event("node_removed", node=node.name)


def count_ready_controllers(cluster):
    def is_ready(controller):
        try:
            return controller.send_request("GET", "/readyz", timeout=1).status == 200
        except REQUEST_ERRORS:
            return False
    return sum(map(is_ready, cluster.controllers))


def remove_nodes(run, nodes, fault):
    """Like a restart, the fault lasts until controllers serve, because only they assign new standbys."""
    with record_fault(run, nodes, fault):
        stop_nodes(run, nodes, fault == "drain_remove")
        time.sleep(1)
        wait_until(lambda: count_ready_controllers(run.cluster) > 1, READINESS_TIMEOUT_SECONDS,
                   "two ready controllers")
        run.write_event("fault_undo", role=nodes[0].role)


def replace_relay(run, generator, relay, fault):
    """The new relay has an empty disk, and in half of the cases its predecessor's name."""
    name = run.hosts.create_name("relay") if generator.random() < 0.5 else relay.name
    with record_fault(run, [relay], fault):
        stop_nodes(run, [relay], fault == "drain_replace")
        time.sleep(generator.choice([0, 1, 5]))
        run.write_event("fault_undo", role="relay")
        new_relay = start_node(run, "relay", name, get_port(relay.address), relay.advertised_address)
        wait_until_ready(run, new_relay)


def take_over_address(run, generator):
    """The name and address of a relay that runs behind a partition move to a new relay, as a virtual IP does.

    The relays behind the partition still reach the old one. It is killed after the partition.
    """
    cluster = run.cluster
    side = generator.sample(cluster.relays, generator.choice([1, len(cluster.relays) - 1]))
    old_relay = side[0]
    links = partitions.separate_nodes(side, [*cluster.controllers, *cluster.relays, partitions.ADMINISTRATOR])
    with partitions.record_partition(run, "address_takeover", side, links):
        time.sleep(generator.uniform(1, 8))
        run.hosts.remove_node(old_relay)
        new_relay = start_node(run, "relay", old_relay.name, None, old_relay.advertised_address)
        port_pairs = [(get_port(old_relay.advertised_address) + index, get_port(new_relay.address) + index)
                      for index in range(run.hosts.wire_port_counts["relay"])]
        partitions.drop_packets(partitions.link_both_ways(side, [new_relay]))
        partitions.redirect_ports(port_pairs, exempt_nodes=side)
        time.sleep(generator.uniform(5, 15))
    partitions.redirect_ports(port_pairs)
    with record_fault(run, [old_relay], "kill_predecessor"):
        time.sleep(generator.choice([0, 2]))
        old_relay.kill()
        run.write_event("fault_applied", role="relay")
        run.write_event("fault_undo", role="relay")
        wait_until_ready(run, new_relay)


def inject_fault(run, generator, role, fault):
    nodes = run.cluster.list_nodes(role)
    min_count, max_count = NODE_COUNT_RANGES[role]
    if fault == "address_takeover":
        take_over_address(run, generator)
    elif fault.endswith("_replace"):
        replace_relay(run, generator, generator.choice(nodes), fault)
    elif len(nodes) == min_count or (fault == "add" and len(nodes) < max_count):
        add_nodes(run, role, min(generator.choice([1, 2]), max_count - len(nodes)))
    else:
        # The crash of a third member of the lease group would block writes for `max_outage_ms`.
        node_count = generator.choice([1, 2] if fault == "kill_remove" else [1, 2, 3])
        remove_nodes(run, generator.sample(nodes, min(node_count, len(nodes) - min_count)),
                     "drain_remove" if fault == "add" else fault)


def wait_for_fences(run):
    """A second lost member of an unfenced lease group would block writes for `max_outage_ms`."""
    def has_one_group(controller):
        try:
            return controller.is_ready() and controller.get_metric("registry_groups") == 1
        except REQUEST_ERRORS:
            return False

    deadline = get_time() + MAX_FENCE_WAIT_SECONDS
    while not run.are_faults_finished.wait(LEASE_SECONDS) and get_time() < deadline:
        if all(map(has_one_group, run.cluster.controllers)):
            return


def run_scaling(run, generator, role):
    """A reused address waits for the end of a partition, whose rules select the predecessor by its ports."""
    while not run.are_faults_finished.wait(generator.uniform(10, MAX_GAP_SECONDS[role]) * run.time_scale):
        fault = generator.choice(FAULT_TYPES[role])
        reuses_address = fault == "address_takeover" or fault.endswith("_replace")
        with run.fault_locks["network" if reuses_address else role], run.fault_locks[role]:
            if not run.are_faults_finished.is_set():
                inject_fault(run, generator, role, fault)
        if role == "relay":
            wait_for_fences(run)
