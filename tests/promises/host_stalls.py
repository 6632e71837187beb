"""Records when the host does not run a ready process, or does not sync a file, in time.

The probes are independent of the nodes, and have their priority. They therefore wait as the nodes do, for
the hypervisor and for other load.
"""
import contextlib
import multiprocessing
import os
import time

from record_format import get_time

CPU_PERIOD_SECONDS = 0.005
MIN_CPU_STALL_SECONDS = 0.015
WORK_PERIOD_SECONDS = 0.1
WORK_SECONDS = 0.01
DISK_PERIOD_SECONDS = 0.1
MIN_DISK_STALL_SECONDS = 0.1


def probe_core(writer, is_running, core, previous_time):
    os.sched_setaffinity(0, {core})
    has_ended = False
    while not has_ended:
        has_ended = not is_running()  # A last round records a stall that lasts until the end.
        time.sleep(CPU_PERIOD_SECONDS)
        duration = (current_time := get_time()) - previous_time - CPU_PERIOD_SECONDS
        if duration > MIN_CPU_STALL_SECONDS:
            writer.write_event("stall", core=core, duration=round(duration, 4))
        previous_time = current_time


def probe_work(writer, is_running):
    """Busy cores wake a sleeping process in time, but slow one that computes, as a starting client does."""
    while is_running():
        time.sleep(WORK_PERIOD_SECONDS)
        start_time, end_cpu_time = get_time(), time.thread_time() + WORK_SECONDS
        while time.thread_time() < end_cpu_time:
            pass
        if (duration := get_time() - start_time - WORK_SECONDS) > 2 * WORK_SECONDS:
            writer.write_event("stall", duration=round(duration, 4))


def probe_disk(writer, is_running, path):
    with path.open("wb", buffering=0) as file:
        while is_running():
            time.sleep(DISK_PERIOD_SECONDS)
            start_time = get_time()
            file.write(b"\0")
            os.fdatasync(file.fileno())
            if (duration := get_time() - start_time) > MIN_DISK_STALL_SECONDS:
                writer.write_event("disk_stall", duration=round(duration, 4))


@contextlib.contextmanager
def record_stalls(writer, cores, directory):
    """`directory` is on the nodes' disk, or None if they use memory."""
    is_finished, parent_pid = multiprocessing.RawValue("b", False), os.getpid()

    def is_running():
        return not is_finished.value and os.getppid() == parent_pid

    probes = [*((probe_core, core, get_time()) for core in cores), (probe_work,)]
    if directory:
        probes.append((probe_disk, directory / "disk-probe"))
    processes = [multiprocessing.Process(target=probe, args=(writer, is_running, *arguments))
                 for probe, *arguments in probes]
    for process in processes:
        process.start()
    try:
        yield processes
    finally:
        is_finished.value = True
        for process in processes:
            process.join()
