"""The face HTTP API and `privacy-relay face` on a real cluster."""
import base64
import contextlib
import http.client
import json
import socket
import time

import pytest

from cluster import wait_until
from store_members import copy_disk, kill_members, replace_disk, wait_for_members

FIRST_FACE = b"first-identity-0" + bytes(range(256))
SECOND_FACE = b"second-identity0" + b"\r\n" * 2040


def send_face_request(controller, method, creator, body=None, query=""):
    token = controller.cluster.issue_token("face", creator)
    return controller.send_request(method, f"/v1/faces/{creator}{query}", body, token=token)


def read_face(controller, creator):
    """Return the reference face, or None if there is none."""
    response = send_face_request(controller, "GET", creator)
    assert response.status in (200, 404), response
    return base64.b64decode(response.json()["reference_base64"]) if response.status == 200 else None


def run_face_command(cluster, *arguments, **options):
    return cluster.run_command("face", *arguments, text=False, **options)


def register_face(cluster, creator, face):
    """Return the new version."""
    result = run_face_command(cluster, "register", "--creator", creator, "-", input=face)
    return json.loads(result.stdout)["version"]


def import_faces(cluster, faces, token=None):
    entries = [{"creator_id": str(creator), "reference_base64": base64.b64encode(face).decode()}
               for creator, face in faces.items()]
    return cluster.controllers[0].send_request(
        "POST", "/v1/faces/import", {"faces": entries}, token=token or cluster.issue_token("admin"))


@pytest.mark.sanitized
def test_command_registers_reads_and_deletes(shared_cluster, tmp_path):
    output_path = tmp_path / "face"
    assert run_face_command(shared_cluster, "get", "--creator", 1, check=False).returncode == 3
    first_version = register_face(shared_cluster, 1, FIRST_FACE)
    second_version = register_face(shared_cluster, 1, SECOND_FACE)
    result = run_face_command(shared_cluster, "get", "--creator", 1, "--output", output_path)
    assert json.loads(result.stdout)["version"] == second_version
    assert output_path.read_bytes() == SECOND_FACE
    assert output_path.stat().st_mode & 0o077 == 0

    result = run_face_command(
        shared_cluster, "delete", "--creator", 1, "--expected-version", first_version, check=False)
    assert result.returncode == 2 and f"is at version {second_version}".encode() in result.stderr
    run_face_command(shared_cluster, "delete", "--creator", 1)
    assert [read_face(controller, 1) for controller in shared_cluster.controllers] == [None] * 3


def test_command_reads_standard_input_that_cannot_be_opened_by_path(shared_cluster):
    writer, reader = socket.socketpair()
    with writer, reader:
        process = shared_cluster.start_command("face", "register", "--creator", 9001, "-", stdin=reader)
        writer.sendall(FIRST_FACE)
    assert process.wait(60) == 0
    assert read_face(shared_cluster.controllers[0], 9001) == FIRST_FACE


@pytest.mark.parametrize("content, expected_error", [
    (b"", "has 0 bytes"), (b"short", "has 5 bytes"), (bytes(4097), "takes at most 4096"),
    (bytes(16385), "longer than 16384"), (None, "cannot read")],
    ids=["empty", "short", "long_for_transform", "long", "missing"])
def test_command_refuses_a_bad_file_and_keeps_the_face(shared_cluster, tmp_path, content, expected_error):
    register_face(shared_cluster, 2, FIRST_FACE)
    if content is not None:
        (tmp_path / "face").write_bytes(content)
    result = run_face_command(shared_cluster, "register", "--creator", 2, tmp_path / "face", check=False)
    assert result.returncode == 1 and expected_error.encode() in result.stderr
    assert read_face(shared_cluster.controllers[0], 2) == FIRST_FACE


def test_write_without_a_version_is_redirected_and_can_be_retried(shared_cluster):
    first, second, third = shared_cluster.controllers
    assert send_face_request(first, "PUT", 3, FIRST_FACE).status == 200
    redirect = send_face_request(second, "PUT", 3, SECOND_FACE)
    assert redirect.status == 307
    assert read_face(third, 3) == FIRST_FACE
    query = redirect.headers["location"].removeprefix("/v1/faces/3")
    responses = [send_face_request(node, "PUT", 3, SECOND_FACE, query) for node in (second, third)]
    assert [response.status for response in responses] == [200, 200]
    assert responses[0].json() == responses[1].json()
    assert read_face(first, 3) == SECOND_FACE


def test_retry_without_a_version_is_recognized_until_seven_later_writes(shared_cluster):
    def write_face(index, controller):
        method, face = ("DELETE", None) if index % 2 else ("PUT", FIRST_FACE)
        response = send_face_request(controller, method, 33, face, f"?request_id=write-{index}")
        if response.status == 307:
            query = response.headers["location"].removeprefix("/v1/faces/33")
            response = send_face_request(controller, method, 33, face, query)
        assert response.status == 200, response
        return response.json()["version"]

    first, second, third = shared_cluster.controllers
    versions = []
    for index in range(12):
        versions.append(write_face(index, first))
        assert [write_face(earlier, second) for earlier in range(index + 1)[-7:]] == versions[-7:]
        assert read_face(third, 33) == (None if index % 2 else FIRST_FACE)
    assert len(set(versions)) == 12


@pytest.mark.sanitized
def test_bad_requests_name_the_cause_and_change_nothing(shared_cluster):
    controller = shared_cluster.controllers[0]
    version = register_face(shared_cluster, 4, FIRST_FACE)
    token = shared_cluster.issue_token("face", 4)
    cases = [
        ("/v1/faces/4", b"", token, 400, "0 bytes"),
        ("/v1/faces/4", bytes(4097), token, 400, "4097 bytes"),
        ("/v1/faces/alice", SECOND_FACE, token, 400, "creator ID"),
        (f"/v1/faces/{2**63}", SECOND_FACE, token, 400, "creator ID"),
        ("/v1/faces/4?expected_version=-1", SECOND_FACE, token, 400, "expected_version"),
        (f"/v1/faces/4?version={version}", SECOND_FACE, token, 400, "unknown query parameter 'version'"),
        ("/v1/faces/4?request_id=a%0d%0ab", SECOND_FACE, token, 400, "request_id"),
        ("/v1/faces/4?expected_version=0", SECOND_FACE, token, 409, f"version {version}"),
        ("/v1/faces/4", SECOND_FACE, None, 401, "Authorization"),
        ("/v1/faces/4", SECOND_FACE, shared_cluster.issue_token("face", 5), 403, "token"),
        ("/v1/faces/4", SECOND_FACE, shared_cluster.issue_token("publish", 4), 403, "token")]
    for path, body, case_token, expected_status, expected_error in cases:
        response = controller.send_request("PUT", path, body, token=case_token)
        assert response.status == expected_status, (path, response)
        assert expected_error in response.json()["error"]
    other_token = shared_cluster.issue_token("face", 5)
    assert controller.send_request("GET", "/v1/faces/4", token=other_token).status == 403
    assert send_face_request(controller, "GET", 4).json()["version"] == version


def test_import_adds_only_creators_that_were_never_written(shared_cluster):
    run_face_command(shared_cluster, "delete", "--creator", 100)
    faces = dict.fromkeys(range(100, 400), FIRST_FACE)
    assert import_faces(shared_cluster, faces, shared_cluster.issue_token("face", 101)).status == 403
    response = import_faces(shared_cluster, {**faces, 400: b"short"})
    assert response.status == 400 and "faces[300]" in response.json()["error"]
    for body in (b"{", b"[]", b'{"faces": [7]}', b"[" * 100_000 + b"]" * 100_000):
        assert shared_cluster.controllers[0].send_request(
            "POST", "/v1/faces/import", body, token=shared_cluster.issue_token("admin")).status == 400
    assert read_face(shared_cluster.controllers[1], 101) is None

    assert import_faces(shared_cluster, faces).json() == {"imported_count": 299, "skipped_count": 1}
    assert read_face(shared_cluster.controllers[1], 100) is None
    assert read_face(shared_cluster.controllers[2], 399) == FIRST_FACE


def test_import_skips_a_repeated_creator(shared_cluster):
    faces = [{"creator_id": "500", "reference_base64": base64.b64encode(FIRST_FACE).decode()}] * 100
    response = shared_cluster.controllers[0].send_request(
        "POST", "/v1/faces/import", {"faces": faces}, token=shared_cluster.issue_token("admin"))
    assert response.json() == {"imported_count": 1, "skipped_count": 99}


@pytest.mark.parametrize("creator, is_versioned, expected_status", [(6, True, 409), (7, False, 307)])
def test_delayed_write_cannot_undo_a_later_deletion(shared_cluster, creator, is_versioned, expected_status):
    controller = shared_cluster.controllers[0]
    version = register_face(shared_cluster, creator, FIRST_FACE)
    headers = {"Authorization": f"Bearer {shared_cluster.issue_token('face', creator)}"}
    connection = http.client.HTTPSConnection(
        controller.http_address, timeout=20, context=shared_cluster.create_tls_context())
    with contextlib.closing(connection):
        connection.connect()
        controller.pause()
        try:
            query = f"?expected_version={version}" if is_versioned else ""
            connection.request("PUT", f"/v1/faces/{creator}{query}", SECOND_FACE, headers)
            # The command tries the paused controller first.
            run_face_command(shared_cluster, "delete", "--creator", creator)
        finally:
            controller.resume()
        assert connection.getresponse().status == expected_status
    assert [read_face(node, creator) for node in shared_cluster.controllers] == [None] * 3


def test_writes_survive_a_crash_of_the_whole_cluster_and_are_stored_encrypted(start_cluster):
    cluster = start_cluster(relays=0, workers=0, settings="[registry]\nlease_ms = 2000")
    register_face(cluster, 1, FIRST_FACE)
    register_face(cluster, 2, FIRST_FACE)
    run_face_command(cluster, "delete", "--creator", 2)
    cluster.stop()
    contents = [path.read_bytes() for path in cluster.directory.glob("data/**/*.wal")]
    assert any(b"registry/0/face/" in content for content in contents)
    assert not any(FIRST_FACE[:16] in content for content in contents)
    cluster.start()
    assert read_face(cluster.controllers[1], 1) == FIRST_FACE
    assert read_face(cluster.controllers[1], 2) is None
    register_face(cluster, 2, SECOND_FACE)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_deleted_face_does_not_return_from_store_members_without_the_deletion(start_cluster, tmp_path, disk):
    cluster = start_cluster(relays=0, workers=0, settings="[registry]\nlease_ms = 2000")
    member_c, member_b, member_a = cluster.stores
    register_face(cluster, 1, FIRST_FACE)
    old_disk = copy_disk(member_b, tmp_path / "old") if disk == "old" else None
    member_c.kill()
    run_face_command(cluster, "delete", "--creator", 1)
    # The controllers restart too, so that only the disk of A has the deletion.
    kill_members([member_a, member_b, *cluster.controllers])
    replace_disk(member_b, old_disk)
    for node in [member_b, member_c, *cluster.controllers]:
        node.start()
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        assert wait_until(lambda: send_face_request(cluster.controllers[0], "GET", 1)).status == 503
        time.sleep(0.1)
    member_a.start()
    wait_for_members(cluster)
    for controller in cluster.controllers:
        controller.wait_until_ready()
        assert read_face(controller, 1) is None


def test_write_for_a_live_creator_waits_for_the_lease_of_a_paused_relay(start_cluster):
    cluster = start_cluster(settings="[registry]\nlease_ms = 3000")
    cluster.start_command("publish", "--creator", 1, "--synthetic")
    wait_until(lambda: cluster.find_leader().get_json("/v1/streams")["streams"])
    relay = cluster.relays[0]
    wait_until(lambda: register_face(cluster, 1, FIRST_FACE) and relay.get_metric("face_updates_total"))
    start_time = time.monotonic()
    relay.pause()
    register_face(cluster, 2, FIRST_FACE)
    assert sum(node.get_metric("registry_expired_pushes_total") for node in cluster.controllers) == 0
    run_face_command(cluster, "delete", "--creator", 1)
    assert time.monotonic() - start_time > 2
    assert sum(node.get_metric("registry_expired_pushes_total") for node in cluster.controllers) >= 2
