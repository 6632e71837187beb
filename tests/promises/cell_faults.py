"""The faults of a run with --cells: one cell at a time fails, wholly or in part, while shards move."""
import contextlib
import subprocess
import time

from faults import inject_process_fault
from record_format import WRITE_TIMEOUT_SECONDS, get_time
from registry_workload import REQUEST_ERRORS

from privacy_relay.shards import get_default_cell, get_shard  # record_format extends sys.path.

ALL_ROLES = ("store", "controller", "relay", "worker")
# The process fault, and the roles whose nodes get it. "leader" and "one relay" select a single node.
CELL_FAULTS = [("kill", ALL_ROLES), ("pause", ALL_ROLES)] * 2 + [
    (fault, (role,)) for fault in ("kill", "pause", "partition")
    for role in ("controller", "relay", "leader", "leader", "one relay")] + [("kill", ("store",))]
READINESS_TIMEOUT_SECONDS = 120


def find_default_cell(creator, cell_count):
    return get_default_cell(get_shard(creator), list(range(cell_count)))


def is_leader(controller):
    with contextlib.suppress(*REQUEST_ERRORS):
        token = controller.cluster.issue_token("admin")
        return controller.send_request("GET", "/v1/status", token=token, timeout=1).json().get("is_leader")


def select_nodes(run, generator, cell, roles):
    def list_cell_nodes(*node_roles):
        return [node for node in run.cluster.list_nodes(*node_roles) if node.cell == cell]

    if roles == ("leader",):
        return [max(list_cell_nodes("controller"), key=lambda node: bool(is_leader(node)))]
    if roles == ("one relay",):
        return [generator.choice(list_cell_nodes("relay"))]
    return list_cell_nodes(*roles)


def run_cell_faults(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(2, 25) * run.time_scale):
        cell, (fault, roles) = generator.randrange(run.cell_count), generator.choice(CELL_FAULTS)
        nodes = select_nodes(run, generator, cell, roles)
        exited_nodes = [node.name for node in run.cluster.list_nodes() if not node.is_running()]
        run.write_event("fault_start", role="cell", fault=f"{fault} {'all' if roles[1:] else roles[0]}",
                        cell=cell, nodes=[node.name for node in nodes], exited_nodes=exited_nodes)
        inject_process_fault(run, nodes, fault, generator.choice([0.3, 2, 7, 15]), role="cell")
        for node in nodes:
            node.wait_until_ready(READINESS_TIMEOUT_SECONDS)
        run.write_event("fault_end", role="cell")


def interrupt_move(run, generator, arguments, source_cell):
    """Kill the command at a random time, and in one case of three cancel its move."""
    command = run.cluster.start_command(*arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(generator.uniform(0, 0.8))
    command.kill()
    if generator.random() < 1 / 3:
        run.cluster.run_command("shards", "cancel", "--from", source_cell, check=False, timeout=120)
    time.sleep(generator.uniform(0, 1))


def run_shard_moves(run, generator, creators):
    """Each move is repeated until its command succeeds, so the owners are known between two moves."""
    owners = {creator: find_default_cell(creator, run.cell_count) for creator in creators}
    while not run.are_faults_finished.wait(generator.uniform(0.5, 12) * run.time_scale):
        cell = generator.randrange(run.cell_count)
        shards = {get_shard(creator) for creator in generator.sample(creators, generator.choice([1, 3, 8]))}
        moved_creators = [creator for creator in creators
                          if get_shard(creator) in shards and owners[creator] != cell]
        if not moved_creators:
            continue
        arguments = ["shards", "move", ",".join(map(str, sorted(shards))), "--to", cell]
        run.write_event("fault_start", role="shards", fault="move", nodes=moved_creators, cell=cell,
                        source_cells=sorted({owners[creator] for creator in moved_creators}), exited_nodes=[])
        if generator.random() < 0.4:
            interrupt_move(run, generator, arguments, owners[moved_creators[0]])
        deadline = get_time() + WRITE_TIMEOUT_SECONDS
        while (result := run.cluster.run_command(*arguments, check=get_time() > deadline,
                                                 timeout=WRITE_TIMEOUT_SECONDS)).returncode != 0:
            run.write_event("move_failure", log=result.stderr)
            time.sleep(0.2)
        owners |= dict.fromkeys(moved_creators, cell)
        run.write_event("fault_end", role="shards")
