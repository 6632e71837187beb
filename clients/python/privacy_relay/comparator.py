"""Decides whether the standby is clearly late less often: "A slow relay" in docs/reference/protocol.md."""
import math
from dataclasses import dataclass

_MAX_PROBE_PERIOD = 0.11
_MAX_PROBE_COUNT = 8
_MIN_LAG = 0.03
_TOLERATED_SHARE = 1 / 8
_MIN_EXCESS = 0.4


@dataclass
class _Probe:
    late_time: float
    weight: float  # The time that it stands for.
    is_current_late: bool | None = None
    is_standby_late: bool | None = None


class RelayComparator:
    def __init__(self) -> None:
        self._probes: dict[int, _Probe] = {}  # By probe_number.
        self._probe_count = 0
        self._probe_time = -1e9
        self._late_frame_time = -math.inf
        self._excess = 0.0  # The current relay's late time, less twice the standby's and the tolerated share.
        self._max_excess = 0.0
        self._pong_time = -math.inf  # Of the current relay.
        self._required_excess = _MIN_EXCESS

    def record_late_frame(self, now: float) -> None:
        self._late_frame_time = now

    def start_probe(self, now: float, round_trip: float) -> int | None:
        """Return the probe_number of the Ping that is due on both connections, if any."""
        elapsed = now - self._probe_time
        # The periods vary, so that probes do not keep missing a periodic stall.
        if elapsed < _MAX_PROBE_PERIOD * (self._probe_count * 3 % 7) / 7 or (
                not self.is_current_relay_suspect() and self._late_frame_time < self._probe_time):
            return None
        self._probe_time = now
        self._excess = max(self._excess - elapsed * _TOLERATED_SHARE, 0)
        self._probe_count += 1
        self._probes.pop(self._probe_count - _MAX_PROBE_COUNT, None)
        self._probes[self._probe_count] = _Probe(now + round_trip + _MIN_LAG, min(elapsed, _MAX_PROBE_PERIOD))
        return self._probe_count

    def record_pong(self, number: int, now: float, is_from_standby: bool, is_healthy: bool) -> None:
        if not (probe := self._probes.get(number)):
            return
        if is_from_standby:
            probe.is_standby_late = now >= probe.late_time or not is_healthy
        else:
            probe.is_current_late = now >= probe.late_time or not is_healthy
            # Pongs that arrive together are of one stall, which alone must cause no move.
            if now - _MIN_LAG > self._pong_time:
                self._max_excess = self._excess + _MIN_EXCESS * 3 / 4
            self._pong_time = now
        if probe.is_current_late is not None and probe.is_standby_late is not None:
            sign = probe.is_current_late - 2 * probe.is_standby_late
            excess = max(self._excess + sign * self._probes.pop(number).weight, 0)
            self._excess = min(excess, max(self._excess, self._max_excess))

    def is_current_relay_suspect(self) -> bool:
        return self._excess > 0

    def is_standby_better(self, can_cover: bool = False) -> bool:
        """If hedges `can_cover` the late frames, waiting costs none, so a move needs more evidence."""
        return self._excess >= self._required_excess + (2 * _MIN_EXCESS if can_cover else 0)

    def record_report(self) -> None:
        """Each report doubles the evidence that the next one needs."""
        self._excess, self._required_excess = _MIN_EXCESS / 2, min(2 * self._required_excess, 8 * _MIN_EXCESS)

    def record_move(self) -> None:
        self._excess, self._late_frame_time = 0, -math.inf
        self._probes.clear()
