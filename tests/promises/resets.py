"""Resets established TCP connections in the run's network namespace. New connections succeed at once."""
import contextlib
import re
import subprocess
import time
from pathlib import Path

from partitions import get_port, run_nft

SOCKET_PATTERN = re.compile(r":(\d+) +\S+:(\d+) +users:\(\(\".*?\",pid=(\d+)")
# The Python client runs in the recorder, which has neither of these arguments.
CLIENT_COMMANDS = {"reset_publishers": {"publish", "Python"}, "reset_subscribers": {"subscribe", "Python"}}


def list_sockets():
    """Return the local port, the peer's port and the owner's process ID of each established socket."""
    text = subprocess.check_output(["ss", "--no-header", "--tcp", "--numeric", "--processes", "state",
                                    "established"], text=True)
    return [tuple(map(int, match)) for match in SOCKET_PATTERN.findall(text)]


@contextlib.contextmanager
def hide_resets(chain, sockets, duration):
    """The peers of `sockets` keep half-open connections for `duration` seconds, as behind a NAT."""
    run_nft(f"add chain ip faults {chain} {{ type filter hook input priority 0; }}\n" + "".join(
        f"add rule ip faults {chain} tcp sport {port} tcp dport {peer_port} tcp flags & rst == rst drop\n"
        for port, peer_port, _ in (sockets if duration else ())))
    yield
    time.sleep(duration)
    run_nft(f"flush chain ip faults {chain}\n")


def kill_sockets(sockets):
    """The owner gets ECONNABORTED, and sends its peer a TCP reset."""
    for index in range(0, len(sockets), 50):
        condition = " or ".join(f"( sport = :{port} and dport = :{peer_port} )"
                                for port, peer_port, _ in sockets[index:index + 50])
        subprocess.run(["ss", "--kill", "--tcp", "state", "established", condition], check=True,
                       stdout=subprocess.DEVNULL)


def reset_sockets(run, generator, role, sockets):
    hidden_seconds = generator.choice([0, 0.3, 2])
    with hide_resets(f"{role}_resets", sockets, hidden_seconds):
        kill_sockets(sockets)
        run.write_event("reset", connection_count=len(sockets), hidden_seconds=hidden_seconds)


def get_command(pid):
    with contextlib.suppress(OSError, ValueError):
        program, command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:2]
        return "Python" if "python" in program else command
    return None


def reset_node_connections(run, generator, nodes):
    """Resets the connections between `nodes` and the nodes of one role, or of every role."""
    sockets = list_sockets()
    peers = run.cluster.list_nodes(*generator.choice([["controller"], ["relay"], ["worker"], []]))
    peer_pids, pids = ({node.pid for node in group} for group in (peers, nodes))
    peer_ends = {(peer_port, port) for port, peer_port, pid in sockets if pid in peer_pids}
    sockets = [socket for socket in sockets if socket[2] in pids and socket[:2] in peer_ends]
    reset_sockets(run, generator, nodes[0].role, sockets)


def run_client_resets(run, generator):
    """Resets the connections of publishers or subscribers to one relay."""
    while not run.are_faults_finished.wait(generator.uniform(5, 30) * run.time_scale):
        fault, relay = generator.choice(list(CLIENT_COMMANDS)), generator.choice(run.cluster.relays)
        ports = [get_port(relay.advertised_address) + index
                 for index in range(run.hosts.wire_port_counts["relay"])]
        sockets = [socket for socket in list_sockets()
                   if socket[1] in ports and get_command(socket[2]) in CLIENT_COMMANDS[fault]]
        run.write_event("fault_start", role="connection", fault=fault, nodes=[relay.name], exited_nodes=[])
        reset_sockets(run, generator, "client", sockets)
        run.write_event("fault_end", role="connection")
