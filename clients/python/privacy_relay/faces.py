"""The face API of docs/design/registry.md."""
import base64
import secrets
import urllib.parse
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime

from .api import ApiSession, format_time, parse_time
from .cluster import Cluster, Token, validate_creator_id

_MIN_REFERENCE_BYTES = 16
_MAX_REFERENCE_BYTES = 16384
_MAX_PHOTOGRAPH_COUNT = 5
_MAX_ENROLLMENT_BYTES = 24 << 20
_ENROLLMENT_ATTEMPT_TIMEOUT = 20.0


@dataclass(frozen=True)
class Face:
    """`reference` is None if the face is deleted, or was never registered; `version` is then 0."""

    version: int
    reference: bytes | None = field(repr=False)


@dataclass(frozen=True)
class Guest:
    guest_id: str
    expires_at: datetime | None
    photograph_count: int


def _create_parameters(expected_version: int | None) -> dict[str, str]:
    parameters = {"request_id": secrets.token_hex(16)}
    if expected_version is not None:
        parameters["expected_version"] = str(expected_version)
    return parameters


class FaceRegistry:
    """The face and the guests of one creator. Requests are retried across nodes for `timeout` seconds."""

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, timeout: float = 30) -> None:
        if not cluster.http_addresses:
            raise ValueError("cluster.http_addresses is empty")
        self._session = ApiSession(cluster, cluster.list_http_addresses(validate_creator_id(creator_id)),
                                   "controller", token, timeout)
        self._enrollers = ApiSession(cluster, cluster.enroller_addresses, "enroller", token, timeout)
        self._path = f"/v1/faces/{creator_id}"

    async def register_face(self, reference: bytes, *, expected_version: int | None = None) -> int:
        """Return the new version. Every frame ingested from now on uses it or is black."""
        if not _MIN_REFERENCE_BYTES <= len(reference) <= _MAX_REFERENCE_BYTES:
            raise ValueError(f"reference has {len(reference)} bytes, "
                             f"expected {_MIN_REFERENCE_BYTES} to {_MAX_REFERENCE_BYTES}")
        return await self._write_face("PUT", bytes(reference), expected_version)

    async def delete_face(self, *, expected_version: int | None = None) -> int:
        """Return the version of the deletion."""
        return await self._write_face("DELETE", None, expected_version)

    async def get_face(self) -> Face:
        body = await self._session.send_request("GET", self._path, {})
        reference = body.get("reference_base64")
        return Face(int(body["version"]), None if reference is None else base64.b64decode(reference))

    async def enroll_face(self, photographs: Sequence[bytes], *, expected_version: int | None = None) -> int:
        """Like register_face(), from the content of 1 to 5 image files. It may raise RefusalError."""
        return await self._send_photographs(self._path, _create_parameters(expected_version), photographs)

    async def add_guest(self, guest_id: str, photographs: Sequence[bytes], *,
                        expires_at: datetime | None = None) -> int:
        """Show this person too, from now on. It replaces a guest with that ID, and may raise RefusalError."""
        parameters = _create_parameters(None)
        if expires_at is not None:
            parameters["expires_at"] = format_time(expires_at)
        return await self._send_photographs(self._format_guest_path(guest_id), parameters, photographs)

    async def revoke_guest(self, guest_id: str) -> int:
        """No frame that is ingested from now on shows the guest. An unknown ID raises ApiError with 404."""
        body = await self._session.send_request("DELETE", self._format_guest_path(guest_id),
                                                _create_parameters(None))
        return int(body["version"])

    async def list_guests(self) -> list[Guest]:
        body = await self._session.send_request("GET", f"{self._path}/guests", {})
        return [Guest(guest["guest_id"], parse_time(guest["expires_at"]), guest["photograph_count"])
                for guest in body["guests"]]

    def _format_guest_path(self, guest_id: str) -> str:
        return f"{self._path}/guests/{urllib.parse.quote(guest_id, safe='')}"

    async def _send_photographs(self, path: str, parameters: dict[str, str],
                                photographs: Sequence[bytes]) -> int:
        if not 1 <= len(photographs) <= _MAX_PHOTOGRAPH_COUNT:
            raise ValueError(f"got {len(photographs)} photographs, expected a list of 1 to "
                             f"{_MAX_PHOTOGRAPH_COUNT}")
        boundary = secrets.token_hex(16)
        header = f'--{boundary}\r\nContent-Disposition: form-data; name="photograph"\r\n\r\n'.encode()
        content = b"".join(header + file + b"\r\n" for file in photographs) + f"--{boundary}--\r\n".encode()
        if len(content) > _MAX_ENROLLMENT_BYTES:
            raise ValueError(f"the request has {len(content)} bytes, over the limit {_MAX_ENROLLMENT_BYTES}")
        body = await self._enrollers.send_request("PUT", path, parameters, content,
                                                  content_type=f"multipart/form-data; boundary={boundary}",
                                                  attempt_timeout=_ENROLLMENT_ATTEMPT_TIMEOUT)
        return int(body["version"])

    async def _write_face(self, method: str, reference: bytes | None, expected_version: int | None) -> int:
        body = await self._session.send_request(method, self._path, _create_parameters(expected_version),
                                                reference)
        return int(body["version"])
