"""Compares the paths to the current relay and the standby: "A slow path" in docs/protocol.md."""
import math

_MAX_LATENCY_EXCESS = 0.15
_MIN_LAG = 0.075
_MAX_LAG = 0.5
_MAX_RETRY_DELAY = 4
_MAX_REQUIRED_COUNT = 40


class PathComparator:
    def __init__(self) -> None:
        self._start_time: float | None = None  # Until the current relay's Pong.
        self._next_start_time = -math.inf
        self._retry_delay = 0.5
        self._is_late = False
        self._slower_count = 0  # Of consecutive comparisons.
        self._required_count = 10

    def record_latency(self, latency: float, standby_round_trip: float) -> None:
        """A timely acknowledgment shows that the earlier lags were stalls, which the standby may share."""
        self._is_late = latency > standby_round_trip + _MAX_LATENCY_EXCESS
        self._slower_count = self._slower_count if self._is_late else 0

    def is_comparison_due(self, now: float) -> bool:
        return self._is_late and self._start_time is None and now >= self._next_start_time

    def start_comparison(self, now: float) -> None:
        self._start_time = now

    def record_pong(self, now: float, standby_time: float) -> None:
        """`standby_time` is that of the standby's last ready Pong."""
        if self._start_time is None:
            return
        is_slower = standby_time >= self._start_time and _MIN_LAG <= now - standby_time <= _MAX_LAG
        self._slower_count = self._slower_count + 1 if is_slower else 0
        # A relay that stalls now and then is running at this moment, and answers the next Ping at once.
        self._next_start_time = now if is_slower else self._start_time + self._retry_delay
        self._retry_delay = self._retry_delay if is_slower else min(2 * self._retry_delay, _MAX_RETRY_DELAY)
        self._start_time = None

    def is_standby_faster(self) -> bool:
        return self._slower_count >= self._required_count

    def record_report(self) -> None:
        """Each report doubles the evidence that the next one needs."""
        self._slower_count, self._required_count = 0, min(2 * self._required_count, _MAX_REQUIRED_COUNT)

    def record_move(self) -> None:
        self._slower_count, self._is_late, self._start_time = 0, False, None
