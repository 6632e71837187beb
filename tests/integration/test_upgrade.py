"""Every node is replaced in turn, under streams and face writes from clients of both builds.

PRIVACY_RELAY_PREVIOUS_BINARY is the executable of an earlier release. Without it, nodes are only restarted.
"""
import base64
import contextlib
import itertools
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import BINARY, wait_until
from controller_support import get_worker_states, list_admin_records
from test_streams import read_records

PREVIOUS_BINARY = Path(os.environ.get("PRIVACY_RELAY_PREVIOUS_BINARY", BINARY))
STREAM_COUNT = int(os.environ.get("PRIVACY_RELAY_UPGRADE_STREAM_COUNT", 6))
IMPORTED_FACES = {creator: b"face of creator %d" % creator for creator in range(1, 301)}
FORCED_CREATOR, SHORT_STREAM_CREATOR, WRITTEN_CREATOR = 1001, 1002, 1003
SHORT_STREAM_FRAME_COUNT = 15
ROLES = ["store", "controller", "relay", "worker"]
CASES = {"stores_first": (PREVIOUS_BINARY, BINARY, ROLES)}
if PREVIOUS_BINARY != BINARY:
    CASES.update(workers_first=(PREVIOUS_BINARY, BINARY, ROLES[::-1]),
                 rollback=(BINARY, PREVIOUS_BINARY, ROLES))


def start_stream(cluster, binary, creator):
    """Return the publisher, the subscriber and the path of its output."""
    path = cluster.directory / f"stream-{creator}.json"
    path.unlink(missing_ok=True)
    subscriber = cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60,
                                       "--format", "json", "--output", path, binary=binary)
    publisher = cluster.start_command("publish", "--creator", creator, "--synthetic", binary=binary,
                                      stderr=subprocess.PIPE, text=True)
    return publisher, subscriber, path


def run_short_streams(cluster, is_stopped):
    """Admission and the end of a stream must work in every mix of builds."""
    for index, binary in enumerate(itertools.cycle([PREVIOUS_BINARY, BINARY])):
        if is_stopped.is_set():
            return
        publisher, subscriber, path = start_stream(cluster, binary, SHORT_STREAM_CREATOR + 1000 * index)
        wait_until(lambda: len(read_records(path)) >= SHORT_STREAM_FRAME_COUNT, 60)
        publisher.terminate()
        summary = publisher.communicate(timeout=60)[1]
        assert (publisher.returncode, subscriber.wait(60)) == (0, 0), summary


def write_faces(cluster, is_stopped):
    """Return the last acknowledged face."""
    for index, binary in enumerate(itertools.cycle([PREVIOUS_BINARY, BINARY])):
        face = f"written face {index:08}"
        cluster.run_command("face", "register", "--creator", WRITTEN_CREATOR, "-", input=face, binary=binary)
        if is_stopped.wait(0.2):
            return face.encode()


@pytest.mark.parametrize("old_binary, new_binary, roles", CASES.values(), ids=CASES)
def test_rolling_upgrade_blanks_nothing_and_keeps_every_record(start_cluster, old_binary, new_binary, roles):
    cluster = start_cluster(binary=old_binary, relays=3, failure_domains=3)
    faces = [{"creator_id": str(creator), "reference_base64": base64.b64encode(face).decode()}
             for creator, face in IMPORTED_FACES.items()]
    assert cluster.find_leader().send_request("POST", "/v1/faces/import", {"faces": faces},
                                              token=cluster.issue_token("admin")).status == 200
    cluster.run_command("face", "delete", "--creator", 1)
    cluster.run_command("admin", "force-black", FORCED_CREATOR)
    streams = [start_stream(cluster, [PREVIOUS_BINARY, BINARY][creator % 2], creator)
               for creator in range(1, STREAM_COUNT + 1)]

    def count_frames():
        return [len(read_records(path)) for _, _, path in streams]
    wait_until(lambda: min(count_frames()) >= 30, 60)
    first_sequences = count_frames()

    cluster.binary = new_binary
    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(is_stopped.set)
        short_streams, last_face = (executor.submit(function, cluster, is_stopped)
                                    for function in (run_short_streams, write_faces))
        for node in sorted(cluster.nodes, key=lambda node: roles.index(node.role)):
            assert node.drain() == 0
            node.start()
            node.wait_until_ready()
            if node.role == "worker":
                wait_until(lambda: get_worker_states(cluster.find_leader()).get(node.name) == "healthy")
            print(f"restarted {node.name} at frame {count_frames()[0]}")
    short_streams.result()

    for (publisher, subscriber, path), first_sequence in zip(streams, first_sequences):
        publisher.terminate()
        summary = publisher.communicate(timeout=30)[1]
        assert (publisher.returncode, subscriber.wait(30)) == (0, 0), summary
        records = read_records(path)
        assert "moved to" in summary and f"published {len(records)} frames" in summary
        assert [record["sequence"] for record in records] == list(range(len(records)))
        assert [record for record in records[first_sequence:] if record["outcome"] == "black"] == []
        assert len({record["face_version"] for record in records[first_sequence:]}) == 1

    expected_faces = {**IMPORTED_FACES, 1: b"", WRITTEN_CREATOR: last_face.result()}
    for creator, face in expected_faces.items():
        response = cluster.controllers[creator % 3].send_request("GET", f"/v1/faces/{creator}",
                                                                 token=cluster.issue_token("face", creator))
        assert response.status == (200 if face else 404)
        assert base64.b64decode(response.json().get("reference_base64", "")) == face
    overrides = list_admin_records(cluster, "overrides")
    assert overrides == [{"kind": "force-black", "target": str(FORCED_CREATOR)}]
