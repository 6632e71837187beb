"""Enrollment from photographs, and guests, against real clusters."""
import base64
import io
import json
import os
import socket
import struct
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

import pytest
from PIL import Image, ImageFilter

from api_support import send_backend_request
from cluster import wait_until
from conftest import create_cluster_factory
from gateway_support import FRAME_RATE, Gateway, read_pictures, requires_mediamtx, write_scene_clip
from python_client_support import client, create_client, run_test
from test_backup import replace_store, start_nodes, wait_for_record
from video_support import IMAGE_DIRECTORY, MODEL_DIRECTORY, YUNET_DIRECTORY, get_video_options, requires_model

from clip import load_sprite

FACE = "/v1/faces/{creator}"
GUESTS = FACE + "/guests"
GUEST = GUESTS + "/{guest}"
CREATOR_PATH, GUEST_PATH = IMAGE_DIRECTORY / "collins.jpg", IMAGE_DIRECTORY / "hopper.jpg"
FRAME_DEADLINE = timedelta(milliseconds=140)
MODEL_OPTIONS = ({"model_directory": YUNET_DIRECTORY, "detector": "sface"} if YUNET_DIRECTORY else
                 {"model_directory": MODEL_DIRECTORY})


@pytest.fixture(scope="module")
def enroller(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as factory:
        options = {**get_video_options(**MODEL_OPTIONS), "workers": 0, "relays": 0}
        yield factory(**options, up_arguments=["--enroller"]).get_node("enroller-0")


def encode_image(image, image_format="JPEG"):
    file = io.BytesIO()
    image.save(file, image_format)
    return file.getvalue()


def compose_photograph(*faces):
    """Each face is a portrait's name, its width and the x of its center."""
    photograph = Image.new("RGB", (960, 480), (180, 175, 172))
    for name, width, center_x in faces:
        sprite = load_sprite(name, width)
        photograph.paste(sprite, (center_x - width, 240 - width), sprite)
    return photograph


def encode_png_header(side):
    def encode_chunk(content):
        return struct.pack(">I", len(content) - 4) + content + struct.pack(">I", zlib.crc32(content))
    chunks = [b"IHDR" + struct.pack(">IIBBBBB", side, side, 8, 2, 0, 0, 0),
              b"IDAT" + zlib.compress(bytes(99)), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(encode_chunk, chunks))


def create_reference(value, model_id=1):
    return b"EMB1" + struct.pack("<Q128f", model_id, *[value] * 128)


@requires_model
@pytest.mark.cpu_intensive
def test_curl_registers_several_photographs_and_none_is_kept(enroller, tmp_path):
    cluster, marker = enroller.cluster, os.urandom(16).hex().encode()
    content = CREATOR_PATH.read_bytes()
    (tmp_path / "1.jpg").write_bytes(content[:2] + b"\xff\xfe\0\x22" + marker + content[2:])
    compose_photograph(("collins", 150, 480)).save(tmp_path / "2.webp", quality=95)
    versions = []
    for _ in range(2):  # The second request is redirected.
        result = subprocess.run(
            ["curl", "--silent", "--fail-with-body", "--location", "--noproxy", "*", "--request", "PUT",
             "--cacert", cluster.key_directory / "ca.crt", "--oauth2-bearer", cluster.issue_token("backend"),
             "--form", "photograph=@1.jpg", "--form", "photograph=@2.webp",
             f"https://{enroller.http_address}/v1/faces/1"],
            cwd=tmp_path, stdout=subprocess.PIPE, timeout=200)
        assert result.returncode == 0, result.stdout
        versions.append(int(json.loads(result.stdout)["version"]))
    face = send_backend_request(cluster.controllers[0], "GET", FACE, creator=1).json()
    assert versions[0] < versions[1] == int(face["version"])
    assert 2 * 512 < len(base64.b64decode(face["reference_base64"])) < 3 * 512
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert not [path for path in paths if marker in path.read_bytes()]
    policies = [os.sched_getscheduler(int(name)) for name in os.listdir(f"/proc/{enroller.pid}/task")]
    assert policies.count(os.SCHED_IDLE) >= 2


@requires_model
@pytest.mark.cpu_intensive
def test_refusal_names_its_cause_and_photograph(enroller):
    content = CREATOR_PATH.read_bytes()
    blurred = compose_photograph(("collins", 200, 480)).filter(ImageFilter.GaussianBlur(6))
    cases = [([encode_image(compose_photograph())], "no_face", 0),
             ([encode_image(compose_photograph(("collins", 150, 300), ("hopper", 150, 660)))],
              "multiple_faces", 0),
             ([encode_image(compose_photograph(("collins", 150, 160)))], "off_center", 0),
             ([encode_image(blurred)], "blurred", 0),
             ([content, GUEST_PATH.read_bytes()], "different_persons", 1),
             ([content, b"#EXTM3U\nfile:other.jpg\n"], "unsupported_format", 1),
             ([content[:200]], "undecodable", 0),
             ([encode_png_header(30_000)], "undecodable", 0)]
    faces = create_client(client.FaceRegistry, enroller.cluster, 2, "backend", timeout=80)
    for photographs, expected_cause, expected_index in cases:
        with pytest.raises(client.RefusalError) as error:
            run_test(faces.enroll_face(photographs))
        assert (error.value.cause, error.value.photograph_index) == (expected_cause, expected_index)
    assert send_backend_request(enroller, "PUT", FACE, creator=2).json()["cause"] == "photograph_count"
    other_token = enroller.cluster.issue_token("backend", 3)
    assert send_backend_request(enroller, "PUT", FACE, content, token=other_token, creator=2).status == 403
    response = send_backend_request(enroller.cluster.controllers[0], "PUT", FACE, content[:9000], creator=2)
    assert response.status == 400 and "enroller" in response.json()["error"]
    assert run_test(faces.get_face()).version == 0

    # The header suffices for the refusal of an oversized body.
    host, port = enroller.http_address.split(":")
    with enroller.cluster.create_tls_context().wrap_socket(socket.create_connection((host, port), 10),
                                                           server_hostname=host) as connection:
        connection.sendall(b"PUT /v1/faces/2 HTTP/1.1\r\nhost: a\r\ncontent-length: 25165825\r\n\r\n")
        assert connection.recv(100).startswith(b"HTTP/1.1 413")


@pytest.mark.sanitized
def test_concurrent_and_delayed_changes_of_guests_lose_nothing(start_cluster):
    cluster = start_cluster(relays=0, workers=0, settings='verifier = "regions"')
    controller = cluster.controllers[0]

    def change_guest(guest, method="PUT", node=controller, model_id=1, **query):
        body = create_reference(0.5, model_id) if method == "PUT" else None
        return send_backend_request(node, method, GUEST, body, query, creator=1, guest=guest)

    def list_guests():
        guests = send_backend_request(controller, "GET", GUESTS, creator=1).json()["guests"]
        return sorted(guest["guest_id"] for guest in guests)

    assert change_guest("a").json()["cause"] == "creator_not_registered"
    assert change_guest("a", "DELETE").json()["cause"] == "unknown_guest"
    assert send_backend_request(controller, "GET", GUESTS, creator=1).json()["version"] == "0"
    assert send_backend_request(controller, "PUT", FACE, create_reference(0.1), creator=1).status == 200
    assert change_guest("a", model_id=2).json()["cause"] == "model_mismatch"
    for guest, query in [("a%0Ab", {}), ("a" * 65, {}), ("a", {"expires_at": 1}), ("a", {"expires": 1})]:
        assert change_guest(guest, **query).status == 400, (guest, query)
    with ThreadPoolExecutor(8) as executor:
        def change_concurrently(changes):
            return sorted(executor.map(lambda change, node: change_guest(*change, node).status, changes,
                                       cluster.controllers * 3))
        assert change_concurrently([(guest, "PUT") for guest in "abcde"]) == [200] * 5
        assert list_guests() == list("abcde") and change_guest("f").json()["cause"] == "too_many_guests"
        assert change_guest("e", "DELETE").status == 200
        assert change_concurrently([("a", "DELETE"), ("b", "DELETE"), ("f", "PUT")]) == [200] * 3
    assert send_backend_request(controller, "PUT", FACE, create_reference(0.2), creator=1).status == 200
    assert list_guests() == list("cdf")

    # Neither the retry of an applied addition nor a delayed one undoes a revocation.
    version = change_guest("g", request_id="first").json()["version"]
    for _ in range(2):
        assert change_guest("g", "DELETE", request_id="second").status == 200
        assert change_guest("G", "DELETE", request_id="third").status == 404
    assert change_guest("g", request_id="first").json()["version"] == version
    assert change_guest("g", expected_version=version).status == 409
    target = controller.send_request("PUT", "/v1/faces/1/guests/h", create_reference(0.5),
                                     token=cluster.issue_token("backend")).headers["Location"]
    assert change_guest("h", "DELETE").status == 404
    assert controller.send_request("PUT", target, create_reference(0.5),
                                   token=cluster.issue_token("backend")).status == 307
    assert list_guests() == list("cdf")

    expiry = int(time.time()) + 3600
    assert change_guest("c", expires_at=expiry).status == 200
    cluster.run_command("backup", "--output", cluster.directory / "backup")
    mistyped = cluster.run_command("guest", "revoke", "--creator", 1, "--guest", "dd", check=False)
    assert mistyped.returncode == 1 and "no guest with the ID dd" in mistyped.stderr
    cluster.run_command("guest", "revoke", "--creator", 1, "--guest", "d")
    version = change_guest("i").json()["version"]
    wait_for_record(cluster, int(version))
    replace_store(cluster)
    summary = json.loads(cluster.run_command("restore", "--input", cluster.directory / "backup").stdout)
    assert (summary["lost_creator_ids"], summary["lost_guest_creator_ids"]) == ([], ["1"])
    start_nodes(cluster)
    wait_until(lambda: send_backend_request(controller, "GET", GUESTS, creator=1).status == 200)
    assert list_guests() == list("cf")
    guests = map(json.loads, cluster.run_command("guest", "list", "--creator", 1).stdout.splitlines())
    assert [datetime.fromisoformat(guest["expires_at"]).timestamp() for guest in guests
            if guest["expires_at"]] == [expiry]
    cluster.run_command("face", "delete", "--creator", 1)
    assert list_guests() == []


@requires_model
@requires_mediamtx
@pytest.mark.cpu_intensive
def test_guest_is_shown_through_the_gateway_until_revoked_or_expired(start_cluster, tmp_path, receiver):
    write_scene_clip(tmp_path / "clip.mp4")
    # One relay has no lease group, so its own lease must outlast the pause of the controller.
    settings = f"max_stream_count = 1\n[registry]\nlease_ms = 60000\n{receiver.settings}"
    gateway = Gateway(start_cluster, settings, **MODEL_OPTIONS, up_arguments=["--enroller"])
    cluster, start_time = gateway.cluster, datetime.now(timezone.utc)
    faces = create_client(client.FaceRegistry, cluster, 42, "backend", timeout=80)
    streams = create_client(client.CreatorStreams, cluster, 42, "backend")
    phone = gateway.start_phone(tmp_path / "clip.mp4")
    receiver.wait_for_event("stream.creator_hidden", 42)
    gateway.offer_phone(tmp_path / "clip.mp4", gateway.format_push_url(43))
    assert "max_stream_count" in receiver.wait_for_event("stream.refused", 43).data["description"]
    run_test(faces.enroll_face([CREATOR_PATH.read_bytes()]))
    receiver.wait_for_event("stream.creator_visible", 42)
    viewer = gateway.start_viewer("viewer.ts")

    def count_guest_frames():
        return run_test(streams.list_streams())[0].counters["guest_shown"]

    def wait_for_picture(shows_guest):
        """Return the index of a picture of the creator that the viewer has received after this call."""
        gateway.wait_for_frames(FRAME_RATE)
        position = viewer.get_position()

        def find_pictures():
            time.sleep(1)  # Decoding the recording again competes with the cluster.
            return [index for index, picture in enumerate(read_pictures(viewer.path)[:-1])
                    if index >= position and picture.shows_creator and picture.shows_stranger == shows_guest]
        return wait_until(find_pictures, 60)[-1]

    def list_guest_times(start, end):
        """Return when the audit log names the guest in that period, as the ends of its intervals."""
        return [datetime.fromisoformat(interval[key])
                for interval in run_test(streams.read_audit(start, end)).intervals
                for key in ("first_time", "last_time")
                if "grace" in [person["guest_id"] for person in interval["shown"]]]

    addition_index, addition_time = wait_for_picture(False), datetime.now(timezone.utc)
    run_test(faces.add_guest("grace", [GUEST_PATH.read_bytes()]))
    wait_for_picture(True)
    assert [guest.guest_id for guest in run_test(faces.list_guests())] == ["grace"]
    run_test(faces.revoke_guest("grace"))
    revocation_time = datetime.now(timezone.utc)
    revocation_index = wait_for_picture(False)
    wait_for_picture(False)
    times = list_guest_times(start_time, datetime.now(timezone.utc))
    assert addition_time - timedelta(milliseconds=1) <= min(times)
    assert max(times) <= revocation_time + FRAME_DEADLINE

    # The expiry starts after the enrollment, which may be slow.
    guest_faces = create_client(client.FaceRegistry, cluster, 44, timeout=80)
    run_test(guest_faces.enroll_face([GUEST_PATH.read_bytes()]))
    reference = run_test(guest_faces.get_face()).reference
    controller, previous_count = cluster.controllers[0], count_guest_frames()
    second_addition_index, addition_time = viewer.get_position(), datetime.now(timezone.utc)
    expiry = addition_time.replace(microsecond=0) + timedelta(seconds=8)
    assert send_backend_request(controller, "PUT", GUEST, reference, {"expires_at": expiry.isoformat()},
                                creator=42, guest="grace").status == 200
    wait_until(lambda: count_guest_frames() > previous_count)
    controller.pause()
    wait_until(lambda: datetime.now(timezone.utc) >= expiry)
    expiry_index = wait_for_picture(False)
    wait_for_picture(False)
    viewer.stop()
    controller.resume()
    assert max(list_guest_times(addition_time, datetime.now(timezone.utc))) <= expiry + FRAME_DEADLINE
    run_test(streams.end_stream())
    phone.wait(20)
    pictures = read_pictures(viewer.path)
    for period in (pictures[:addition_index], pictures[revocation_index:second_addition_index],
                   pictures[expiry_index:]):
        assert period and not any(picture.shows_stranger for picture in period)
