"""Carries hedges, and saves a move its handshake: "The standby connection" in docs/reference/protocol.md."""
import math
import random
import time
from collections.abc import Callable

from .cluster import Token, resolve_token
from .connection import Connection
from .messages import HEDGE_REFUSED, HedgedFrame, HedgeResult, Ping, Pong
from .trust import TlsContext

_PING_INTERVAL = 4
_RETRY_DELAY = 0.25


class StandbyConnection:
    def __init__(self, tls_context: TlsContext, token: Token, is_hedging: bool,
                 on_message: Callable[[object], None]) -> None:
        self._tls_context = tls_context
        self._token = token
        self._is_hedging = is_hedging
        self._on_message = on_message
        self._connects_at_once = is_hedging  # To the first standby.
        self.stream_token = b""
        self._address: str | None = None
        self._connection: Connection | None = None
        self._due_time = math.inf  # Of the next connection attempt or Ping.
        self._retry_time = -math.inf  # The earliest for connect_early().
        self._awaits_pong = False
        self._pong = Pong()  # The last one on this connection.
        self._ping_time = 0.0
        self.round_trip = 0.0  # The shortest on this connection.
        self.unanswered_hedge_count = 0
        self._hedge_progress_time: float | None = None

    def maintain_connection(self, address: str | None, stream_id: int, now: float) -> None:
        if address != self._address:
            self.close()
            self._address, self._due_time = address, now + random.uniform(0.25, 2.25)
            self._retry_time, self._hedge_progress_time = now, None
            if address and self._connects_at_once:
                self._due_time, self._connects_at_once = now, False
        if self._connection and (self._connection.error or (self._awaits_pong and now >= self._due_time)):
            self._connection.close()
            self._connection, self._due_time = None, now + random.uniform(2, 4)
            self._pong, self.unanswered_hedge_count = Pong(), 0
        if not address or now < self._due_time:
            return
        ping = (Ping(stream_id) if self._pong.has_stream
                else Ping(stream_id, resolve_token(self._token), self.stream_token, self._is_hedging))
        self._connection = self._connection or Connection(self._tls_context, address, "relay",
                                                          self._receive_message)
        self._ping_time = time.monotonic()
        ping.send_microseconds = int(self._ping_time * 1e6)
        self._connection.send_message(ping)
        self._awaits_pong, self._due_time, self._retry_time = True, now + _PING_INTERVAL, now + _RETRY_DELAY

    def connect_early(self) -> None:
        """Let the next maintain_connection() connect or ping, because a hedge is due."""
        if not (self._connection and self._awaits_pong):
            self._due_time = min(self._due_time, self._retry_time)

    def has_stream(self, address: str) -> bool:
        return address == self._address and self._pong.has_stream

    def is_confirmed(self, address: str) -> bool:
        """Return whether the relay at `address` has the stream and has answered the last Ping."""
        return self.has_stream(address) and not self._awaits_pong

    def send_probe(self, stream_id: int, probe_number: int) -> None:
        if self._connection:
            self._connection.send_message(Ping(stream_id, probe_number=probe_number,
                                               send_microseconds=int(time.monotonic() * 1e6)))

    def accepts_hedges(self) -> bool:
        return self._pong.accepts_hedges and self._connection is not None and not self._connection.error

    def send_hedge(self, hedge: HedgedFrame) -> None:
        """Requires accepts_hedges()."""
        assert self._connection
        if self.unanswered_hedge_count == 0:
            self._hedge_progress_time = time.monotonic()
        self.unanswered_hedge_count += 1
        self._connection.send_message(hedge)

    def get_hedge_silence(self, monotonic_time: float) -> float:
        """Return for how long a hedge has been unanswered without any result."""
        return monotonic_time - (self._hedge_progress_time or monotonic_time)

    def take_connection(self, address: str | None = None) -> Connection | None:
        """The caller then owns the connection, which may be half open. `address` defaults to any."""
        if address not in (None, self._address):
            return None
        connection, self._connection, self._address = self._connection, None, None
        self._pong, self.unanswered_hedge_count = Pong(), 0
        return connection if connection and not connection.error else None

    def offer_connection(self, connection: Connection | None, now: float) -> None:
        """Take back the connection of an abandoned probe."""
        if connection:
            self.close()
            connection.on_message = self._receive_message
            self._address, self._connection = connection.address, connection
            self._awaits_pong, self._due_time = False, now

    def close(self) -> None:
        if connection := self.take_connection():
            connection.close()

    def _receive_message(self, message: object) -> None:
        if isinstance(message, HedgeResult):
            self.unanswered_hedge_count = max(self.unanswered_hedge_count - 1, 0)
            self._hedge_progress_time = time.monotonic() if self.unanswered_hedge_count else None
            if message.outcome == HEDGE_REFUSED and not self._awaits_pong:
                self._due_time = -math.inf  # If the relay has been replaced, its Pong names the successor.
        elif isinstance(message, Pong):
            if self._awaits_pong and not message.probe_number:
                delay = time.monotonic() - self._ping_time
                self.round_trip = min(self.round_trip, delay) if self._pong.has_stream else delay
                self._awaits_pong = False
            self._pong = message
        self._on_message(message)
