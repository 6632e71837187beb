"""Clients that send the run's own nodes invalid or unfinished requests. No check exempts their effects."""
import contextlib
import random
import socket
import ssl
import struct
import time

from record_format import get_time

CONNECTION_COUNT = 100
TIMEOUT_SECONDS = 0.2
REQUEST = b"GET /v1/streams HTTP/1.1\r\nHost: localhost\r\n\r\n"
CHUNKED_REQUEST = b"PUT /v1/faces/1 HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
# A message of docs/reference/protocol.md that needs no token.
PING = struct.pack("<IHHQ", 8, 0x0101, 1, 0)
# The listener, whether the client completes TLS, its first bytes, and the bytes that it repeats.
BEHAVIORS = {
    "unread_responses": ("http_address", True, b"", REQUEST * 50),
    "endless_chunk_size": ("http_address", True, CHUNKED_REQUEST, b"0" * 4096),
    "slow_http_handshake": ("http_address", False, b"\x16\x03\x01\x20\x00", b"\x01"),
    "slow_handshake": ("address", False, b"\x16\x03\x01\x20\x00", b"\x01"),
    "unread_pongs": ("address", True, b"", PING * 200),
    "random_bytes": ("address", True, b"", random.Random(0).randbytes(512)),
}


def open_connection(context, address, first_bytes):
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
    if context:
        connection = context.wrap_socket(connection, server_hostname=host)
    connection.sendall(first_bytes)
    connection.setblocking(False)
    return connection


def send_bytes(run, behavior, addresses, duration):
    """It never reads, and replaces each connection that the node closes."""
    _, uses_tls, first_bytes, repeated_bytes = BEHAVIORS[behavior]
    context = run.cluster.create_tls_context() if uses_tls else None
    connections = [None] * CONNECTION_COUNT
    end_time = get_time() + duration
    while get_time() < end_time:
        for index in (index for index in range(CONNECTION_COUNT) if get_time() < end_time):
            try:
                connections[index] = connections[index] or open_connection(
                    context, addresses[index % len(addresses)], first_bytes)
                with contextlib.suppress(BlockingIOError, ssl.SSLWantWriteError):
                    connections[index].send(repeated_bytes)
            except OSError:
                connections[index] = None
            time.sleep(0.001)  # The recorder's other clients share its cores.


def run_misbehaving_clients(run, generator):
    while not run.are_faults_finished.wait(generator.uniform(10, 40) * run.time_scale):
        behavior = generator.choice(list(BEHAVIORS))
        nodes = generator.sample(generator.choice([run.cluster.controllers, run.cluster.relays]), 2)
        run.write_event("fault_start", role="client", fault=behavior, nodes=[node.name for node in nodes],
                        exited_nodes=[])
        run.call_in_process(send_bytes, behavior, [getattr(node, BEHAVIORS[behavior][0]) for node in nodes],
                            generator.uniform(2, 6))
        run.write_event("fault_end", role="client")
