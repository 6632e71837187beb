"""No input on any listener exhausts a node's memory or blanks another creator's frame."""
import contextlib
import resource
import socket
import subprocess
import sys
from pathlib import Path

from cluster import start_child, wait_until
from test_field_resources import MIB, read_process_status
from wire_client import Stream

MAX_MEMORY_BYTES = 1024 * MIB
CLIENT_PATH = Path(__file__).with_name("misbehaving_client.py")


def limit_memory(node):
    # A sanitizer reserves terabytes of address space. The test also checks the peak resident size.
    if 1024 * read_process_status(node, "VmSize") < 1024 * MAX_MEMORY_BYTES:
        resource.prlimit(node.pid, resource.RLIMIT_AS, (MAX_MEMORY_BYTES,) * 2)


def run_clients(cluster, case, addresses, token=""):
    arguments = [cluster.key_directory / "ca.crt", 1, token]
    clients = [start_child([sys.executable, CLIENT_PATH, case, address, *arguments], stdout=subprocess.PIPE)
               for address in addresses]
    for client in clients:
        assert int(client.communicate(timeout=120)[0]) > 5000, case


def assert_nodes_are_healthy(cluster):
    for node in cluster.nodes:
        assert node.is_running(), node
        assert 1024 * read_process_status(node, "VmHWM") < MAX_MEMORY_BYTES, node
        node.wait_until_ready()


def test_excessive_http_input(cluster):
    for node in cluster.nodes:
        limit_memory(node)
    stream = Stream(cluster, 1)
    with stream.publish_in_background():
        for node in (cluster.find_leader(), stream.relay, cluster.workers[0], cluster.stores[0]):
            for case in ("pipelined_requests", "endless_chunk_size"):
                run_clients(cluster, case, [node.http_address])
        for case in ("incomplete_bodies", "slow_handshakes"):
            run_clients(cluster, case, [cluster.find_leader().http_address])
    assert_nodes_are_healthy(cluster)
    assert sum(node.get_metric("client_evictions_total") for node in cluster.controllers) > 300


def test_excessive_wire_protocol_input(cluster):
    for node in cluster.nodes:
        limit_memory(node)
    stream = Stream(cluster, 1)
    majority = [node.address for node in cluster.controllers[:2]]
    with stream.publish_in_background():
        for token in ("", cluster.issue_token("subscribe", 99)):
            run_clients(cluster, "locate_requests", majority, token)
            run_clients(cluster, "subscribe_requests", [stream.relay.address], token)
        for case in ("pings", "incomplete_messages", "slow_handshakes"):
            run_clients(cluster, case, [stream.relay.address])
        run_clients(cluster, "slow_handshakes", [cluster.workers[0].address])
    assert_nodes_are_healthy(cluster)


def test_descriptor_exhaustion_is_logged_once(cluster):
    worker = cluster.workers[0]
    limits = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    host, port = worker.http_address.rsplit(":", 1)
    with contextlib.closing(socket.create_connection((host, int(port)))):
        wait_until(lambda: "Too many open files" in worker.log_path.read_text())
        cluster.run_command("publish", "--creator", 1, "--synthetic", "--frames", 10)
        resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, limits)
    assert worker.get_metric("accept_failures_total") > 1
    assert worker.log_path.read_text().count(f"cannot accept connections on {worker.http_address}") == 1
