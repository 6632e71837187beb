"""Field cases: clients that could exhaust a node's memory, descriptors or log."""
import base64
import contextlib
import ctypes
import fcntl
import hmac
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import wait_until
from test_streams import create_frame
from wire_client import FRAME_RATE, Connection, ServerError, Stream, Viewer

STREAM_COUNT = int(os.environ.get("PRIVACY_RELAY_STREAM_COUNT", 1500))
CREATOR_COUNT = int(os.environ.get("PRIVACY_RELAY_CREATOR_COUNT", STREAM_COUNT))
# Nodes remember a closed stream for a fixed time, so their steady-state memory depends on this rate.
MAX_STREAMS_PER_SECOND = 200
CLOSED_STREAM_RETENTION_SECONDS = 5.5
# A controller caches the record of each creator, up to 64 MiB at this size (docs/design/registry.md).
CACHE_ENTRY_BYTES = 320
MIB = 1 << 20
PR_SET_THP_DISABLE = 41


@pytest.fixture
def cluster(start_cluster):
    """A cluster without transparent huge pages, with which RssAnon would change in steps of 2 MiB."""
    def set_huge_pages_disabled(is_disabled):
        arguments = map(ctypes.c_ulong, (is_disabled, 0, 0, 0))
        assert ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, *arguments) == 0

    # Child processes inherit the flag.
    set_huge_pages_disabled(True)
    try:
        return start_cluster()
    finally:
        set_huge_pages_disabled(False)


def read_process_status(node, field):
    return int(re.search(rf"^{field}:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text(), re.M)[1])


def get_memory_bytes(node):
    assert read_process_status(node, "THP_enabled") == 0
    return 1024 * read_process_status(node, "RssAnon")


def get_cache_bytes(node):
    entry_count = node.get_metric("registry_cached_faces") if node.role == "controller" else 0
    return CACHE_ENTRY_BYTES * int(entry_count)


def list_metric_series(node):
    lines = node.send_request("GET", "/metrics").body.decode().splitlines()
    return {line.rpartition(" ")[0] for line in lines if not line.startswith("#")}


def test_viewer_that_stops_reading_is_disconnected_and_delays_no_other(cluster):
    frame = create_frame(0, 32, 16)
    stream = Stream(cluster, 1, frame_bytes=len(frame))
    first_sequence = stream.publish_until_verified(frame)
    initial_bytes = get_memory_bytes(stream.relay)
    slow_viewer = Viewer(cluster, stream.placement, stream.relay.address, first_sequence)
    while "SLOW_SUBSCRIBER" not in stream.relay.log_path.read_text():
        assert len(stream.inputs) < 30 * FRAME_RATE, "the relay still serves the slow viewer"
        stream.publish_frames([frame] * 10)
    disconnect_bytes = get_memory_bytes(stream.relay)
    stream.publish_frames([frame] * 90)
    assert disconnect_bytes - initial_bytes < 6 * FRAME_RATE * len(frame) + 8 * MIB
    assert get_memory_bytes(stream.relay) - disconnect_bytes < 30 * len(frame)
    stream.finish()
    stream.assert_on_time(first_sequence)

    with pytest.raises(ServerError, match="SLOW_SUBSCRIBER: the subscriber is too far behind"):
        slow_viewer.read_outputs()
    sequences = [output.sequence for output in slow_viewer.outputs]
    assert sequences == list(range(first_sequence, slow_viewer.next_sequence))


def send_malformed_message(relay):
    with contextlib.closing(Connection(relay.cluster, relay.address)) as connection:
        connection.send_body("InputFrame", b"short")
        with pytest.raises(ServerError, match="MALFORMED"):
            connection.receive_message()


def test_invalid_frames_are_counted_and_delay_nothing_while_the_log_is_blocked(cluster):
    invalid_frame_count, malformed_message_count = 10_000, 700
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as log_reader, open(write_descriptor, "wb", buffering=0) as log_writer:
        log_writer.write(b"\n" * fcntl.fcntl(log_writer, fcntl.F_GETPIPE_SZ))
        start_time = time.monotonic()
        for relay in cluster.relays:
            relay.kill()
            relay.start(output=log_writer)
        log_writer.close()
        for relay in cluster.relays:
            relay.wait_until_ready()
        wait_until(lambda: cluster.find_leader().get_json("/v1/status")["ready_relay_count"] == 2)

        # Each relay has a valid stream, so one of them shares a relay with the invalid streams.
        valid_streams = {}
        for creator in range(1, 20):
            stream = Stream(cluster, creator)
            valid_streams.setdefault(stream.relay, stream)
            if len(valid_streams) == len(cluster.relays):
                break
        frame = create_frame(0, 1, 1)
        invalid_frames = [b"JUNK" + frame[4:], frame[:-1], frame + b"\0", frame[:-1] + bytes([frame[-1] ^ 1])]
        with contextlib.ExitStack() as stack:
            for stream in valid_streams.values():
                stack.enter_context(stream.publish_in_background())
            # 500 frames are within the burst allowance of 5 s.
            for creator in range(100, 100 + invalid_frame_count // 500):
                stream = Stream(cluster, creator, frame_rate=110)
                stream.publish_frames(invalid_frames * 125, interval=0)
                assert {output.black_reason for output in stream.finish()} == {"invalid_input"}
            # An invalid frame is not logged, but a malformed message is.
            relay = stream.relay
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(send_malformed_message, [relay] * malformed_message_count))

        wait_until(lambda: invalid_frame_count == sum(
            node.get_metric("black_frames_total", reason="invalid_input") for node in cluster.relays))
        assert relay.get_metric("client_errors_total", code="malformed") == malformed_message_count
        with ThreadPoolExecutor() as executor:
            log = executor.submit(log_reader.read)
            for node in cluster.relays:
                node.drain()
    # docs/reference/configuration.md: a burst of 500 lines, and then 20 lines per second.
    line_count = log.result().count(f'"level":"info","node":"{relay.name}"'.encode())
    assert 500 <= line_count <= 500 + 20 * (time.monotonic() - start_time)


def create_token_issuer(cluster):
    """Return a function from a creator ID to a publish token. `privacy-relay token` takes too long."""
    def encode_base64(content):
        return base64.urlsafe_b64encode(content).decode().rstrip("=")
    header, claims, _ = cluster.issue_token("publish", 1).split(".")
    claims = json.loads(base64.urlsafe_b64decode(claims + "=="))
    key = bytes.fromhex((cluster.key_directory / "token-publish.secret").read_text())

    def issue_token(creator):
        content = f"{header}.{encode_base64(json.dumps({**claims, 'sub': str(creator)}).encode())}"
        return f"{content}.{encode_base64(hmac.digest(key, content.encode(), 'sha256'))}"
    return issue_token


def test_memory_descriptors_and_metric_series_level_off_while_streams_open_and_close(cluster):
    issue_token = create_token_issuer(cluster)
    leader, frame, thread_count = cluster.find_leader(), create_frame(0), 16
    nodes = cluster.controllers + cluster.relays + cluster.workers

    def run_streams(creators):
        with contextlib.closing(Connection(cluster, leader.address)) as controller:
            for creator in creators:
                next_start_time = time.monotonic() + thread_count / MAX_STREAMS_PER_SECOND
                token = issue_token(creator)
                placement = controller.request_placement(token, creator, frame_rate=1)
                with contextlib.closing(Connection(cluster, placement.primary.address)) as relay:
                    relay.open_stream(token, placement)
                    relay.send_frame(0, frame)
                    relay.end_stream(1)
                time.sleep(max(0, next_start_time - time.monotonic()))

    batch_size = max(500, STREAM_COUNT // 10)
    samples = []
    for first_index in range(0, STREAM_COUNT, batch_size):
        creators = [1 + index % CREATOR_COUNT for index in range(first_index, first_index + batch_size)]
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(run_streams, [creators[index::thread_count] for index in range(thread_count)]))
        time.sleep(CLOSED_STREAM_RETENTION_SECONDS)
        # FDSize is the size of the descriptor table. Only root can list the descriptors of a node.
        samples.append({node: (get_memory_bytes(node), get_cache_bytes(node),
                               read_process_status(node, "FDSize"), len(list_metric_series(node)))
                        for node in nodes})
        print(f"memory, cache, FDSize and series after {first_index + batch_size} streams: {samples[-1]}")

    for node in nodes:
        memory_growth, cache_growth, descriptor_growth, series_growth = (
            last - middle for middle, last in zip(samples[len(samples) // 2 - 1][node], samples[-1][node]))
        # A controller also keeps the ends of the last 200,000 streams.
        assert memory_growth - cache_growth < (2 * MIB if node.role == "controller" else MIB), node
        assert descriptor_growth == 0 and series_growth == 0, node
    for relay in cluster.relays:
        wait_until(lambda: relay.get_metric("relay_streams") == 0)
        assert relay.get_metric("relay_client_connections") == 0
    assert leader.get_metric("admitted_streams") == 0
