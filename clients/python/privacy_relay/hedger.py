"""Sends late frames to the standby too: "The publisher" in docs/hedging.md."""
import collections
import math
from dataclasses import dataclass

from .frames import FRAME_DEADLINE
from .messages import HEDGE_REFUSED, HEDGE_VERIFIED, HedgedFrame, HedgeResult, VerifiedAcknowledgment
from .standby import StandbyConnection
from .uplink import Transmission, UplinkController

_MAX_ACKNOWLEDGMENT_DELAY = FRAME_DEADLINE * 3 / 8
_MIN_MARGIN = 0.015
_BUDGET_SHARE = 1 / 8
_BUDGET_BURST = 3
_LOSSES_PER_SECOND = 0.5
_MAX_LOSS_COUNT = 8
_MAX_LOSS_COST = 8


@dataclass
class RetainedFrame:
    sequence: int
    publish_time: float
    dimensions: tuple[int, int]
    content: bytes | None  # None once the deadline has passed.
    transmission: Transmission | None = None  # Of the content, on the current connection.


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
                 uplink: UplinkController, frames_per_second: float, bytes_per_second: float) -> None:
        self._frames = frames
        self._standby = standby
        self._uplink = uplink
        self._max_unanswered_count = 1 + max(1, frames_per_second * FRAME_DEADLINE)
        self._frame_budget, self._byte_budget = (_TokenBucket(rate * _BUDGET_SHARE, rate * _BUDGET_BURST)
                                                 for rate in (frames_per_second, bytes_per_second))
        self._loss_budget = _TokenBucket(_LOSSES_PER_SECOND, _MAX_LOSS_COUNT)
        self._loss_cost = 1  # Each loss that leaves the budget empty doubles it.
        self.is_last_won = False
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
        self._is_active = self._is_move_needed = False
        self.is_behind = False  # Two frames were overdue at once, so every frame is hedged without a delay.

    def record_acknowledgment(self, message: VerifiedAcknowledgment, now: float) -> None:
        """Call it before the acknowledged frames are removed."""
        was_active, self._is_active = self._is_active, True
        if not self._frames or message.next_sequence <= self._frames[0].sequence:
            return
        first, end = self._frames[0], min(message.next_sequence, self._frames[-1].sequence + 1)
        self._progress_time = now
        if message.provisional_sequence < end:
            self._provisional_end = end
            self._next_sequence = max(self._next_sequence, first.sequence, message.provisional_sequence)
            while self._next_sequence < end and self._advance_hedges(now):
                pass
        elif was_active and (first.sequence >= self._won_end
                             or now - first.publish_time < FRAME_DEADLINE - 2 * _MIN_MARGIN):
            sample = min(now - first.publish_time, self._get_hedge_delay() + _MIN_MARGIN)
            self._latency_deviation += (abs(sample - self._latency) - self._latency_deviation) / 4
            self._latency += (sample - self._latency) / 8
        # The current relay holds its acknowledgments, and the standby does not.
        while self._unconfirmed_wins and self._unconfirmed_wins[0][0] < end:
            result_time = self._unconfirmed_wins.popleft()[1]
            if message.provisional_sequence >= end and now - result_time < _MAX_ACKNOWLEDGMENT_DELAY:
                self.is_last_won = self.is_behind = False
                self._record_losses(1 + self._loss_cost, now)
        pending = self._find_frame(end)
        self.is_behind &= pending is not None and now >= pending.publish_time + self._get_hedge_delay()

    def record_result(self, result: HedgeResult, now: float) -> None:
        frame = self._find_frame(result.sequence)
        is_first = (now <= frame.publish_time + FRAME_DEADLINE if frame
                    else result.sequence < self._provisional_end)
        is_won = self.is_last_won = result.outcome == HEDGE_VERIFIED and is_first
        self._won_end = result.sequence + 1 if is_won else self._won_end
        self._record_losses(-1 if is_won else self._loss_cost, now)
        if is_won and frame:
            self._unconfirmed_wins.append((result.sequence, now))
        self._is_move_needed = result.outcome == HEDGE_REFUSED or result.plain_watch_count > 0

    def send_due_hedges(self, now: float) -> None:
        if not self._is_active or not self._frames:
            return
        self._next_sequence = max(self._next_sequence, self._frames[0].sequence)
        while frame := self._find_frame(self._next_sequence):
            # While acknowledgments keep arriving, the relay is working through a burst.
            due_time = max(frame.publish_time + self._get_hedge_delay(),
                           self._progress_time + 3 * _MIN_MARGIN)
            if not self.is_behind and now < due_time:
                return
            self.is_behind |= frame is not self._frames[0]
            if not self._advance_hedges(now):
                return

    def get_idle_duration(self, now: float) -> float:
        """Return the time in which no frame becomes overdue, not even one that is published meanwhile."""
        age = now - self._frames[0].publish_time if self._frames else 0
        return 0 if self.is_behind else self._get_hedge_delay() - age

    def is_covering(self, now: float) -> bool:
        """Return whether every subscriber should get the frames that the current relay does not deliver."""
        return (self._is_permitted(now) and not self._is_move_needed
                and self._standby.get_hedge_silence(now) < 2 * FRAME_DEADLINE)

    def _record_losses(self, count: int, now: float) -> None:
        self._loss_budget.token_count -= count
        self._loss_cost = 1 if self._loss_budget.has_tokens(now) else min(2 * self._loss_cost, _MAX_LOSS_COST)

    def _find_frame(self, sequence: int) -> RetainedFrame | None:
        index = sequence - self._frames[0].sequence if self._frames else -1
        return self._frames[index] if 0 <= index < len(self._frames) else None

    def _get_hedge_delay(self) -> float:
        return self._latency + min(max(4 * self._latency_deviation, _MIN_MARGIN), 2 * _MIN_MARGIN)

    def _is_permitted(self, now: float) -> bool:
        buckets = self._frame_budget, self._byte_budget, self._loss_budget
        return (self._is_active and self._standby.accepts_hedges() and self._uplink.bytes_per_second is None
                and all(bucket.has_tokens(now) for bucket in buckets))

    def _advance_hedges(self, now: float) -> bool:
        """Hedge or skip frame _next_sequence. Return False if that has to wait."""
        frame = self._frames[self._next_sequence - self._frames[0].sequence]
        age = now - frame.publish_time
        content = frame.content if frame.transmission else None
        if content and age + _MIN_MARGIN < FRAME_DEADLINE and self._is_permitted(now):
            if self._standby.unanswered_hedge_count + 1 > self._max_unanswered_count:
                return False
            self._frame_budget.token_count -= 1
            self._byte_budget.token_count -= len(content)
            self._standby.send_hedge(HedgedFrame(frame.sequence, math.ceil(age * 1e6), self._epoch, content))
        self._next_sequence += 1
        return True
