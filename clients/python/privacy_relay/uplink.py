"""Bounds the delay on a slow uplink: "A slow uplink" in docs/reference/protocol.md."""
import math
from dataclasses import dataclass

_TARGET_DELAY = 0.25
_INTERVAL = 0.5
_MAX_DELAY = 2
_MIN_DELAY_DECREASE = 0.05
_PROBE_FACTOR = 1.25
_UNLIMITED_RATE_FACTOR = 2


@dataclass
class Transmission:
    """The state when a payload was sent. Offsets count payload bytes."""

    send_time: float
    start_offset: int
    end_offset: int
    acknowledged_offset: int


class UplinkController:
    def __init__(self, declared_bytes_per_second: float) -> None:
        self.bytes_per_second: float | None = None  # The measured rate, while the uplink is the bottleneck.
        self._declared_bytes_per_second = declared_bytes_per_second
        self._sent_offset = 0
        self._queue_start_delay = 0.0
        self._path_latency = math.inf
        self.reset_connection()

    def reset_connection(self) -> None:
        """The network may still hold the bytes in flight, so the next latency may exceed the path's."""
        self.has_excessive_queue = False
        # Until the connection has a sample of its path, _base_latency may include the previous connection's
        # queue, and _path_latency may be that of a shorter path. Afterwards they are equal.
        self._has_path_sample = False
        self._base_latency = math.inf
        self.latency = 0.0  # Of the last acknowledgment on this connection.
        self._acknowledged_offset = self._connection_offset = self._sent_offset
        self._queue_start_time = math.inf

    def can_send_payload(self) -> bool:
        if self.bytes_per_second is None:
            return True
        if not self._has_path_sample:
            return self._sent_offset == self._acknowledged_offset  # Its acknowledgment will be one.
        window = 2 * _TARGET_DELAY + self._base_latency
        return self._sent_offset - self._acknowledged_offset <= self.bytes_per_second * window

    def record_payload(self, byte_count: int, now: float) -> Transmission:
        self._sent_offset += byte_count
        return Transmission(now, self._sent_offset - byte_count, self._sent_offset, self._acknowledged_offset)

    def record_acknowledgment(self, newest: Transmission, now: float) -> None:
        latency = self.latency = now - newest.send_time
        is_path_sample = (newest.start_offset == newest.acknowledged_offset != self._connection_offset
                          or self._path_latency == math.inf)
        self._has_path_sample |= is_path_sample
        self._path_latency = latency if is_path_sample else min(self._path_latency, latency)
        self._base_latency = latency if is_path_sample else min(self._base_latency, latency)
        self._acknowledged_offset = newest.end_offset
        queue_delay = latency - self._base_latency
        if queue_delay <= (2 * _TARGET_DELAY if self.bytes_per_second is None else _TARGET_DELAY):
            self._queue_start_time = math.inf
            if self.bytes_per_second is not None:
                self.bytes_per_second *= _PROBE_FACTOR
                if self.bytes_per_second >= _UNLIMITED_RATE_FACTOR * self._declared_bytes_per_second:
                    self.bytes_per_second = None
            return
        # While the delay falls, the link is faster than the stream and is delivering the backlog of a stall.
        is_falling = queue_delay < self._queue_start_delay - _MIN_DELAY_DECREASE
        if self._queue_start_time == math.inf or (is_falling and self.bytes_per_second is None):
            self._queue_start_time, self._queue_start_delay = now, queue_delay
        is_standing = now - self._queue_start_time >= _INTERVAL + 2 * self._path_latency
        if is_standing or self.bytes_per_second is not None:
            self.bytes_per_second = (newest.end_offset - newest.acknowledged_offset) / latency
            self.has_excessive_queue = is_standing and latency - self._path_latency > _MAX_DELAY
