"""The face API of docs/registry.md."""
import base64
import secrets
from dataclasses import dataclass, field

from .api import ApiSession
from .cluster import Cluster, Token, validate_creator_id

_MIN_REFERENCE_BYTES = 16
_MAX_REFERENCE_BYTES = 16384


@dataclass(frozen=True)
class Face:
    """`reference` is None if the face is deleted, or was never registered; `version` is then 0."""

    version: int
    reference: bytes | None = field(repr=False)


class FaceRegistry:
    """The reference face of one creator. Requests are retried across controllers for `timeout` seconds."""

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, timeout: float = 30) -> None:
        self._session = ApiSession(cluster, cluster.http_addresses, "controller", token, timeout)
        self._path = f"/v1/faces/{validate_creator_id(creator_id)}"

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

    async def _write_face(self, method: str, reference: bytes | None, expected_version: int | None) -> int:
        parameters = {"request_id": secrets.token_hex(16)}
        if expected_version is not None:
            parameters["expected_version"] = str(expected_version)
        body = await self._session.send_request(method, self._path, parameters, reference)
        return int(body["version"])
