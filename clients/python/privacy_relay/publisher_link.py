"""A publisher's connection to its current relay, with the detection of silence."""
import math
from collections.abc import Callable

from .connection import Connection
from .messages import REDIRECT_NONE, Ping
from .timing import Clock

_MIN_PONG_TIMEOUT = 0.09
_MAX_PONG_TIMEOUT = 3.0
_DECAY_INTERVAL = 2
_REPLY_TIMEOUT = 0.11
_ENDING_PING_INTERVAL = 0.14
_IDLE_PING_INTERVAL = 1


class PublisherLink:
    def __init__(self, connection: Connection, clock: Clock, on_message: Callable[[object], None],
                 pong_timeout: float = _MIN_PONG_TIMEOUT) -> None:
        self.connection = connection
        self.pong_timeout = pong_timeout
        self.round_trip = 0.0  # An upper bound, once the relay has answered.
        self._open_time: float | None = clock.now
        self.redirect = REDIRECT_NONE
        self.omits_payloads = False
        self.silence_start_time = math.inf
        self._clock = clock
        self._on_message = on_message
        self._receive_time = self._decay_time = clock.now
        self._unanswered_send_time = self._ping_time = math.inf
        connection.on_message, connection.on_lost = self._receive_message, clock.request_tick

    def is_answering(self) -> bool:
        return not self.connection.error and self.silence_start_time == math.inf

    def has_answered(self) -> bool:
        return self._open_time is None

    def is_settled(self) -> bool:
        """Return whether the relay has the stream, and no answer or move is due."""
        return (self.has_answered() and self.is_answering() and self._ping_time == math.inf
                and self.redirect == REDIRECT_NONE)

    def send_message(self, message: object) -> None:
        """Send a message after which the relay is expected to send one."""
        self._unanswered_send_time = min(self._unanswered_send_time, self._clock.now)
        self.connection.send_message(message)

    def check_silence(self, is_ending: bool) -> None:
        now = self._clock.now
        if self._ping_time == math.inf:
            interval = _ENDING_PING_INTERVAL if is_ending else _IDLE_PING_INTERVAL
            if now >= min(self._unanswered_send_time + _REPLY_TIMEOUT, self._receive_time + interval):
                self._ping_time = now
                self.connection.send_message(Ping())
        elif self.is_answering() and now - self._ping_time >= self._get_pong_timeout():
            self.silence_start_time = self._decay_time = now
            self.pong_timeout = min(2 * self.pong_timeout, _MAX_PONG_TIMEOUT)
        if self.is_answering() and now - self._decay_time >= _DECAY_INTERVAL:
            self._decay_time = now
            self.pong_timeout = max(self.pong_timeout / 2, _MIN_PONG_TIMEOUT)

    def _get_pong_timeout(self) -> float:
        return max(self.pong_timeout, 1.5 * self.round_trip)

    def _receive_message(self, message: object) -> None:
        self._receive_time = self._clock.now
        if self._open_time is not None:
            self.round_trip, self._open_time = min(self._clock.now - self._open_time, _MAX_PONG_TIMEOUT), None
        self._unanswered_send_time = self._ping_time = self.silence_start_time = math.inf
        self._on_message(message)
