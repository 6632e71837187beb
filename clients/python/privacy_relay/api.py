"""Requests to the HTTP API of docs/openapi.yaml."""
import asyncio
import contextlib
import http.client
import json
import ssl
import time
import urllib.parse
from collections.abc import Sequence
from datetime import datetime
from typing import Any, cast

from .cluster import Cluster, Token, resolve_token
from .connection import split_address
from .errors import ApiError, RefusalError, VersionConflictError
from .timing import Backoff

_MAX_RESPONSE_BYTES = 1 << 24


def format_time(value: datetime) -> str:
    if value.utcoffset() is None:
        raise ValueError(f"{value!r} has no time zone, expected an aware datetime")
    return value.isoformat()


def parse_time(text: str | None) -> datetime | None:
    return None if text is None else datetime.fromisoformat(text)


class ApiSession:
    """Retries each request across `addresses`, which are nodes of `role`, for `timeout` seconds."""

    def __init__(self, cluster: Cluster, addresses: Sequence[str], role: str, token: Token,
                 timeout: float) -> None:
        self._cluster = cluster
        self._addresses = addresses
        self._role = role
        self._token = token
        self._timeout = timeout
        self._address_index = 0

    async def send_request(self, method: str, path: str, parameters: dict[str, str],
                           content: bytes | None = None, *, content_type: str | None = None,
                           attempt_timeout: float = 1) -> dict[str, Any]:
        """Return the JSON body of a 200, or of the 404 for a creator without a face."""
        if not self._addresses:
            raise ValueError(f"the Cluster has no HTTP address with the role {self._role}")
        is_unconditional = "expected_version" not in parameters
        attempt_count = 0  # With the present parameters.
        deadline = time.monotonic() + self._timeout
        backoff = Backoff(0.02, 0.5)
        causes: dict[str, str] = {}
        while (remaining_time := deadline - time.monotonic()) > 0:
            address, query = self._addresses[self._address_index], urllib.parse.urlencode(parameters)
            attempt_count += 1
            headers = {"Authorization": f"Bearer {resolve_token(self._token)}"}
            if content_type:
                headers["Content-Type"] = content_type
            try:
                status, body = await asyncio.to_thread(
                    self._send_attempt, address, method, f"{path}?{query}".rstrip("?"), content, headers,
                    min(attempt_timeout, remaining_time))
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
                    raise ApiError(503, f"an attempt without an answer may have been applied, and its retry "
                                        f"was refused: {cause}")
                if status in (307, 409) and is_unconditional:
                    # Later retries keep this expected_version, so the write is applied at most once.
                    parameters["expected_version"], attempt_count = body["version"], 0
                    continue
                if status == 409:
                    raise VersionConflictError(cause, int(body["version"]))
                if status == 422:
                    raise RefusalError(cause, body["cause"], body.get("photograph_index"))
                if status != 503:
                    raise ApiError(status, cause)
            self._address_index = (self._address_index + 1) % len(self._addresses)
            await asyncio.sleep(backoff.draw_delay())
        raise ApiError(503, f"no {self._role} completed {method} {path} in {self._timeout} s: {causes}")

    def _send_attempt(self, address: str, method: str, target: str, content: bytes | None,
                      headers: dict[str, str], timeout: float) -> tuple[int, dict[str, Any]]:
        """Return the status and the JSON body."""
        connection = http.client.HTTPSConnection(*split_address(address), timeout=timeout,
                                                 context=self._cluster.tls_context)
        with contextlib.closing(connection):
            connection.connect()
            self._cluster.tls_context.verify_server(cast(ssl.SSLSocket, connection.sock), self._role)
            connection.request(method, target, content, headers)
            response = connection.getresponse()
            body = json.loads(response.read(_MAX_RESPONSE_BYTES) or b"{}")
            return response.status, body
