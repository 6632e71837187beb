"""Finds a creator's stream and keeps its placement and its end up to date. Only this talks to controllers."""
import asyncio
import dataclasses
import math

from . import messages
from .cluster import Cluster, Token, resolve_token
from .errors import ErrorCode, RelayError
from .timing import Backoff, Clock

_IDLE_LOCATE_INTERVAL = 2
_UNOPENED_LOCATE_INTERVAL = 0.2
_UNKNOWN_STREAM_TIMEOUT = 5


@dataclasses.dataclass
class DeliveryProgress:
    """Whether the relays deliver a subscription's frames. The times are those of its Clock."""

    epoch: int = 0  # The highest that a current relay has reported.
    frame_time: float = 0.0
    stall_time: float = math.inf
    have_all_relays_failed: bool = False


class StreamLocator:
    def __init__(self, cluster: Cluster, creator_id: int, token: Token, timeout: float, clock: Clock,
                 progress: DeliveryProgress) -> None:
        self._cluster = cluster
        self._creator_id = creator_id
        self._token = token
        self._timeout = timeout
        self._clock = clock
        self._progress = progress
        self.placement = messages.Placement()
        self.stream_token = b""
        self.end_sequence: int | None = None
        self.is_replaced = False
        self.has_publisher_end = False  # It takes precedence over a replacement that another relay reports.

    async def find_stream(self) -> None:
        """Locate the creator's current stream, and discard what is known about an earlier one."""
        self.stream_token, self.is_replaced = b"", False
        placement = await self._request_location(0)
        self.placement = messages.Placement()
        self._adopt_placement(placement)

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
