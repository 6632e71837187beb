"""Random faults. Each role has its own schedule, so faults of different roles overlap."""
import contextlib
import shutil
import signal
import time

import full_disks
import resets
from record_format import WRITE_TIMEOUT_SECONDS, WRONG_ANSWER_MODES, get_time

from store_members import copy_disk, kill_members, replace_disk  # record_format extends sys.path.

PROCESS_FAULTS = ["kill", "pause", "drain", "partition"]
WORKER_MODES = ["slow", "stall", *WRONG_ANSWER_MODES]
FAULT_TYPES = {"worker": PROCESS_FAULTS + WORKER_MODES, "relay": PROCESS_FAULTS,
               "controller": PROCESS_FAULTS, "store": [*PROCESS_FAULTS, "empty_disk"]}
# These are the names of `privacy-relay admin` commands.
OVERRIDES = {"worker": ["quarantine-worker", "drain-worker"], "relay": ["drain-relay"]}
EXTENDED_FAULT_TYPES = {**OVERRIDES, "controller": ["outage"], "store": ["old_disk", "old_majority"]}
# By the value of --infrastructure that adds them.
INFRASTRUCTURE_FAULT_TYPES = {"resets": {"worker": ["reset"], "relay": ["reset"], "controller": ["reset"]},
                              "disks": {"store": ["full_disk"]}}
MAX_OUTAGE_SECONDS = 60
READINESS_TIMEOUT_SECONDS = 90 + MAX_OUTAGE_SECONDS
# Only timeouts reveal these faults, so their detection depends on the relays' CPU time.
SHORTAGE_FAULT_TYPES = {"worker": ["slow", "stall"] * 6}
FIXED_NODE_COUNTS = {"empty_disk": 1, "old_disk": 1, "full_disk": 1, "old_majority": 3, "outage": 3}
# Each fault draws its number of nodes from this list.
NODE_COUNTS = {"worker": [1] * 16 + [2, 3, 6, 12], "relay": [1] * 6 + [2],
               "controller": [1] * 8 + [2, 3], "store": [1] * 6 + [2, 3]}
MAX_GAP_SECONDS = {"worker": 8, "relay": 36, "controller": 36, "store": 30}


def hold_fault(run, roles, duration, sleep=time.sleep, **fields):
    for role in roles:
        run.write_event("fault_applied", role=role, **fields)
    sleep(duration)
    for role in roles:
        run.write_event("fault_undo", role=role, **fields)


def inject_process_fault(run, nodes, fault, duration, role=None):
    """`role` is that of the recorded fault, if it is not that of the nodes."""
    for node in nodes:
        if fault == "partition":
            node.set_partitioned(True)
        else:
            node.send_signal({"pause": signal.SIGSTOP, "drain": signal.SIGTERM}.get(fault, signal.SIGKILL))
    hold_fault(run, {role or node.role for node in nodes}, duration)
    for node in nodes:
        if fault == "partition":
            node.set_partitioned(False)
        elif fault == "pause":
            node.resume()
        else:
            if fault == "drain":
                run.write_event("drain", node=node.name, code=node.wait_for_exit(90))
            node.kill()
            if fault == "empty_disk":
                shutil.rmtree(node.data_directory)
            node.start()


def inject_worker_mode(run, nodes, mode, duration, probability):
    for node in nodes:
        node.set_fault(mode, probability=probability, delay_ms=400 if mode == "slow" else 0)
    run.write_event("fault_applied", role="worker")
    end_time = get_time() + duration
    while get_time() < end_time:
        for node in nodes:
            run.write_event("worker_statistics", node=node.name, **node.get_json("/debug/stats"))
        time.sleep(0.1)
    run.write_event("fault_undo", role="worker")
    for node in nodes:
        node.set_fault("none")


def inject_old_disk(run, members):
    """With three members, the first two then form a majority that lacks the writes of the last 2 s."""
    disk = copy_disk(members[0], run.cluster.directory / "old-disk")
    time.sleep(2)
    kill_members(members[1:2])
    time.sleep(2)
    kill_members(members)
    replace_disk(members[0], disk)
    shutil.rmtree(disk, ignore_errors=True)
    for member in members[:2]:
        member.start()
    for member in members[2:]:
        time.sleep(3)
        member.start()


def inject_outage(run, generator):
    """Every controller is killed or paused for a long time. In two cases of three, so is the store."""
    fault = generator.choice(["kill", "kill", "pause"])
    duration = generator.uniform(10, MAX_OUTAGE_SECONDS) * run.time_scale
    if generator.random() < 1 / 3:
        inject_process_fault(run, run.cluster.controllers, fault, duration)
        return
    with record_fault(run, run.cluster.stores, fault):
        inject_process_fault(run, run.cluster.controllers + run.cluster.stores, fault, duration)


def list_relay_flags(run, command):
    """The administrator's host has no relay's state directory, from which `admin` could read addresses."""
    relays = run.cluster.relays if run.hosts and command == "force-black" else ()
    return [argument for relay in relays for argument in ("--relay", relay.advertised_address)]


def inject_override(run, role, command, targets, duration, **fields):
    def run_commands(*arguments):
        deadline = get_time() + WRITE_TIMEOUT_SECONDS
        for target in targets:
            while True:
                result = run.cluster.run_command("admin", command, target, *list_relay_flags(run, command),
                                                 *arguments, check=get_time() > deadline, timeout=120)
                run.write_event("override_command", command=[command, target, *arguments],
                                code=result.returncode, log=result.stdout + result.stderr)
                if result.returncode == 0:
                    break
                time.sleep(0.2)
    run_commands()
    hold_fault(run, [role], duration, **fields)
    run_commands("--undo")


def run_forced_black(run, generator, creators, schedule, max_gap):
    """Several schedules, each with its own `creators`, let a command start while others wait."""
    while not run.are_faults_finished.wait(generator.uniform(2, max_gap) * run.time_scale):
        creator = generator.choice(creators)
        run.write_event("fault_start", role="creator", schedule=schedule, fault="force-black",
                        nodes=[creator], exited_nodes=[])
        inject_override(run, "creator", "force-black", [creator], generator.uniform(3, 20) * run.time_scale,
                        schedule=schedule)
        run.write_event("fault_end", role="creator", schedule=schedule)


@contextlib.contextmanager
def record_fault(run, nodes, fault, probability=1):
    """A fault ends when its nodes are ready again, so at most one store member lacks its data."""
    role = nodes[0].role
    with run.fault_locks[role]:
        run.write_event("fault_start", role=role, fault=fault, nodes=[node.name for node in nodes],
                        probability=probability,
                        exited_nodes=[node.name for node in run.cluster.list_nodes(role)
                                      if not node.is_running()])
        yield
        for node in (node for node in nodes if node in run.cluster.list_nodes(role)):
            node.wait_until_ready(READINESS_TIMEOUT_SECONDS)
        run.write_event("fault_end", role=role)


def inject_fault(run, generator, role, fault):
    candidates = run.cluster.list_nodes(role)
    node_count = FIXED_NODE_COUNTS.get(fault, generator.choice(NODE_COUNTS[role]))
    nodes = generator.sample(candidates, min(node_count, len(candidates)))
    probability = generator.choice([1, 1, 1, 0.3, 0.02]) if fault in WORKER_MODES else 1
    with record_fault(run, nodes, fault, probability):
        if fault in WORKER_MODES:
            inject_worker_mode(run, nodes, fault, generator.uniform(4, 7), probability)
        elif fault in OVERRIDES.get(role, ()):
            inject_override(run, role, fault, [node.name for node in nodes], generator.uniform(3, 8))
        elif fault in EXTENDED_FAULT_TYPES["store"]:
            inject_old_disk(run, nodes)
        elif fault == "outage":
            inject_outage(run, generator)
        elif fault == "reset":
            resets.reset_node_connections(run, generator, nodes)
            hold_fault(run, [role], 0)
        elif fault == "full_disk":
            with full_disks.keep_disks_full(nodes) as sleep_with_full_disks:
                hold_fault(run, [role], generator.uniform(3, 15), sleep_with_full_disks)
        else:
            duration = generator.choice([0.2, 1, 3, 7]) * generator.uniform(0.7, 1.3)
            inject_process_fault(run, nodes, fault, duration)


def run_relay_stalls(run, generator):
    """Pauses that make frames late, but end before a hedging stream moves."""
    while not run.are_faults_finished.wait(generator.uniform(2, MAX_GAP_SECONDS["relay"]) * run.time_scale):
        with run.fault_locks["relay"]:
            relays = [generator.choice(run.cluster.relays)]
            with record_fault(run, relays, "pause"):
                inject_process_fault(run, relays, "pause", generator.uniform(0.15, 0.35))


def run_faults(run, generator, role):
    fault_types = (FAULT_TYPES[role] + EXTENDED_FAULT_TYPES[role] * run.is_extended +
                   SHORTAGE_FAULT_TYPES.get(role, []) * (run.shortage_core is not None) +
                   [fault for kind, types in INFRASTRUCTURE_FAULT_TYPES.items() if kind in run.infrastructure
                    for fault in types.get(role, ())])
    if run.has_pictures and role == "worker":  # A detector gets no reference face, so its answers stay right.
        fault_types.remove("wrong_reference")
    while not run.are_faults_finished.wait(generator.uniform(2, MAX_GAP_SECONDS[role]) * run.time_scale):
        with run.fault_locks[role]:  # Scaling changes the candidates.
            inject_fault(run, generator, role, generator.choice(fault_types))
