"""Finds a creator's stream and keeps its placement and its end up to date. Only this talks to controllers."""
import asyncio
import dataclasses
import math
import time

from . import messages
from .cluster import Cluster, Token, resolve_token
from .errors import ErrorCode, RelayError
from .timing import Backoff, Clock

_IDLE_LOCATE_INTERVAL = 2
_UNOPENED_LOCATE_INTERVAL = 0.2
_UNKNOWN_STREAM_TIMEOUT = 5
_WATCH_DURATION = 1
_MIN_WATCH_INTERVAL = 0.1


@dataclasses.dataclass
class DeliveryProgress:
    """Whether the relays deliver a subscription's frames. The times are those of its Clock."""

    epoch: int = 0  # The highest that a current relay has reported.
    frame_time: float = 0.0
    stall_time: float = math.inf
    have_all_relays_failed: bool = False


class StreamLocator:
    def __init__(self, cluster: Cluster, creator_id: int, token: Token, timeout: float, clock: Clock,
                 progress: DeliveryProgress, wait: float, previous_stream_id: int) -> None:
        self._cluster = cluster
        self._creator_id = creator_id
        self._token = token
        self._timeout = timeout
        self._clock = clock
        self._progress = progress
        self._wait = wait
        self._previous_stream_id = previous_stream_id
        self._wait_start_time: float | None = None
        self._wait_start_stream_id = 0  # Every stream that starts within the wait has a higher ID.
        self.skipped_stream_id: int | None = None
        self.placement = messages.Placement()
        self.stream_token = b""
        self.end_sequence: int | None = None
        self.is_replaced = False
        self.has_publisher_end = False  # It takes precedence over a replacement that another relay reports.

    async def find_stream(self) -> None:
        """Locate the creator's current or next stream, and discard what is known about an earlier one."""
        self.stream_token, self.is_replaced = b"", False
        is_waiting = self._wait > 0 or self._previous_stream_id != 0
        placement = await (self._await_next_stream() if is_waiting else self._request_location(0))
        self.placement = messages.Placement()
        self._adopt_placement(placement)

    def is_new_stream(self) -> bool:
        """Return whether the located stream follows the previous one, or has started within the wait."""
        return 0 < (self._previous_stream_id or self._wait_start_stream_id) < self.placement.stream_id

    def is_unopened(self) -> bool:
        """Return whether the stream may be a grant that no publisher opens."""
        return self._progress.epoch == 0 and self.end_sequence is None

    def record_update(self, update: messages.SubscriptionUpdate) -> None:
        self._adopt_placement(update.placement)
        self.is_replaced |= update.is_replaced
        self.stream_token = update.stream_token
        if update.end_sequence is not None:
            self.end_sequence = update.end_sequence
            self.has_publisher_end |= not update.is_replaced

    async def refresh_placement(self) -> None:
        """Locate the stream while the subscription is stalled or idle. Returns only by raising."""
        clock, progress = self._clock, self._progress
        stream_id = self.placement.stream_id
        backoff: Backoff | None = None
        locate_time, unknown_time = 0.0, math.inf
        while True:
            await clock.observe_tick()
            if progress.stall_time == math.inf:
                backoff = None
                # The relays of an expired grant are not told of the creator's next stream.
                interval = _UNOPENED_LOCATE_INTERVAL if self.is_unopened() else _IDLE_LOCATE_INTERVAL
                if clock.now - max(progress.frame_time, locate_time) < interval:
                    continue
            else:
                backoff = backoff or Backoff(0.03 if progress.have_all_relays_failed else 0.2, 1)
                await asyncio.sleep(backoff.draw_delay())
            try:
                placement = await self._request_location(stream_id)
                unknown_time = math.inf
                if (placement.stream_id > stream_id or placement.end_sequence == 0) and self.is_unopened():
                    raise RelayError(ErrorCode.UNKNOWN_STREAM, f"stream {stream_id} was never opened")
                # A smaller stream ID is the answer of a deposed leader.
                self.is_replaced |= placement.stream_id > stream_id and self.end_sequence is None
                if placement.stream_id != stream_id or not self._adopt_placement(placement):
                    self._cluster.skip_controller()
            except RelayError as error:
                self._cluster.skip_controller()
                self.is_replaced |= error.code == ErrorCode.STREAM_REPLACED and self.end_sequence is None
                if error.code == ErrorCode.UNKNOWN_STREAM:
                    if not progress.frame_time <= unknown_time <= clock.now:
                        unknown_time = clock.now
                    if clock.now - unknown_time >= _UNKNOWN_STREAM_TIMEOUT or self.is_unopened():
                        raise
            locate_time = clock.now

    async def _await_next_stream(self) -> messages.Placement:
        self._wait_start_time = self._wait_start_time or time.monotonic()
        while True:
            request_time = time.monotonic()
            elapsed = request_time - self._wait_start_time
            # The first request is answered at once, so that the later ones have a wait_start_stream_id.
            watch = min(max(self._wait - elapsed, 0), _WATCH_DURATION) if self._wait_start_stream_id else 0
            request = messages.LocateRequest(
                token=resolve_token(self._token), creator_id=self._creator_id,
                previous_stream_id=self._previous_stream_id, wait_ms=max(round(1000 * elapsed), 1),
                wait_start_stream_id=0 if self._previous_stream_id else self._wait_start_stream_id,
                watch_ms=round(1000 * watch))
            response = await self._cluster.request_response(request, self._timeout + watch)
            self._wait_start_stream_id = self._wait_start_stream_id or response.last_stream_id
            self.skipped_stream_id = self.skipped_stream_id or response.skipped_stream_id or None
            if response.placement and response.placement.stream_id > self._previous_stream_id:
                return response.placement
            if response.error and response.error.code != ErrorCode.UNKNOWN_STREAM:
                raise messages.create_exception(response.error)
            if time.monotonic() - self._wait_start_time >= self._wait:
                raise RelayError(ErrorCode.UNKNOWN_STREAM,
                                 f"creator {self._creator_id} started no stream within {self._wait} s")
            # A controller that has a skipped stream to report does not hold the request.
            await asyncio.sleep(request_time + _MIN_WATCH_INTERVAL - time.monotonic())

    def _adopt_placement(self, placement: messages.Placement | None) -> bool:
        if placement and placement.end_sequence is not None:
            self.end_sequence, self.has_publisher_end = placement.end_sequence, True
        if not placement or (self.placement.stream_id and placement.generation <= self.placement.generation):
            return False
        self.placement = placement
        return True

    async def _request_location(self, stream_id: int) -> messages.Placement:
        request = messages.LocateRequest(0, resolve_token(self._token), self._creator_id, stream_id,
                                         self.stream_token)
        response = await self._cluster.request_placement(request, self._timeout)
        if not response.placement:
            raise RelayError(ErrorCode.MALFORMED, "the PlacementResponse has no placement")
        return response.placement
