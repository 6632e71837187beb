"""An idle connection that saves a move its handshake: "The standby connection" in docs/protocol.md."""
import math
import random
import time

from .cluster import Token, resolve_token
from .connection import Connection
from .messages import Ping, Pong
from .trust import TlsContext

_PING_INTERVAL = 4


class StandbyConnection:
    def __init__(self, tls_context: TlsContext, token: Token) -> None:
        self._tls_context = tls_context
        self._token = token
        self.stream_token = b""
        self._address: str | None = None
        self._connection: Connection | None = None
        self._due_time = math.inf  # Of the next connection attempt or Ping.
        self._awaits_pong = False
        self._has_stream = False
        self._ping_time = 0.0
        self.round_trip = 0.0
        self.ready_time = -math.inf  # The time.monotonic() of the last Pong with is_ready.

    def maintain_connection(self, address: str | None, stream_id: int, now: float) -> None:
        if address != self._address:
            self.close()
            self._address, self._due_time = address, now + random.uniform(0.25, 2.25)
        if self._connection and (self._connection.error or (self._awaits_pong and now >= self._due_time)):
            self._connection.close()
            self._connection, self._due_time = None, now + random.uniform(2, 4)
        if not address or now < self._due_time:
            return
        ping = (Ping(stream_id) if self._connection
                else Ping(stream_id, resolve_token(self._token), self.stream_token))
        self._connection = self._connection or Connection(self._tls_context, address, "relay",
                                                          self._record_pong)
        self._connection.send_message(ping)
        self._ping_time = time.monotonic()
        self._awaits_pong, self._due_time = True, now + _PING_INTERVAL

    def is_confirmed(self, address: str) -> bool:
        """Return whether the relay at `address` has the stream and has answered every Ping."""
        return address == self._address and self._has_stream and not self._awaits_pong

    def measure_round_trip(self, stream_id: int, now: float) -> None:
        """Ping at once. Requires is_confirmed()."""
        self._due_time = now
        self.maintain_connection(self._address, stream_id, now)

    def take_connection(self, address: str | None = None) -> Connection | None:
        """The caller then owns the connection, which may be half open. `address` defaults to any."""
        if address not in (None, self._address):
            return None
        connection, self._connection, self._address = self._connection, None, None
        return connection if connection and not connection.error else None

    def offer_connection(self, connection: Connection | None, now: float) -> None:
        """Take back the connection of an abandoned probe."""
        if connection:
            self.close()
            connection.on_message = self._record_pong
            self._address, self._connection = connection.address, connection
            self._awaits_pong, self._due_time = False, now

    def close(self) -> None:
        if connection := self.take_connection():
            connection.close()

    def _record_pong(self, message: object) -> None:
        self._awaits_pong = False
        self._has_stream = isinstance(message, Pong) and message.has_stream
        self.round_trip = time.monotonic() - self._ping_time
        self.ready_time = time.monotonic() if isinstance(message, Pong) and message.is_ready else -math.inf
