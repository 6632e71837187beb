"""Sends face writes and overrides, records their acknowledgments, and compares a cluster with that record."""
import base64
import contextlib
import hashlib
import http.client
import itertools
from dataclasses import dataclass, field

from cluster import wait_until
from test_streams import stand_in
from wire_client import ServerError, Stream

TIMEOUT_SECONDS = 60


@dataclass
class Creator:
    """`face` and `version` are those of the newest acknowledged write. `face` is None after a deletion."""
    id: int
    face: bytes | None = None
    version: int = 0
    is_listed_as_lost: bool = False
    sent_faces: list = field(default_factory=list)

    def create_face(self):
        self.sent_faces.append(f"{self.id}/{len(self.sent_faces)}".ljust(16, ".").encode())
        return self.sent_faces[-1]

    def list_expected_faces(self):
        return [self.face, None] if self.is_listed_as_lost else [self.face]


class History:
    def __init__(self, cluster):
        self.cluster = cluster
        self.creators = {}
        self.overrides = set()
        self.import_bodies = []
        self.max_stream_id = 0

    def get_creator(self, creator_id):
        return self.creators.setdefault(creator_id, Creator(creator_id))

    def get_max_version(self):
        return max((creator.version for creator in list(self.creators.values())), default=0)

    def send_face_request(self, controller, creator, method="GET", query="", body=None):
        """Return None after status 503 or a connection error."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            response = controller.send_request(method, f"/v1/faces/{creator.id}{query}", body,
                                               token=self.cluster.issue_token("face", creator.id))
            return None if response.status == 503 else response

    def retry_face_request(self, creator, *arguments):
        controllers = itertools.islice(itertools.cycle(self.cluster.controllers), creator.id % 3, None)
        return wait_until(lambda: self.send_face_request(next(controllers), creator, *arguments),
                          TIMEOUT_SECONDS, f"a response to {arguments or 'GET'} for creator {creator.id}")

    def write_face(self, creator, face):
        """Register `face`, or delete the face if it is None. Retries until the write is acknowledged."""
        max_version = self.get_max_version()
        version = self.retry_face_request(creator).json()["version"]
        request_id = hashlib.sha256(f"{version} {face}".encode()).hexdigest()
        response = self.retry_face_request(creator, "PUT" if face else "DELETE",
                                           f"?expected_version={version}&request_id={request_id}", face)
        self.record_write(creator, face, response, max_version)

    def try_first_registration(self, creator, controller):
        """Send one request. Return False if it was not acknowledged, in which case it may still apply."""
        face, max_version = creator.create_face(), self.get_max_version()
        response = self.send_face_request(controller, creator, "PUT", "?expected_version=0", face)
        if response:
            self.record_write(creator, face, response, max_version)
        return response is not None

    def record_write(self, creator, face, response, max_version):
        assert response.status == 200, f"write for creator {creator.id}: {response}"
        creator.face, creator.is_listed_as_lost = face, False
        creator.version = int(response.json()["version"])
        self.creators[creator.id] = creator
        assert creator.version > max_version, f"new version is {creator.version}, expected over {max_version}"

    def import_faces(self, creators):
        """`creators` must never have been written."""
        for creator in creators:
            creator.face = creator.create_face()
        self.import_bodies.append({"faces": [
            {"creator_id": str(creator.id), "reference_base64": base64.b64encode(creator.face).decode()}
            for creator in creators]})
        self.send_import(self.import_bodies[-1])

    def send_import(self, body):
        controllers, token = itertools.cycle(self.cluster.controllers), self.cluster.issue_token("admin")
        wait_until(lambda: next(controllers).send_request(
            "POST", "/v1/faces/import", body, token=token).status == 200, TIMEOUT_SECONDS, "an import")

    def change_override(self, kind, target, is_set):
        arguments = ["admin", kind, target, *([] if is_set else ["--undo"])]
        wait_until(lambda: self.cluster.run_command(*arguments, check=False).returncode == 0,
                   TIMEOUT_SECONDS, f"success of {arguments}")
        (self.overrides.add if is_set else self.overrides.discard)((kind, str(target)))

    def record_lost_creators(self, creator_ids):
        for creator_id in creator_ids:
            if creator := self.creators.get(int(creator_id)):
                assert creator.face, f"lost_creator_ids has creator {creator_id}, who deleted the face"
                creator.is_listed_as_lost = True

    def repeat_all_writes(self):
        """What docs/guides/backup.md requires of the application after --accept-incomplete-record."""
        for creator in self.creators.values():
            self.write_face(creator, creator.face)
        self.change_override("force-black", 0, False)  # Returns once the controllers have loaded the list.
        stored_overrides = set().union(*(read_overrides(node) or () for node in self.cluster.controllers))
        for kind, target in sorted(stored_overrides ^ self.overrides):
            self.change_override(kind, target, (kind, target) in self.overrides)

    def list_wrong_faces(self, controller):
        """Read the two most recently written creators. A refused read is not wrong."""
        responses = [(creator, self.send_face_request(controller, creator))
                     for creator in sorted(self.creators.values(), key=lambda creator: creator.version)[-2:]]
        return [error for creator, response in responses
                if response and (error := find_face_error(creator, response))]

    def check_faces(self):
        errors = [error for creator in self.creators.values()
                  if (error := find_face_error(creator, self.retry_face_request(creator)))]
        assert not errors, errors

    def check_overrides(self):
        """The list is not read through consensus, so a controller may lag."""
        for controller in self.cluster.controllers:
            with contextlib.suppress(AssertionError):
                wait_until(lambda: read_overrides(controller) == self.overrides)
            overrides = read_overrides(controller)
            assert overrides == self.overrides, f"{controller} lists {overrides}, expected {self.overrides}"

    def check_frames(self, creator):
        """Publish every face that `creator` has ever sent, until a frame is verified or `forced`."""
        tiles = [(stand_in.FACE_MARKER + face).ljust(stand_in.TILE_BYTES, b"\x55")
                 for face in [b"stranger".ljust(16), *creator.sent_faces]]
        frame = stand_in.encode_frame(len(tiles), tiles)
        stream = wait_until(lambda: self.try_open_stream(creator), TIMEOUT_SECONDS, "an admission")
        stream_id = stream.placement.stream_id
        assert stream_id > self.max_stream_id, f"stream ID is {stream_id}, expected over {self.max_stream_id}"
        self.max_stream_id = stream_id
        output = stream.publish_until(lambda: next(
            (output for output in stream.outputs if output.black_reason in (None, "forced")), None), frame)
        stream.publisher.end_stream(len(stream.inputs))
        stream.viewer.wait_for_end()
        stream.publisher.close()
        stream.viewer.connection.close()
        if ("force-black", str(creator.id)) in self.overrides:
            assert output.black_reason == "forced", f"creator {creator.id} is visible despite force-black"
        else:
            faces = creator.list_expected_faces()
            assert output.frame in [stand_in.transform_frame(frame, face) for face in faces], (
                f"creator {creator.id}: black reason {output.black_reason}, visible faces "
                f"{[face for face in creator.sent_faces if face in output.frame]}, expected one of {faces}")

    def try_open_stream(self, creator):
        with contextlib.suppress(ServerError):
            return Stream(self.cluster, creator.id)


def find_face_error(creator, response):
    assert response.status in (200, 404), response
    face = base64.b64decode(response.json()["reference_base64"]) if response.status == 200 else None
    if face not in creator.list_expected_faces():
        return f"creator {creator.id} has the face {face}, expected one of {creator.list_expected_faces()}"


def read_overrides(controller):
    """Return None if `controller` has not loaded the list."""
    response = controller.send_request("GET", "/v1/overrides", token=controller.cluster.issue_token("admin"))
    if response.status == 200:
        return {(entry["kind"], entry["target"]) for entry in response.json()["overrides"]}
