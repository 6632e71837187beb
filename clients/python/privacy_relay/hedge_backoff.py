"""Limits the hedges that gain nothing: "The backoff" in docs/design/hedging.md."""
import math
import threading
import weakref

from .frames import FRAME_DEADLINE

_TOKENS_PER_SECOND = 0.25  # For each publisher.
_BASE_CAPACITY = 10
_CAPACITY_PER_PUBLISHER = 2


class HedgeBackoff(threading.local):
    """A token bucket for the publishers of one thread, which share a host and an uplink."""

    def __init__(self) -> None:
        self._publishers: weakref.WeakSet[object] = weakref.WeakSet()
        self._balance = 0.0
        self._refill_time = self._backlog_end_time = -math.inf

    def add_publisher(self, publisher: object) -> None:
        if not self._publishers:
            self._balance = _BASE_CAPACITY
        self._publishers.add(publisher)
        self._balance += _CAPACITY_PER_PUBLISHER if self._balance < self._get_capacity() else 0

    def remove_publisher(self, publisher: object) -> None:
        self._publishers.discard(publisher)

    def has_tokens(self, now: float) -> bool:
        return now >= self._backlog_end_time and self._refill_tokens(now) > 0

    def has_spare_tokens(self, now: float) -> bool:
        """An early hedge leaves half of the bucket to the frames that are near their deadline."""
        return self._refill_tokens(now) > self._get_capacity() / 2

    def get_depletion(self, now: float) -> float:
        """Return a value from 0 for a full bucket to 1 for a half-full one."""
        return min(max(2 * (1 - self._refill_tokens(now) / self._get_capacity()), 0), 1)

    def record_stall(self, now: float) -> None:
        """This process was stalled, so hedges would only queue behind its backlog."""
        self._backlog_end_time = now + FRAME_DEADLINE

    def add_tokens(self, count: float, credit: float) -> float:
        """Return the publisher's new `credit`, which keeps the tokens that do not fit, and pays first."""
        total = self._balance + credit + count
        limit = self._balance if count < 0 else max(self._balance, self._get_capacity())
        self._balance = min(max(total, -len(self._publishers)), limit)
        return min(max(total - self._balance, 0), _BASE_CAPACITY)

    def _get_capacity(self) -> float:
        return _BASE_CAPACITY + _CAPACITY_PER_PUBLISHER * len(self._publishers)

    def _refill_tokens(self, now: float) -> float:
        elapsed, self._refill_time = now - self._refill_time, now
        refilled_balance = self._balance + _TOKENS_PER_SECOND * max(len(self._publishers), 1) * elapsed
        self._balance = max(self._balance, min(refilled_balance, self._get_capacity()))
        return self._balance


BACKOFF = HedgeBackoff()
