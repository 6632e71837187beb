"""Run a real cluster under load and random faults, and write DIRECTORY/record.jsonl for checker.py."""
import argparse
import functools
import itertools
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import backend_workload
import cell_faults
import cpu_shortage
import faults
import full_disks
import host_stalls
import hosts
import misbehaving_clients
import observers
import partial_partitions
import partitions
import picture_content
import recovery_tests
import resets
import scaling
import shared_publisher
import standby_tests
import unequal_workers
from picture_registry_workload import run_photograph_writer
from record_format import (PROBE_CREATOR, RECOVERY_SECONDS, SERVICE_TAIL_MS, SHARED_CREATORS,
                           WORKER_SLOT_COUNT, RecordWriter, get_service_ms, get_usable_fraction,
                           read_admission_utilization)
from registry_workload import read_face, run_shared_writer, run_writer
from stream_workload import run_creator, run_disrupted_creator, run_stream, run_surges
from synthetic_content import SyntheticContent

from cluster import BINARY, SOURCE_DIRECTORY, Cluster, start_child  # record_format extends sys.path.

NODE_COMMANDS = ("up", "relay", "worker", "controller", "store")
INFRASTRUCTURE_KINDS = ("partitions", "resets", "scaling", "disks", "unequal_workers", "unequal_domains",
                        "partial_partitions", "recovery")
# Pictures have too few workers to lose some, and each slot needs a core.
SYNTHETIC_KINDS = ("scaling", "unequal_workers")
TRANSFORMS = {"stand-in": "stand-in", "opaque": BINARY.parents[1] / "lib/privacy-relay/libopaque_v1.so"}


class PinnedCluster(Cluster):
    """Nodes run on `node_cores`. Clients inherit the cores of the recorder."""

    def __init__(self, directory, node_cores, **options):
        super().__init__(directory, **options)
        self.node_cores = node_cores
        self.group_ids = {}  # By a node's arguments.
        self.membership_lock = threading.Lock()
        # A new context for each request would make the recorder the largest consumer of CPU time.
        self.create_tls_context = functools.cache(self.create_tls_context)

    def list_nodes(self, *roles):
        """The current nodes of `roles`, or of every role."""
        return [node for node in self.stores + self.controllers + self.relays + self.workers
                if node.role in roles or not roles]

    def start_command(self, *arguments, **options):
        thread_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.node_cores if arguments[0] in NODE_COMMANDS else thread_cores)
        is_administrator = self.group_ids and arguments[0] == "admin"
        group_id = partitions.ADMINISTRATOR_GROUP_ID if is_administrator else self.group_ids.get(arguments)
        try:
            return super().start_command(*arguments, group=group_id, **options)
        finally:
            os.sched_setaffinity(0, thread_cores)


class Run:
    """The state that the threads of one recording share. `time_scale` scales the gaps between faults."""

    instance = None  # How a forked process finds its copy.

    def __init__(self, cluster, cluster_hosts, host_monitor, writer, options):
        self.cluster = cluster
        self.hosts = cluster_hosts
        self.host_monitor = host_monitor
        self.leader = cluster.find_leader()  # The controller monitors keep it current.
        self.write_event = writer.write_event
        self.time_scale = options.time_scale
        self.is_extended = options.is_extended
        self.cell_count = options.cell_count
        self.has_backend = options.has_backend
        self.shared_publisher_address = (shared_publisher.start_server(cluster)
                                         if options.has_shared_connections else None)
        self.has_pictures = options.verifier == "regions"
        self.content = (picture_content if self.has_pictures else
                        SyntheticContent(options.is_extended, options.transform == "opaque"))
        self.infrastructure = options.infrastructure
        self.audit_directory = options.audit_directory
        self.shortage_core = options.shortage_core
        self.shared_write_indexes = itertools.count(1)
        self.write_counts = {}
        self.are_faults_finished = multiprocessing.Event()
        self.is_finished = multiprocessing.Event()
        self.fault_locks = {role: threading.RLock() for role in (*faults.FAULT_TYPES, "network")}
        self.stream_indexes = itertools.count(1)
        Run.instance = self
        self.processes = ProcessPoolExecutor(2 * options.stream_count + 2,
                                             multiprocessing.get_context("fork"))
        self.processes.submit(int).result()  # Forks every process before the workload's threads exist.

    @staticmethod
    def call_on_instance(function, *arguments):
        Run.instance.call_function(function, *arguments)

    def call_in_process(self, function, *arguments):
        """Streams that share an interpreter lock stall together, and then exceed the pool's capacity."""
        self.processes.submit(Run.call_on_instance, function, *arguments).result()

    def call_function(self, function, *arguments):
        try:
            function(self, *arguments)
        except Exception:
            self.write_event("error", traceback=traceback.format_exc())

    def start_thread(self, function, *arguments):
        thread = threading.Thread(target=self.call_function, args=(function, *arguments), daemon=True)
        thread.start()
        return thread

    def start_monitors(self, node):
        """They end with the load."""
        monitors = {"controller": observers.run_controller_monitor, "relay": observers.run_relay_monitor}
        if node.role in monitors and self.cell_count == 1:
            self.start_thread(monitors[node.role], node)
        if self.host_monitor and node.role != "store":
            description = {"name": node.name, "http_address": node.http_address}
            self.host_monitor.stdin.write(f"{json.dumps(description)}\n".encode())


def start_picture_clients(run, create_generator, creators):
    """Return the threads that end with the load, those that end with the faults, and the creators to read."""
    threads = [run.start_thread(function, create_generator(f"{function.__name__} {creator}"), creator)
               for creator in creators for function in (run_creator, run_photograph_writer)]
    return threads, [], []


def start_synthetic_clients(run, create_generator, creators):
    surge_creators = [100 + creator for creator in creators if run.cell_count == 1]
    all_creators = creators + surge_creators
    exclusive_creators = all_creators[len(SHARED_CREATORS) * run.is_extended:]
    disrupted_creators = (SHARED_CREATORS[-1], creators[-1]) if run.is_extended else ()
    threads = [run.start_thread(run_disrupted_creator if creator in disrupted_creators else run_creator,
                                create_generator(creator), creator) for creator in creators]
    threads += [run.start_thread(run_writer, create_generator(f"writer {index}"),
                                 exclusive_creators[index::8]) for index in range(8)]
    threads += [run.start_thread(run_shared_writer, create_generator(f"shared writer {index}"))
                for index in range(3 * run.is_extended)]
    if run.has_backend:
        threads += [run.start_thread(function, create_generator(function.__name__), creators)
                    for function in (backend_workload.run_stream_lister, backend_workload.run_audit_reader)]
        threads += [run.start_thread(backend_workload.run_follower, create_generator(f"follower {creator}"),
                                     creator) for creator in (*disrupted_creators, creators[0])]
    return threads, [run.start_thread(run_surges, create_generator("surges"), surge_creators)], all_creators


def list_fault_schedules(run, creators):
    """Maps the name of each schedule, which seeds its generator, to its function and further arguments."""
    if run.cell_count > 1:
        return {"cells": (cell_faults.run_cell_faults,),
                "shards": (cell_faults.run_shard_moves, [*creators, PROBE_CREATOR]),
                **{f"forced{index}": (faults.run_forced_black, creators[index::3], index, 20)
                   for index in range(3)}}
    schedules = {role: (faults.run_faults, role) for role in faults.FAULT_TYPES}
    if run.shortage_core is not None:
        del schedules["relay"]
        schedules["shortages"] = (cpu_shortage.run_shortages,)
    else:
        schedules["relay stalls"] = (faults.run_relay_stalls,)
    if run.is_extended:
        schedules["clients"] = (misbehaving_clients.run_misbehaving_clients,)
        # An undo waits for a partition to end, so most schedules must be idle when one begins.
        count, max_gap = (len(creators), 120) if "partitions" in run.infrastructure else (1, 10)
        schedules |= {f"forced{index or ''}": (faults.run_forced_black, creators[index::count], index,
                                               max_gap)
                      for index in range(count)}
    schedules["standby probes"] = (standby_tests.run_standby_probes,)
    functions = {"partitions": partitions.run_partitions, "resets": resets.run_client_resets,
                 "disks": full_disks.run_full_disks,
                 "partial_partitions": partial_partitions.run_partial_partitions}
    schedules |= {kind: (function,) for kind, function in functions.items() if kind in run.infrastructure}
    if "scaling" in run.infrastructure:
        schedules |= {f"{role} scaling": (scaling.run_scaling, role) for role in scaling.FAULT_TYPES
                      if role in schedules}
    return schedules


def record_recovery(run):
    """Return the thread of the stream that must be admitted after the faults."""
    run.write_event("faults_finished")
    time.sleep(RECOVERY_SECONDS)
    probe_thread = run.start_thread(run_stream, PROBE_CREATOR, 1)
    standby_threads = [run.start_thread(standby_tests.probe_final_standbys)] if run.cell_count == 1 else []
    time.sleep(3)
    for thread in standby_threads:
        thread.join()
    if run.infrastructure:
        run.call_function(standby_tests.fail_primaries)
    run.write_event("load_finished")
    return probe_thread


def record_clients_and_faults(run, seed, duration, stream_count):
    def create_generator(name):
        return random.Random(f"{seed} {name}")

    creators = list(range(1, stream_count + 1))
    start_clients = start_picture_clients if run.has_pictures else start_synthetic_clients
    threads, fault_threads, all_creators = start_clients(run, create_generator, creators)
    for node in run.cluster.list_nodes():
        run.start_monitors(node)
    schedules = list_fault_schedules(run, creators)
    # A restarted node is killed when its thread exits, and an executor keeps its threads until shutdown.
    with ThreadPoolExecutor(len(schedules)) as executor:
        futures = [executor.submit(run.call_function, function, create_generator(name), *arguments)
                   for name, (function, *arguments) in schedules.items()]
        time.sleep(duration)
        run.are_faults_finished.set()
        wait(futures)
        for thread in fault_threads:
            thread.join()
        if "recovery" in run.infrastructure:
            run.call_function(recovery_tests.run_recovery_tests, create_generator("recovery"))
        threads.append(record_recovery(run))
        run.is_finished.set()
        for thread in threads:
            thread.join()
        for creator in all_creators:
            read_face(run, create_generator("final read"), creator, is_final=True)
        record_final_state(run, {*creators, *all_creators, PROBE_CREATOR})


def record_final_state(run, creators):
    time.sleep(0.5)  # The audit log is written every 100 ms.
    exited_nodes = [node.name for node in run.cluster.list_nodes() if not node.is_running()]
    for node in run.cluster.nodes:
        node.kill()
    if run.hosts:
        run.hosts.copy_audit_logs(run.audit_directory)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(functools.partial(run.call_in_process, observers.record_audit_log), creators))
    run.processes.shutdown()
    files_with_faces = observers.list_files_with_faces([run.cluster.directory, run.audit_directory])
    run.write_event("end", exited_nodes=exited_nodes, files_with_faces=files_with_faces)


def get_dispatches_per_frame(options):
    """verifiers.md: `witness` needs two results, and without a checker a canary after each frame."""
    return 1 + (options.verifier == "witness") + (options.transform == "opaque")


def format_worker_settings(options):
    """With every verifier, the slots suffice for the same number of streams."""
    if options.verifier == "regions":
        return f"""
            worker.slot_count = 2
            video.model_directory = '{options.model_directory.resolve()}'"""
    if options.cell_count > 1:  # Any one cell has room for all streams.
        return "worker.slot_count = 32"
    service_ms = get_service_ms(options.stream_count)
    return f"""
        transforms = ['{TRANSFORMS[options.transform]}']
        worker.slot_count = {WORKER_SLOT_COUNT * get_dispatches_per_frame(options)}
        worker.service_median_ms = {service_ms}
        worker.service_p99_ms = {service_ms + SERVICE_TAIL_MS}"""


def get_node_counts(options):
    """Every relay loop sends every worker canaries, which with pictures cost as much as a frame."""
    is_small = options.verifier == "regions" or options.cell_count > 1
    return {"relay": 3, "worker": 4} if is_small else {"relay": 4, "worker": 12}


def create_cluster(options, node_cores, event_settings):
    """With `--infrastructure`, start_hosts() adds the relays and workers, and each relay has its own disk."""
    settings = f"""
        verifier = "{options.verifier}"
        {format_worker_settings(options)}
        relay.thread_count = {options.relay_thread_count}
        relay.audit_directory = '{"" if options.infrastructure else options.audit_directory}'
        {event_settings}"""
    counts = {f"{role}s": 0 if options.infrastructure else count
              for role, count in get_node_counts(options).items()}
    return PinnedCluster(options.directory / "cluster", node_cores, **counts, settings=settings,
                         failure_domains=unequal_workers.FAILURE_DOMAIN_COUNT,
                         up_arguments=["--cells", options.cell_count] * (options.cell_count > 1))


def start_hosts(cluster, writer, options):
    worker_settings = unequal_workers.draw_worker_settings(options.seed, options.infrastructure,
                                                           get_node_counts(options)["worker"])
    cluster_hosts = hosts.Hosts(cluster, options.relay_thread_count, worker_settings, writer.write_event)
    cluster_hosts.move_control_plane()
    for node in [cluster_hosts.start_node(role, cluster_hosts.create_name(role))
                 for role, count in get_node_counts(options).items() for _ in range(count)]:
        node.wait_until_ready()
    partitions.wait_for_writes(cluster)
    time.sleep(3)  # The leader measures the pool's capacity.
    return cluster_hosts


def start_host_monitor(cluster, directory):
    process = start_child([sys.executable, Path(__file__).with_name("host_monitor.py"), directory],
                          stdin=subprocess.PIPE, bufsize=0)
    cluster.processes.append(process)
    return process


def record_run(arguments):
    """Return the record's path. `arguments` is the command line."""
    options = parse_arguments(arguments)
    print(f"seed {options.seed}", flush=True)
    if options.infrastructure:
        hosts.enter_namespaces()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-options.client_core_count:])
    node_cores = cores[:len(cores) - options.client_core_count]
    options.shortage_core = node_cores.pop() if options.has_cpu_shortage else None
    receiver = backend_workload.WebhookReceiver(options.directory) if options.has_backend else None
    cluster = create_cluster(options, node_cores, receiver.settings if receiver else "")
    writer = RecordWriter(options.directory / "record.jsonl")
    try:
        cluster.start()
        cluster_hosts = start_hosts(cluster, writer, options) if options.infrastructure else None
        cluster.issue_token("subscribe", "*")  # Cached for the processes that Run forks.
        monitor = start_host_monitor(cluster, options.directory) if options.client_core_count else None
        writer.write_event("start", seed=options.seed, worker_count=len(cluster.workers),
                           relay_count=len(cluster.relays), is_extended=options.is_extended,
                           verifier=options.verifier, admission_utilization=read_admission_utilization(),
                           has_backend=options.has_backend, default_cells={
                               creator: cell_faults.find_default_cell(creator, options.cell_count)
                               for creator in (*range(1, options.stream_count + 1), PROBE_CREATOR)},
                           dispatches_per_frame=get_dispatches_per_frame(options),
                           usable_fraction=get_usable_fraction(get_service_ms(options.stream_count)))
        with host_stalls.record_stalls(writer, [core for core in cores if core != options.shortage_core],
                                       None if options.infrastructure else options.directory):
            run = Run(cluster, cluster_hosts, monitor, writer, options)
            if receiver:
                run.start_thread(backend_workload.run_webhook_receiver, receiver)
            record_clients_and_faults(run, options.seed, options.duration, options.stream_count)
    finally:
        writer.close()
        cluster.stop()
        shutil.rmtree(cluster.directory / "data", ignore_errors=True)
    return options.directory / "record.jsonl"


def parse_arguments(arguments):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not contain an earlier run")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--duration", type=float, default=1800, help="seconds with faults")
    parser.add_argument("--time-scale", type=float, default=1, help="factor for the gaps between faults")
    parser.add_argument("--stream-count", type=int, default=24, help="a surge requests as many again")
    parser.add_argument("--client-core-count", type=int, default=0,
                        help="cores that no node uses; also starts host_monitor.py")
    parser.add_argument("--extended", dest="is_extended", action="store_true", help="see README.md")
    parser.add_argument("--backend", dest="has_backend", action="store_true",
                        help="receives events, lists and ends streams, and queries the audit log")
    parser.add_argument("--shared-connections", dest="has_shared_connections", action="store_true",
                        help="half of the publishers are in one process, and share their connections")
    parser.add_argument("--cells", dest="cell_count", type=int, default=1,
                        help="whole cells fail and shards move, instead of other faults; use cell_checker.py")
    parser.add_argument("--cpu-shortage", dest="has_cpu_shortage", action="store_true",
                        help="relays lack CPU time instead of failing; needs root and a core")
    parser.add_argument("--verifier", choices=("checker", "witness", "regions"), default="checker",
                        help="regions carries pictures; use 2 streams, and picture_checker.py")
    parser.add_argument("--model-directory", type=Path, help="for regions",
                        default=SOURCE_DIRECTORY / "build/video/face_recognition_models/models")
    parser.add_argument("--transform", choices=TRANSFORMS, default="stand-in",
                        help="opaque has no checker, and requires --verifier witness")
    parser.add_argument("--infrastructure", nargs="*", choices=INFRASTRUCTURE_KINDS, default=(),
                        help="adds these kinds of fault, by default all; needs root, nft and ss")
    options = parser.parse_args(arguments)
    if options.infrastructure == []:
        options.infrastructure = [kind for kind in INFRASTRUCTURE_KINDS
                                  if options.verifier != "regions" or kind not in SYNTHETIC_KINDS]
    if options.cell_count > 1 and (options.infrastructure or options.has_cpu_shortage or
                                   options.verifier == "regions"):
        parser.error("--cells does not support --infrastructure, --cpu-shortage or --verifier regions")
    options.audit_directory = options.directory.resolve() / "audit"
    options.relay_thread_count = 2 if options.is_extended and get_node_counts(options)["relay"] > 3 else 1
    if options.verifier == "regions" and (kinds := set(SYNTHETIC_KINDS) & set(options.infrastructure)):
        parser.error(f"--verifier regions does not support --infrastructure {' '.join(sorted(kinds))}")
    return options


if __name__ == "__main__":
    record_run(sys.argv[1:])
