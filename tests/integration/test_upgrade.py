"""Every node is replaced as in deployment.md, under streams and writes from clients of both builds.

`make build-tests` builds 02fe6bb, the previous release.
"""
import base64
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, wait_until
from controller_support import get_worker_states, list_admin_records
from test_streams import read_records
from wire_client import find_stored_end

STREAM_COUNT = int(os.environ.get("PRIVACY_RELAY_UPGRADE_STREAM_COUNT", 6))
IMPORTED_FACES = {creator: b"face of creator %d" % creator for creator in range(1, 301)}
FORCED_CREATOR, SHORT_STREAM_CREATOR, WRITTEN_CREATOR, PYTHON_CREATOR, REPLACED_CREATOR = range(1001, 1006)
SHORT_STREAM_FRAME_COUNT = 15
PREVIOUS_RELEASE = "02fe6bb"
# It prints the numbers of published, received and verified frames.
PYTHON_CLIENT = """
import asyncio, sys
import privacy_relay as client

async def run_stream(config_path, creator, publish_token, subscribe_token):
    cluster, frame = client.Cluster.from_config(config_path), client.encode_frame(1, 1, bytes(256))
    stop_request = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))

    async def receive_frames():
        async with client.Subscriber(cluster, int(creator), subscribe_token, first_sequence=0) as subscriber:
            print("subscribed", flush=True)
            return [output.content is not None async for output in subscriber]

    async with client.Publisher(cluster, int(creator), publish_token, frames_per_second=10) as publisher:
        receiver, frame_count = asyncio.create_task(receive_frames()), 0
        while not stop_request.done():
            await asyncio.sleep(0.1)
            publisher.publish_frame(frame)
            frame_count += 1
    outputs = await receiver
    print(frame_count, len(outputs), sum(outputs))

asyncio.run(run_stream(*sys.argv[1:]))
"""


def find_binary(release):
    if release == "current":
        return BINARY
    path = SOURCE_DIRECTORY / "build/releases" / release / "build/release/bin/privacy-relay"
    if not path.exists():
        pytest.skip(f"requires the build of {release} by `make build-tests`")
    return path


def start_stream(cluster, binary, creator):
    """Return the publisher, the subscriber and the path of its output."""
    path = cluster.directory / f"stream-{creator}.json"
    path.unlink(missing_ok=True)
    subscriber = cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60,
                                       "--format", "json", "--output", path, binary=binary)
    publisher = cluster.start_command("publish", "--creator", creator, "--synthetic", binary=binary,
                                      stderr=subprocess.PIPE, text=True)
    return publisher, subscriber, path


def run_short_streams(cluster, binaries, is_stopped):
    """Admission and the end of a stream must work in every mix of builds."""
    for index, binary in enumerate(itertools.cycle(binaries)):
        if is_stopped.is_set():
            return
        publisher, subscriber, path = start_stream(cluster, binary, SHORT_STREAM_CREATOR + 1000 * index)
        wait_until(lambda: len(read_records(path)) >= SHORT_STREAM_FRAME_COUNT, 60)
        publisher.terminate()
        summary = publisher.communicate(timeout=60)[1]
        assert (publisher.returncode, subscriber.wait(60)) == (0, 0), summary


def write_faces(cluster, binaries, is_stopped):
    """Return the last acknowledged face."""
    for index, binary in enumerate(itertools.cycle(binaries)):
        face = f"written face {index:08}"
        cluster.run_command("face", "register", "--creator", WRITTEN_CREATOR, "-", input=face, binary=binary)
        if is_stopped.wait(0.2):
            return face.encode()


def restart_in_turn(cluster, nodes):
    for node in nodes:
        assert node.drain() == 0
        node.start()
        node.wait_until_ready()
        if node.role == "worker":
            wait_until(lambda: get_worker_states(cluster.find_leader()).get(node.name) == "healthy")


def start_python_stream(cluster, release):
    checkout = SOURCE_DIRECTORY if release == "current" else SOURCE_DIRECTORY / "build/releases" / release
    tokens = [cluster.issue_token(action, PYTHON_CREATOR) for action in ("publish", "subscribe")]
    process = subprocess.Popen(
        [sys.executable, "-B", "-c", PYTHON_CLIENT, cluster.config_path, str(PYTHON_CREATOR), *tokens],
        env={**os.environ, "PYTHONPATH": str(checkout / "clients/python")},
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert process.stdout.readline() == "subscribed\n"
    return process


def replace_suspended_stream(cluster, binary):
    """Return the suspended publisher. The stream that has replaced it has ended."""
    publisher, subscriber, path = start_stream(cluster, binary, REPLACED_CREATOR)
    wait_until(lambda: read_records(path), 60)
    publisher.send_signal(signal.SIGSTOP)
    cluster.run_command("publish", "--creator", REPLACED_CREATOR, "--synthetic", "--frames", 3, binary=binary)
    assert subscriber.wait(30) == 1
    return publisher


@contextlib.contextmanager
def run_clients(cluster, binaries, expected_faces):
    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(is_stopped.set)
        short_streams, last_face = (executor.submit(function, cluster, binaries, is_stopped)
                                    for function in (run_short_streams, write_faces))
        yield
    short_streams.result()
    expected_faces[WRITTEN_CREATOR] = last_face.result()


def test_up_writes_no_key_that_released_clients_refuse(start_cluster):
    binary = find_binary(PREVIOUS_RELEASE)
    cluster = start_cluster(controllers=1, settings="[worker]\nslot_count = 7")
    config = tomllib.loads(cluster.config_path.read_text())
    assert config.keys() <= {"key_directory", "transforms", "controllers", "stores", "worker"}
    assert config["worker"] == {"slot_count": 7}
    cluster.run_command("publish", "--creator", 1, "--synthetic", "--frames", 5, binary=binary)


@pytest.mark.parametrize("release", ["current", PREVIOUS_RELEASE])
def test_streams_and_records_outlast_the_replacement_of_every_node(start_cluster, release):
    client_binaries = [find_binary(release), BINARY]
    cluster = start_cluster(binary=client_binaries[0], relays=3, failure_domains=3)
    faces = [{"creator_id": str(creator), "reference_base64": base64.b64encode(face).decode()}
             for creator, face in IMPORTED_FACES.items()]
    assert cluster.find_leader().send_request("POST", "/v1/faces/import", {"faces": faces},
                                              token=cluster.issue_token("admin")).status == 200
    cluster.run_command("face", "delete", "--creator", 1)
    cluster.run_command("admin", "force-black", FORCED_CREATOR)
    streams = [start_stream(cluster, client_binaries[creator % 2], creator)
               for creator in range(1, STREAM_COUNT + 1)]

    def count_frames():
        return [len(read_records(path)) for _, _, path in streams]
    wait_until(lambda: min(count_frames()) >= 30, 60)
    first_sequences = count_frames()
    replaced_publisher = replace_suspended_stream(cluster, client_binaries[0])
    python_client = start_python_stream(cluster, release)

    cluster.binary = BINARY
    expected_faces = {**IMPORTED_FACES, 1: b""}
    nodes = cluster.controllers + cluster.stores + cluster.relays + cluster.workers
    with run_clients(cluster, client_binaries, expected_faces):
        restart_in_turn(cluster, cluster.nodes if release == "current" else nodes)

    frame_counts = python_client.communicate(timeout=30)[0].split()
    assert python_client.returncode == 0 and frame_counts == frame_counts[:1] * 3
    assert find_stored_end(cluster, cluster.find_leader(), REPLACED_CREATOR) == 3
    replaced_publisher.send_signal(signal.SIGCONT)
    assert "STREAM_REPLACED" in replaced_publisher.communicate(timeout=30)[1]

    for (publisher, subscriber, path), first in zip(streams, first_sequences):
        publisher.terminate()
        summary = publisher.communicate(timeout=30)[1]
        assert (publisher.returncode, subscriber.wait(30)) == (0, 0), summary
        records = read_records(path)
        assert "moved to" in summary and f"published {len(records)} frames" in summary
        assert [record["sequence"] for record in records] == list(range(len(records)))
        assert [record["sequence"] for record in records[first:] if record["outcome"] == "black"] == []
        assert len({record.get("face_version") for record in records[first:]} - {None}) == 1

    for creator, face in expected_faces.items():
        response = cluster.controllers[creator % 3].send_request("GET", f"/v1/faces/{creator}",
                                                                 token=cluster.issue_token("face", creator))
        assert response.status == (200 if face else 404)
        assert base64.b64decode(response.json().get("reference_base64", "")) == face
    overrides = list_admin_records(cluster, "overrides")
    assert overrides == [{"kind": "force-black", "target": str(FORCED_CREATOR)}]
