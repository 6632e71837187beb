"""The streams and the audit log of docs/reference/backend-api.md."""
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .api import ApiSession, format_time, parse_time
from .cluster import Cluster, Token, validate_creator_id

_AUDIT_ATTEMPT_TIMEOUT = 20.0


@dataclass(frozen=True)
class StreamInfo:
    """The schema CreatorStream of docs/openapi.yaml."""

    stream_id: int
    state: str
    start_time: datetime | None
    end_time: datetime | None
    frame_count: int | None
    counters: dict[str, Any] | None


@dataclass(frozen=True)
class Audit:
    """The lists have the items of the schema Audit of docs/openapi.yaml, from all pages."""

    intervals: list[dict[str, Any]]
    unconfirmed: list[dict[str, Any]]

    @property
    def is_confirmed(self) -> bool:
        return not self.unconfirmed


def _parse_stream(body: dict[str, Any]) -> StreamInfo:
    return StreamInfo(int(body["stream_id"]), body["state"], parse_time(body["start_time"]),
                      parse_time(body["end_time"]), body["frame_count"], body["counters"])


class CreatorStreams:
    """The streams of one creator. Requests are retried across controllers for `timeout` seconds."""

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, timeout: float = 30) -> None:
        self._session = ApiSession(cluster, cluster.list_http_addresses(validate_creator_id(creator_id)),
                                   "controller", token, timeout)
        self._path = f"/v1/creators/{creator_id}"

    async def list_streams(self) -> list[StreamInfo]:
        """Return the last 8 streams, the newest first."""
        body = await self._session.send_request("GET", f"{self._path}/streams", {})
        return [_parse_stream(stream) for stream in body["streams"]]

    async def end_stream(self, stream_id: int | None = None) -> StreamInfo | None:
        """End that stream, or else the open one. Return None if `stream_id` is None and none is open."""
        if stream_id is None:
            open_ids = [stream.stream_id for stream in await self.list_streams() if stream.state == "open"]
            if not open_ids:
                return None
            stream_id = open_ids[0]
        return _parse_stream(
            await self._session.send_request("DELETE", f"{self._path}/streams/{int(stream_id)}", {}))

    async def read_audit(self, start: datetime, end: datetime) -> Audit:
        """Return what was emitted from `start` until `end`, which may be an hour later."""
        audit = Audit([], [])
        parameters = {"start": format_time(start), "end": format_time(end)}
        while parameters["start"]:
            page = await self._session.send_request("GET", f"{self._path}/audit", parameters,
                                                    attempt_timeout=_AUDIT_ATTEMPT_TIMEOUT)
            audit.intervals.extend(page["intervals"])
            audit.unconfirmed.extend(page["unconfirmed"])
            parameters["start"] = page["next_start"]
        return audit
