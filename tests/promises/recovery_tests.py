"""Faults that no other fault overlaps or follows. visibility_checks.py judges the recovery from them."""
import time

from faults import inject_process_fault, inject_worker_mode, record_fault
from partial_partitions import inject_partial_partition
from record_format import PARTIAL_PARTITIONS, UNREACHABLE_PAIR_SECONDS, VISIBLE_AGAIN_SECONDS

# By then the leader has reacted to the fault, by shedding, ejecting or moving.
REACTION_SECONDS = 1.5
SHORT_FAULT_SECONDS = 2.5
OBSERVATION_SECONDS = VISIBLE_AGAIN_SECONDS + 3
CONTROLLER_OUTAGE_SECONDS = OBSERVATION_SECONDS + 4


def inject_fault(run, generator, fault, duration):
    if fault in PARTIAL_PARTITIONS:
        inject_partial_partition(run, generator, fault, duration)
    elif fault == "pause":
        with record_fault(run, run.cluster.relays, fault):
            inject_process_fault(run, run.cluster.relays, fault, duration)
    else:
        with record_fault(run, run.cluster.workers, fault):
            inject_worker_mode(run, run.cluster.workers, fault, duration, 1)


def observe_with_controllers(run, generator, fault):
    """Streams must also be visible during a partial partition."""
    duration = OBSERVATION_SECONDS if fault in PARTIAL_PARTITIONS else SHORT_FAULT_SECONDS
    inject_fault(run, generator, fault, duration + UNREACHABLE_PAIR_SECONDS * (fault == "cut_clients"))
    time.sleep(OBSERVATION_SECONDS)


def observe_without_controllers(run, generator, fault):
    """The controllers fail during the fault, so that none of them can undo its reaction."""
    thread = run.start_thread(inject_fault, generator, fault, SHORT_FAULT_SECONDS)
    time.sleep(REACTION_SECONDS)
    with record_fault(run, run.cluster.controllers, "kill"):
        inject_process_fault(run, run.cluster.controllers, "kill", CONTROLLER_OUTAGE_SECONDS)
    thread.join()
    time.sleep(VISIBLE_AGAIN_SECONDS)


def run_recovery_tests(run, generator):
    """Every worker is faulty, a partition is partial, or every relay is paused."""
    worker_mode = generator.choice(["echo", "slow", "stall"])
    tests = [(observe_with_controllers, worker_mode), (observe_without_controllers, worker_mode),
             *((generator.choice([observe_with_controllers, observe_without_controllers]), fault)
               for fault in PARTIAL_PARTITIONS)]
    time.sleep(OBSERVATION_SECONDS)
    for observe_recovery, fault in generator.sample(tests, len(tests)):
        observe_recovery(run, generator, fault)
    # This fails if a write starts a fence during the pause: see journal/bugs/fence-before-outage.md.
    observe_without_controllers(run, generator, "pause")
