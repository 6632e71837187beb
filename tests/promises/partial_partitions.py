"""Partitions that leave an intact relay, enough workers and a majority of controllers."""
import time

from partitions import CLIENT, link_both_ways, list_nodes, record_partition, separate_nodes
from record_format import PARTIAL_PARTITIONS


def draw_partial_partition(run, generator, fault):
    """Return the nodes that the record names, and the links to cut."""
    cluster = run.cluster
    relays = generator.sample(cluster.relays, len(cluster.relays))
    some_relays = relays[:generator.choice([1, len(relays) - 1])]
    domains = [[worker for worker in cluster.workers if worker.domain == domain]
               for domain in sorted({worker.domain for worker in cluster.workers})]
    domain = generator.choice(domains)
    if fault == "cut_workers":
        return some_relays, link_both_ways(some_relays, cluster.workers)
    if fault == "cut_other_domains":
        workers = [worker for worker in cluster.workers if worker not in domain]
        return relays[:1], link_both_ways(relays[:1], workers)
    if fault == "cut_leader":
        return relays[:1], link_both_ways(relays[:1], [run.leader])
    if fault == "cut_clients":
        return some_relays[:2], link_both_ways(some_relays[:2], [CLIENT])
    side = [run.leader, relays[0], *min(domains, key=len)]
    return side, separate_nodes(side, list_nodes(cluster)) + link_both_ways([run.leader], cluster.stores)


def inject_partial_partition(run, generator, fault, duration):
    with run.fault_locks["network"]:
        with record_partition(run, fault, *draw_partial_partition(run, generator, fault)):
            time.sleep(duration)


def run_partial_partitions(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(30, 120) * run.time_scale):
        fault = generator.choice(PARTIAL_PARTITIONS)
        inject_partial_partition(run, generator, fault, generator.uniform(3, 15))
