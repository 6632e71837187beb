"""Tests after the last fault whether each stream's standby holds it. recovery_checks.py judges the result."""
import contextlib
import socket
import struct
import time

import partitions
from faults import inject_process_fault, record_fault
from record_format import FAILOVER_TEST_SECONDS

MESSAGE_HEADER = struct.Struct("<IHH")
PING_TYPE, PONG_TYPE = 0x0101, 0x0102
# The protobuf encodings of the key of Ping.stream_id, and of Pong.has_stream = true.
STREAM_ID_KEY, HAS_STREAM_FIELD = b"\x09", b"\x10\x01"
# A publisher connects to its new standby within 2.25 s, and the leader rebalances after 1 s.
SETTLING_SECONDS = 5


def request_has_stream(cluster, address, stream_id):
    """Asks as a publisher does before a move: whether the relay would accept the stream."""
    host, _, port = address.rpartition(":")
    with contextlib.suppress(OSError, struct.error), cluster.create_tls_context().wrap_socket(
            socket.create_connection((host, int(port)), 5), server_hostname=host) as connection:
        body = STREAM_ID_KEY + struct.pack("<Q", stream_id)
        connection.sendall(MESSAGE_HEADER.pack(len(body), PING_TYPE, 1) + body)
        with connection.makefile("rb") as reader:
            byte_count, message_type, _ = MESSAGE_HEADER.unpack(reader.read(MESSAGE_HEADER.size))
            return message_type == PONG_TYPE and HAS_STREAM_FIELD in reader.read(byte_count)
    return False


def probe_standbys(run):
    """A probe counts only if the leader lists the same standby before and after it."""
    leader = run.cluster.find_leader()
    relays = leader.get_json("/v1/relays")["relays"]
    streams = leader.get_json("/v1/streams")["streams"]
    # A relay's name has one address for each event loop.
    results = [any(request_has_stream(run.cluster, relay["address"], int(stream["stream_id"]))
                   for relay in relays if stream["standby"] in (relay["node_name"], relay["address"]))
               for stream in streams]
    standbys = {stream["stream_id"]: stream["standby"]
                for stream in leader.get_json("/v1/streams")["streams"]}
    for stream, has_stream in zip(streams, results):
        if standbys.get(stream["stream_id"], "") == stream["standby"]:
            run.write_event("standby_probe", stream_id=int(stream["stream_id"]), standby=stream["standby"],
                            has_stream=has_stream)


def fail_primaries(run):
    """Kills each relay while no client reaches a controller, so that only a standby can continue a stream."""
    for relay in run.cluster.relays:
        partitions.drop_client_requests(run.cluster.controllers)
        with record_fault(run, [relay], "kill"):
            run.write_event("failover_test", node=relay.name)
            inject_process_fault(run, [relay], "kill", FAILOVER_TEST_SECONDS)
            partitions.restore_links()
        time.sleep(SETTLING_SECONDS)
