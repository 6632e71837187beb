"""Run a real cluster under load and random faults, and write DIRECTORY/record.jsonl for checker.py."""
import argparse
import functools
import itertools
import multiprocessing
import os
import random
import shutil
import sys
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import faults
import workload
from record_format import PROBE_CREATOR, RECOVERY_SECONDS, WORKER_SLOT_COUNT, RecordWriter, get_service_ms

from cluster import Cluster, start_child  # record_format extends sys.path.

WORKER_COUNT = 12
NODE_COMMANDS = ("up", "relay", "worker", "controller", "store")


class PinnedCluster(Cluster):
    """Nodes run on `node_cores`. Clients inherit the cores of the recorder."""

    def __init__(self, directory, node_cores, **options):
        super().__init__(directory, **options)
        self.node_cores = node_cores
        # A new context for each request would make the recorder the largest consumer of CPU time.
        self.create_tls_context = functools.cache(self.create_tls_context)

    def start_command(self, *arguments, **options):
        thread_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.node_cores if arguments[0] in NODE_COMMANDS else thread_cores)
        try:
            return super().start_command(*arguments, **options)
        finally:
            os.sched_setaffinity(0, thread_cores)


class Run:
    """The state that the threads of one recording share. `time_scale` scales the gaps between faults."""

    instance = None  # How a forked process finds its copy.

    def __init__(self, cluster, writer, time_scale, process_count):
        self.cluster = cluster
        self.write_event = writer.write_event
        self.time_scale = time_scale
        self.write_counts = {}
        self.are_faults_finished = threading.Event()
        self.is_finished = multiprocessing.Event()
        self.stream_indexes = itertools.count(1)
        Run.instance = self
        self.processes = ProcessPoolExecutor(process_count, multiprocessing.get_context("fork"))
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


def record_clients_and_faults(run, seed, duration, stream_count):
    def create_generator(name):
        return random.Random(f"{seed} {name}")

    creators = list(range(1, stream_count + 1))
    surge_creators = list(range(101, 101 + stream_count))
    all_creators = creators + surge_creators
    threads = [run.start_thread(workload.run_creator, create_generator(creator), creator)
               for creator in creators]
    threads += [run.start_thread(workload.run_writer, create_generator(f"writer {index}"),
                                 all_creators[index::8]) for index in range(8)]
    threads += [run.start_thread(workload.run_monitor, node) for node in run.cluster.controllers]
    surge_thread = run.start_thread(workload.run_surges, create_generator("surges"), surge_creators)
    # A restarted node is killed when its thread exits, and an executor keeps its threads until shutdown.
    with ThreadPoolExecutor(len(faults.FAULT_TYPES)) as executor:
        futures = [executor.submit(run.call_function, faults.run_faults, create_generator(role), role)
                   for role in faults.FAULT_TYPES]
        time.sleep(duration)
        run.are_faults_finished.set()
        wait(futures)
        surge_thread.join()
        run.write_event("faults_finished")
        time.sleep(RECOVERY_SECONDS)
        threads.append(run.start_thread(workload.run_stream, PROBE_CREATOR, 1))
        time.sleep(3)
        run.write_event("load_finished")
        run.is_finished.set()
        for thread in threads:
            thread.join()
        run.processes.shutdown()
        for creator in all_creators:
            workload.read_face(run, create_generator("final read"), creator, is_final=True)
        exited_nodes = [node.name for node in run.cluster.nodes if not node.is_running()]
        run.write_event("end", exited_nodes=exited_nodes)


def record_run(directory, seed, duration, stream_count=24, time_scale=1.0, client_core_count=0):
    """Return the record's path. A surge requests `stream_count` more streams, of which half fit."""
    print(f"seed {seed}", flush=True)
    service_ms = get_service_ms(stream_count)
    settings = (f"[worker]\nslot_count = {WORKER_SLOT_COUNT}\nservice_median_ms = {service_ms}\n"
                f"service_p99_ms = {service_ms + 10}\n[relay]\naudit_directory = '{directory.resolve()}/audit'")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-client_core_count:])
    cluster = PinnedCluster(directory / "cluster", cores[:len(cores) - client_core_count], relays=4,
                            workers=WORKER_COUNT, failure_domains=4, settings=settings)
    writer = RecordWriter(directory / "record.jsonl")
    try:
        cluster.start()
        if client_core_count:
            cluster.processes.append(
                start_child([sys.executable, Path(__file__).with_name("host_monitor.py"), directory, *cores]))
        writer.write_event("start", seed=seed, worker_count=WORKER_COUNT)
        run = Run(cluster, writer, time_scale, 2 * stream_count + 1)
        record_clients_and_faults(run, seed, duration, stream_count)
    finally:
        writer.close()
        cluster.stop()
        shutil.rmtree(cluster.directory / "data", ignore_errors=True)
    return directory / "record.jsonl"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not contain an earlier run")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--duration", type=float, default=1800, help="seconds with faults")
    parser.add_argument("--time-scale", type=float, default=1, help="factor for the gaps between faults")
    parser.add_argument("--client-core-count", type=int, default=0, help="cores that no node uses")
    options = parser.parse_args()
    record_run(options.directory, options.seed, options.duration, time_scale=options.time_scale,
               client_core_count=options.client_core_count)
