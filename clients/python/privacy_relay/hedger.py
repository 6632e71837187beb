"""Sends late frames to the standby too: "The publisher" in docs/design/hedging.md."""
import collections
import math
from collections.abc import Callable
from dataclasses import dataclass

from .frames import FRAME_DEADLINE
from .hedge_backoff import BACKOFF
from .messages import HEDGE_REFUSED, HEDGE_VERIFIED, HedgedFrame, HedgeResult, VerifiedAcknowledgment
from .standby import StandbyConnection
from .uplink import Transmission, UplinkController

_MAX_ACKNOWLEDGMENT_DELAY = FRAME_DEADLINE * 3 / 8
_MIN_MARGIN = 0.015
_BUDGET_SHARE = 1 / 8
_BUDGET_BURST = 3
_LATE_AGE = FRAME_DEADLINE - 2 * _MIN_MARGIN
_FAILURE_COST = 3


@dataclass
class RetainedFrame:
    sequence: int
    publish_time: float
    dimensions: tuple[int, int]
    content: bytes | None  # None once the deadline has passed.
    transmission: Transmission | None = None  # Of the content, on the current connection.
    is_covered: bool = False  # The subscribers have the standby's copy.


class _TokenBucket:
    def __init__(self, rate: float, capacity: float) -> None:
        self.token_count = self._capacity = capacity
        self._rate = rate
        self._refill_time: float | None = None

    def has_tokens(self, now: float) -> bool:
        elapsed, self._refill_time = now - (self._refill_time or now), now
        self.token_count = min(self.token_count + elapsed * self._rate, self._capacity)
        return self.token_count > 0


class Hedger:
    """All times are those of time.monotonic(). `frames` has the publisher's unacknowledged frames."""

    def __init__(self, frames: collections.deque[RetainedFrame], standby: StandbyConnection,
                 uplink: UplinkController, frames_per_second: float, bytes_per_second: float,
                 is_relay_answering: Callable[[], bool]) -> None:
        self._is_relay_answering = is_relay_answering
        self._frames = frames
        self._standby = standby
        self._uplink = uplink
        self._max_unanswered_count = 1 + max(1, frames_per_second * FRAME_DEADLINE)
        self._frame_budget, self._byte_budget = (_TokenBucket(rate * _BUDGET_SHARE, rate * _BUDGET_BURST)
                                                 for rate in (frames_per_second, bytes_per_second))
        self._credit = 0.0
        self._is_last_won = False
        self._failure_time = -math.inf  # Of the last failure that was charged.
        self._verified_time = -math.inf  # Of the last acknowledgment without a provisional black frame.
        self._next_sequence = 0  # The first frame that may still be hedged.
        self._provisional_end = 0  # Of the last acknowledgment with a provisional black frame.
        self._won_end = 0  # Follows the last frame that the standby verified first.
        self._progress_time = -math.inf  # Of the last acknowledgment of a new frame.
        self._latency, self._latency_deviation = _MAX_ACKNOWLEDGMENT_DELAY, 0.0
        self.reset(0)

    def reset(self, epoch: int) -> None:
        """Nothing is hedged until the relay of `epoch` has sent a VerifiedAcknowledgment."""
        self._epoch = epoch
        self._unconfirmed_wins: collections.deque[tuple[int, float]] = collections.deque()
        self._deadlines: dict[int, float] = {}  # Of the unanswered hedges, by sequence number.
        self._due_time = math.inf  # Of the next hedge.
        self._is_active = self._is_last_refused = self._has_plain_watch = False
        self.is_behind = False  # A frame is overdue, so every frame is hedged without a delay.

    def record_acknowledgment(self, message: VerifiedAcknowledgment, now: float) -> None:
        """Call it before the acknowledged frames are removed."""
        was_active, self._is_active = self._is_active, True
        if not self._frames or message.next_sequence <= self._frames[0].sequence:
            return
        first, end = self._frames[0], min(message.next_sequence, self._frames[-1].sequence + 1)
        self._progress_time = now
        self._verified_time = self._verified_time if message.provisional_sequence < end else now
        if message.provisional_sequence < end:
            self._provisional_end, self.is_behind = end, True
            self._next_sequence = max(self._next_sequence, first.sequence, message.provisional_sequence)
            while self._next_sequence < end and BACKOFF.has_spare_tokens(now) and self._advance_hedges(now):
                pass
        elif was_active and (first.sequence >= self._won_end or now - first.publish_time < _LATE_AGE):
            sample = min(now - first.publish_time, self._get_hedge_delay() + _MIN_MARGIN)
            self._latency_deviation += (abs(sample - self._latency) - self._latency_deviation) / 4
            self._latency += (sample - self._latency) / 8
        # The current relay holds its acknowledgments, and the standby does not.
        while self._unconfirmed_wins and self._unconfirmed_wins[0][0] < end:
            result_time = self._unconfirmed_wins.popleft()[1]
            if message.provisional_sequence >= end and now - result_time < _MAX_ACKNOWLEDGMENT_DELAY:
                self._is_last_won = self.is_behind = False
                self._credit = BACKOFF.add_tokens(-2, self._credit)
        pending = self._find_frame(end)
        self.is_behind &= (pending is not None and BACKOFF.has_spare_tokens(now)
                           and now >= pending.publish_time + self._get_hedge_delay())

    def record_result(self, result: HedgeResult, now: float) -> None:
        frame = self._find_frame(result.sequence)
        deadline = self._deadlines.pop(result.sequence, -math.inf)
        is_timely = result.outcome == HEDGE_VERIFIED and now <= deadline
        is_won = is_timely and (frame is not None or result.sequence < self._provisional_end)
        self._is_last_won, self._won_end = is_won, result.sequence + 1 if is_won else self._won_end
        if is_won:
            self._credit = BACKOFF.add_tokens(2, self._credit)
        elif not is_timely and now - self._failure_time > FRAME_DEADLINE:
            self._failure_time = now  # The failures of one stall of the standby count once.
            self._credit = BACKOFF.add_tokens(-_FAILURE_COST, self._credit)
        if is_won and frame:
            self._unconfirmed_wins.append((result.sequence, now))
        self._is_last_refused = result.outcome == HEDGE_REFUSED
        self._has_plain_watch = result.plain_watch_count > 0
        if frame:
            frame.is_covered = result.outcome == HEDGE_VERIFIED and not self._has_plain_watch

    def get_covered_mask(self, sequence: int) -> int:
        """Return the lowest four bits of the frame stamp of frame `sequence`."""
        return sum(1 << bit for bit in range(4 if self.is_behind else 0)
                   if (frame := self._find_frame(sequence - 1 - bit)) and frame.is_covered)

    def send_due_hedges(self, now: float) -> None:
        if now - self._due_time > 3 * _MIN_MARGIN:
            BACKOFF.record_stall(now)
        self._due_time = math.inf
        if not self._is_active or not self._frames:
            return
        delay = self._get_hedge_delay()
        delay += BACKOFF.get_depletion(now) * max(_LATE_AGE - delay, 0)
        # While acknowledgments keep arriving, the relay is working through a burst.
        due_time = max(self._frames[0].publish_time + delay, self._progress_time + self._latency * 7 / 8)
        if not self.is_behind and now < due_time:
            self._due_time = due_time
            return
        self.is_behind = True
        if not self._is_relay_answering() and self._is_standby_silent(now):
            return  # The uplink may be down. Its backlog must not be overtaken.
        if not self._standby.accepts_hedges():
            # The next standby connection gets every frame that is still in time.
            self._next_sequence = self._frames[0].sequence
            self._standby.connect_early()
            return
        self._next_sequence = max(self._next_sequence, self._frames[0].sequence)
        while self._find_frame(self._next_sequence) and self._advance_hedges(now):
            pass

    def has_late_frame(self, now: float) -> bool:
        return self.is_behind and bool(self._frames) and now - self._frames[0].publish_time >= _LATE_AGE

    def is_current_relay_losing(self, now: float) -> bool:
        """Return whether the standby has just won, or the current relay has verified nothing for a while."""
        return ((self.is_behind and self._is_last_won)
                or self._verified_time < min(self._progress_time, now - 4 * FRAME_DEADLINE))

    def get_idle_duration(self, now: float) -> float:
        """Return the time in which no frame becomes overdue, not even one that is published meanwhile."""
        age = now - self._frames[0].publish_time if self._frames else 0
        return 0 if self.is_behind else self._get_hedge_delay() - age

    def can_cover(self, now: float) -> bool:
        """Return whether a late frame would be hedged, and every subscriber would accept the copy."""
        return self._is_permitted(now) and not self._has_plain_watch

    def is_covering(self, now: float) -> bool:
        """Return whether every subscriber should get the frames that the current relay does not deliver."""
        return self.can_cover(now) and not self._is_last_refused and not self._is_standby_silent(now)

    def _is_standby_silent(self, now: float) -> bool:
        return self._standby.get_hedge_silence(now) >= 2 * FRAME_DEADLINE

    def _find_frame(self, sequence: int) -> RetainedFrame | None:
        index = sequence - self._frames[0].sequence if self._frames else -1
        return self._frames[index] if 0 <= index < len(self._frames) else None

    def _get_hedge_delay(self) -> float:
        return self._latency + min(max(4 * self._latency_deviation, _MIN_MARGIN), 2 * _MIN_MARGIN)

    def _is_permitted(self, now: float) -> bool:
        return (self._is_active and self._standby.accepts_hedges() and self._uplink.bytes_per_second is None
                and self._standby.round_trip + _MIN_MARGIN < FRAME_DEADLINE
                and self._frame_budget.has_tokens(now) and self._byte_budget.has_tokens(now))

    def _advance_hedges(self, now: float) -> bool:
        """Hedge or skip frame _next_sequence. Return False if that has to wait."""
        frame = self._frames[self._next_sequence - self._frames[0].sequence]
        age = now - frame.publish_time
        content = frame.content if frame.transmission or self._uplink.can_send_payload() else None
        if content and age + _MIN_MARGIN < FRAME_DEADLINE and self._is_permitted(now):
            # The alternative for a silent relay is a move, which costs more than hedges that fail.
            if (self._standby.unanswered_hedge_count + 1 > self._max_unanswered_count
                    or (self._is_relay_answering() and not BACKOFF.has_tokens(now))):
                return False
            self._credit = BACKOFF.add_tokens(-1, self._credit)
            self._deadlines = {key: value for key, value in self._deadlines.items() if value >= now}
            self._deadlines[frame.sequence] = frame.publish_time + FRAME_DEADLINE
            self._frame_budget.token_count -= 1
            self._byte_budget.token_count -= len(content)
            self._standby.send_hedge(HedgedFrame(frame.sequence, math.ceil(age * 1e6), self._epoch,
                                                 int(now * 1e6), content))
        self._next_sequence += 1
        return True
