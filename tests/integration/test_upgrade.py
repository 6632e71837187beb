"""Every node is replaced as in docs/deployment.md, under streams and writes from clients of both builds.

`make build-tests` builds 933004a (release 0.3.0) and c7dc7ce. PRIVACY_RELAY_0_2_BINARY is the executable of
that release; without it, its upgrade only restarts the nodes.
"""
import base64
import contextlib
import itertools
import os
import re
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, wait_until
from controller_support import get_worker_states, list_admin_records
from test_streams import read_records

BINARY_0_2 = Path(os.environ.get("PRIVACY_RELAY_0_2_BINARY", BINARY))
STREAM_COUNT = int(os.environ.get("PRIVACY_RELAY_UPGRADE_STREAM_COUNT", 6))
IMPORTED_FACES = {creator: b"face of creator %d" % creator for creator in range(1, 301)}
FORCED_CREATOR, SHORT_STREAM_CREATOR, WRITTEN_CREATOR = 1001, 1002, 1003
SHORT_STREAM_FRAME_COUNT = 15
# The streams are black from the stop of the relays until the new ones hold a lease and the publishers resume.
MAX_BLACK_SECONDS = 20
FRAME_RATE = 30


def find_binary(release):
    if release in ("current", "0.2.0"):
        return BINARY if release == "current" else BINARY_0_2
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


def restart_together(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()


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


@pytest.mark.parametrize("release", ["0.2.0", "933004a", "c7dc7ce"])
def test_up_writes_no_key_that_released_clients_refuse(start_cluster, release):
    binary = find_binary(release)
    cluster = start_cluster(controllers=1, settings="[worker]\nslot_count = 7")
    config = tomllib.loads(cluster.config_path.read_text())
    assert config.keys() <= {"key_directory", "transforms", "controllers", "stores", "worker"}
    assert config["worker"] == {"slot_count": 7}
    cluster.run_command("publish", "--creator", 1, "--synthetic", "--frames", 5, binary=binary)


@pytest.mark.parametrize("release", ["current", "c7dc7ce", "933004a", "0.2.0"])
def test_streams_and_records_outlast_the_replacement_of_every_node(start_cluster, release):
    client_binaries = [find_binary(release), BINARY]
    cluster = start_cluster(binary=client_binaries[0], relays=3, failure_domains=3)
    # The changelog's step for the configuration.
    cluster.config_path.write_text(re.sub(r"use_openssl_cipher = .*\n", "", cluster.config_path.read_text()))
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

    cluster.binary = BINARY
    expected_faces = {**IMPORTED_FACES, 1: b""}
    black_ranges = [range(0)] * STREAM_COUNT
    remaining_nodes = cluster.controllers + cluster.stores + cluster.relays + cluster.workers
    if release == "current":
        remaining_nodes = cluster.nodes
    elif release == "0.2.0":
        remaining_nodes = cluster.workers
        restart_together(cluster.stores)
        start_sequences = count_frames()
        restart_together(cluster.controllers + cluster.relays)
        wait_until(lambda: all([record["outcome"] for record in read_records(path)[start:][-FRAME_RATE:]] ==
                               ["verified"] * FRAME_RATE
                               for (_, _, path), start in zip(streams, start_sequences)), 60)
        black_ranges = [range(start, min(end, start + MAX_BLACK_SECONDS * FRAME_RATE))
                        for start, end in zip(start_sequences, count_frames())]
    with run_clients(cluster, client_binaries, expected_faces):
        restart_in_turn(cluster, remaining_nodes)

    for (publisher, subscriber, path), first, black_range in zip(streams, first_sequences, black_ranges):
        publisher.terminate()
        summary = publisher.communicate(timeout=30)[1]
        assert (publisher.returncode, subscriber.wait(30)) == (0, 0), summary
        records = read_records(path)
        assert "moved to" in summary and f"published {len(records)} frames" in summary
        assert [record["sequence"] for record in records] == list(range(len(records)))
        black_sequences = {record["sequence"] for record in records[first:] if record["outcome"] == "black"}
        print(f"the stream has {len(black_sequences)} black frames")
        assert black_sequences <= set(black_range)
        assert len({record.get("face_version") for record in records[first:]} - {None}) == 1

    for creator, face in expected_faces.items():
        response = cluster.controllers[creator % 3].send_request("GET", f"/v1/faces/{creator}",
                                                                 token=cluster.issue_token("face", creator))
        assert response.status == (200 if face else 404)
        assert base64.b64decode(response.json().get("reference_base64", "")) == face
    overrides = list_admin_records(cluster, "overrides")
    assert overrides == [{"kind": "force-black", "target": str(FORCED_CREATOR)}]
