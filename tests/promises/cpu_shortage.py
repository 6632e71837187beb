"""Faults that leave a relay running, but with too little CPU time."""
import contextlib
import os
import signal
import time
from pathlib import Path

from record_format import get_time

from cluster import start_child  # record_format extends sys.path.

# Against one busy process, these give a thread 10%, 3.4% and 1.4% of a core.
NICE_VALUES = (10, 15, 19)
THROTTLE_PERIODS_SECONDS = (0.03, 0.06, 0.12, 0.25)
THROTTLE_RUNNING_FRACTIONS = (0.03, 0.1, 0.3, 0.7)


def set_scheduling(nodes, cores, nice_value):
    for node in nodes:
        for path in Path(f"/proc/{node.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), cores)
                os.setpriority(os.PRIO_PROCESS, int(path.name), nice_value)


def starve_nodes(run, generator, nodes, duration):
    """The nodes share `run.shortage_core` with a busy process. Restoring their priority needs root."""
    nice_value = generator.choice(NICE_VALUES)
    with start_child(["taskset", "--cpu-list", run.shortage_core, "sha256sum", "/dev/zero"]) as competitor:
        try:
            set_scheduling(nodes, [run.shortage_core], nice_value)
            run.write_event("fault_applied", role="relay", nice_value=nice_value)
            time.sleep(duration)
            run.write_event("fault_undo", role="relay")
        finally:
            competitor.kill()
    set_scheduling(nodes, run.cluster.node_cores, os.getpriority(os.PRIO_PROCESS, 0))


def throttle_nodes(run, generator, nodes, duration):
    """The nodes run for a fraction of each period, as under a CPU quota or on a host with steal time."""
    period = generator.choice(THROTTLE_PERIODS_SECONDS)
    running_fraction = generator.choice(THROTTLE_RUNNING_FRACTIONS)
    run.write_event("fault_applied", role="relay", period=period, running_fraction=running_fraction)
    end_time = get_time() + duration
    while get_time() < end_time:
        for signal_number, fraction in ((signal.SIGSTOP, 1 - running_fraction),
                                        (signal.SIGCONT, running_fraction)):
            for node in nodes:
                node.send_signal(signal_number)
            time.sleep(period * fraction)
    run.write_event("fault_undo", role="relay")


def run_shortages(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(4, 12) * run.time_scale):
        fault, inject_fault = generator.choice([("starve", starve_nodes), ("throttle", throttle_nodes)])
        nodes = generator.sample(run.cluster.relays, generator.choice([1, 1, 2, 4, 4]))
        run.write_event("fault_start", role="relay", fault=fault, nodes=[node.name for node in nodes],
                        exited_nodes=[node.name for node in run.cluster.relays if not node.is_running()])
        inject_fault(run, generator, nodes, generator.uniform(5, 15))
        for node in nodes:
            node.wait_until_ready(90)
        run.write_event("fault_end", role="relay")
