"""Tests whether each stream's standby holds it. recovery_checks.py judges the result."""
import contextlib
import socket
import struct
import time

import partitions
from faults import inject_process_fault, record_fault
from record_format import FAILOVER_TEST_SECONDS, get_time
from registry_workload import REQUEST_ERRORS

MESSAGE_HEADER = struct.Struct("<IHH")
PING_TYPE, PONG_TYPE = 0x0101, 0x0102
# The protobuf encodings of the key of Ping.stream_id, and of Pong.has_stream = true.
STREAM_ID_KEY, HAS_STREAM_FIELD = b"\x09", b"\x10\x01"
# A publisher connects to its new standby within 2.25 s, and the leader rebalances after 1 s.
SETTLING_SECONDS = 5
PROBE_TIMEOUT_SECONDS = 2


def request_has_stream(cluster, address, stream_id):
    """Asks as a publisher does before a move: whether the relay would accept the stream."""
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), PROBE_TIMEOUT_SECONDS)
    with cluster.create_tls_context().wrap_socket(connection, server_hostname=host) as connection:
        body = STREAM_ID_KEY + struct.pack("<Q", stream_id)
        connection.sendall(MESSAGE_HEADER.pack(len(body), PING_TYPE, 1) + body)
        with connection.makefile("rb") as reader:
            byte_count, message_type, _ = MESSAGE_HEADER.unpack(reader.read(MESSAGE_HEADER.size))
            return message_type == PONG_TYPE and HAS_STREAM_FIELD in reader.read(byte_count)


def probe_standbys(run, leader):
    """A probe counts only if the leader lists the same standby before it and 0.5 s after it."""
    def request_list(name):
        token = run.cluster.issue_token("admin")
        return leader.send_request("GET", f"/v1/{name}", token=token, timeout=2).json()[name]

    def is_held(stream):
        """A relay's name has one address for each event loop."""
        return any(request_has_stream(run.cluster, relay["address"], int(stream["stream_id"]))
                   for relay in relays if relay["node_name"] == stream["standby"])

    start_time = get_time()
    relays, streams = request_list("relays"), request_list("streams")
    results = [is_held(stream) for stream in streams]
    time.sleep(0.5)  # The leader lists a new standby before that has confirmed the assignment.
    results = [result or is_held(stream) for stream, result in zip(streams, results)]
    standbys = {stream["stream_id"]: stream["standby"] for stream in request_list("streams")}
    for stream, has_stream in zip(streams, results):
        if standbys.get(stream["stream_id"], "") == stream["standby"]:
            run.write_event("standby_probe", start_time=start_time, stream_id=int(stream["stream_id"]),
                            standby=stream["standby"], has_stream=has_stream)


def probe_final_standbys(run):
    probe_standbys(run, run.cluster.find_leader())


def run_standby_probes(run, generator):
    """A follower has no list of streams, and a faulty node may not answer."""
    while not run.are_faults_finished.wait(generator.uniform(0.5, 2)):
        with contextlib.suppress(KeyError, struct.error, *REQUEST_ERRORS):
            probe_standbys(run, generator.choice(run.cluster.controllers))


def fail_primaries(run):
    """Kills each relay while no client reaches a controller, so that only a standby can continue a stream."""
    for relay in run.cluster.relays:
        partitions.drop_client_requests(run.cluster.controllers)
        with record_fault(run, [relay], "kill"):
            run.write_event("failover_test", node=relay.name)
            inject_process_fault(run, [relay], "kill", FAILOVER_TEST_SECONDS)
            partitions.restore_links()
        time.sleep(SETTLING_SECONDS)
