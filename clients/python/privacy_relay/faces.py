"""The face API of docs/registry.md."""
import asyncio
import base64
import contextlib
import http.client
import json
import secrets
import ssl
import time
import urllib.parse
from dataclasses import dataclass, field
from typing import Any, cast

from .cluster import Cluster, Token, resolve_token, validate_creator_id
from .connection import split_address
from .errors import FaceError, VersionConflictError
from .timing import Backoff

_MIN_REFERENCE_BYTES = 16
_MAX_REFERENCE_BYTES = 16384
_MAX_RESPONSE_BYTES = 1 << 16
_FIRST_ATTEMPT_TIMEOUT = 1.0


@dataclass(frozen=True)
class Face:
    """`reference` is None if the face is deleted, or was never registered; `version` is then 0."""

    version: int
    reference: bytes | None = field(repr=False)


class FaceRegistry:
    """The reference face of one creator. Requests are retried across controllers for `timeout` seconds."""

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, timeout: float = 30) -> None:
        if not cluster.http_addresses:
            raise ValueError("cluster.http_addresses is empty")
        self._cluster = cluster
        self._path = f"/v1/faces/{validate_creator_id(creator_id)}"
        self._token = token
        self._timeout = timeout
        self._controller_index = 0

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
        body = await self._send_request("GET", {}, None)
        reference = body.get("reference_base64")
        return Face(int(body["version"]), None if reference is None else base64.b64decode(reference))

    async def _write_face(self, method: str, reference: bytes | None, expected_version: int | None) -> int:
        parameters = {"request_id": secrets.token_hex(16)}
        if expected_version is not None:
            parameters["expected_version"] = str(expected_version)
        body = await self._send_request(method, parameters, reference)
        return int(body["version"])

    async def _send_request(self, method: str, parameters: dict[str, str],
                            content: bytes | None) -> dict[str, Any]:
        is_unconditional = "expected_version" not in parameters
        attempt_count = 0  # With the present parameters.
        addresses = self._cluster.http_addresses
        deadline = time.monotonic() + self._timeout
        backoff, attempt_timeout = Backoff(0.02, 0.5), _FIRST_ATTEMPT_TIMEOUT
        causes: dict[str, str] = {}
        while (remaining_time := deadline - time.monotonic()) > 0:
            address, query = addresses[self._controller_index], urllib.parse.urlencode(parameters)
            attempt_count += 1
            try:
                status, body = await asyncio.to_thread(
                    self._send_attempt, address, method, f"{self._path}?{query}".rstrip("?"), content,
                    resolve_token(self._token), min(attempt_timeout, remaining_time))
            except TimeoutError:
                causes.setdefault(address, "no response")  # The last attempt may have had almost no time.
                attempt_timeout *= 1.5  # A write can wait for a whole lease.
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                causes[address] = str(error)
            else:
                if status == 200 or (status == 404 and method == "GET" and "version" in body):
                    return body
                cause = causes[address] = str(body.get("error"))
                if attempt_count > 1 and method != "GET" and (status == 403 or "may_have_applied" in body):
                    raise FaceError(503, f"an attempt without an answer may have been applied, and its retry "
                                         f"was refused: {cause}")
                if status in (307, 409) and is_unconditional:
                    # Later retries keep this expected_version, so the write is applied at most once.
                    parameters["expected_version"], attempt_count = body["version"], 0
                    continue
                if status == 409:
                    raise VersionConflictError(cause, int(body["version"]))
                if status != 503:
                    raise FaceError(status, cause)
            self._controller_index = (self._controller_index + 1) % len(addresses)
            await asyncio.sleep(backoff.draw_delay())
        raise FaceError(503, f"no controller completed {method} {self._path} in {self._timeout} s: {causes}")

    def _send_attempt(self, address: str, method: str, target: str, content: bytes | None, token: str,
                      timeout: float) -> tuple[int, dict[str, Any]]:
        """Return the status and the JSON body."""
        connection = http.client.HTTPSConnection(*split_address(address), timeout=timeout,
                                                 context=self._cluster.tls_context)
        with contextlib.closing(connection):
            connection.connect()
            self._cluster.tls_context.verify_server(cast(ssl.SSLSocket, connection.sock), "controller")
            connection.request(method, target, content, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            body = json.loads(response.read(_MAX_RESPONSE_BYTES) or b"{}")
            return response.status, body
