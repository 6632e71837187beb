"""A subscription or watch on one relay, with reconnection and the detection of silence."""
import dataclasses
import math
from collections.abc import Callable
from typing import cast

from . import messages
from .connection import Connection
from .errors import RelayError
from .timing import Backoff, Clock
from .trust import TlsContext

_PING_INTERVAL = 0.2
_WATCH_PING_INTERVAL = 2
_PONG_TIMEOUT = 0.3
_RECONNECT_TIMEOUT = 3

RelayMessage = messages.OutputFrame | messages.SubscriptionUpdate


class SubscriberLink:
    def __init__(self, tls_context: TlsContext, address: str, clock: Clock,
                 on_message: Callable[["SubscriberLink", RelayMessage], None]) -> None:
        self.address = address
        self.request = messages.Subscribe()
        self.update: messages.SubscriptionUpdate | None = None  # Of the live subscription.
        self.error: RelayError | None = None  # Cleared by the next successful update.
        self.subscribe_time = clock.now
        self.retry_time = clock.now  # Infinite while a subscription exists.
        self.removal_time = clock.now  # Of its watch, once the relay has left the placement.
        self._tls_context = tls_context
        self._clock = clock
        self._on_message = on_message
        self._backoff = Backoff(0.02, 0.5)
        self._receive_time = clock.now
        self._received_byte_count = 0
        self._ping_time = math.inf
        self.connection = self._connect()
        # Opened while `connection` is silent, which it stays for ever if this host's address has changed.
        self._replacement: Connection | None = None

    def close(self) -> None:
        self.connection.close()
        self._close_replacement()

    def is_answering(self) -> bool:
        return not self.error and not self._is_silent()

    def get_idle_duration(self) -> float:
        """Return the time in which check_connection() has nothing to do, unless the connection is lost."""
        if not self.update or self.error or self._ping_time != math.inf:
            return 0
        return self._receive_time + self._get_ping_interval() - self._clock.now

    def subscribe(self, request: messages.Subscribe) -> None:
        """Replace the subscription, if there is one. This assigns request.subscription_id."""
        if self.connection.error:
            self.connection = self._connect()
            self._receive_time, self._ping_time = self._clock.now, math.inf
        elif self.retry_time == math.inf:
            self.connection.send_message(messages.Unsubscribe(self.request.subscription_id))
        self.request = dataclasses.replace(request, subscription_id=self.request.subscription_id + 1)
        self.update, self.subscribe_time, self.retry_time = None, self._clock.now, math.inf
        self.connection.send_message(self.request)

    def check_connection(self) -> None:
        now = self._clock.now
        # A large frame takes many round trips while TCP starts slowly.
        if self.connection.received_byte_count not in (0, self._received_byte_count):
            self._record_input()
        if self._ping_time == math.inf and now - self._receive_time >= self._get_ping_interval():
            self._ping_time = now
            self.connection.send_message(messages.Ping())
        if self._is_silent() and self.connection.is_established() and not self._replacement:
            self._replacement = self._connect()
            self._replacement.on_message = self._adopt_replacement
            self._replacement.send_message(messages.Ping())
        # A handshake has its own, longer timeout.
        if now - self._ping_time >= _RECONNECT_TIMEOUT and self.connection.is_established():
            self.close()
        if self.connection.error and self.retry_time == math.inf:
            self._record_failure(self.connection.error)

    def _get_ping_interval(self) -> float:
        return _WATCH_PING_INTERVAL if self.request.is_watch else _PING_INTERVAL

    def _is_silent(self) -> bool:
        timeout = min(max(_PONG_TIMEOUT, self.connection.handshake_duration), _RECONNECT_TIMEOUT / 2)
        return self._clock.now - self._ping_time >= timeout

    def _close_replacement(self) -> None:
        if self._replacement:
            self._replacement.close()
        self._replacement = None

    def _adopt_replacement(self, _: object) -> None:
        assert self._replacement
        self.connection.close()
        self.connection, self._replacement = self._replacement, None
        self.connection.on_message = self._receive_message
        self._receive_time, self._ping_time = self._clock.now, math.inf
        self.update, self.retry_time = None, self._clock.now

    def _connect(self) -> Connection:
        connection = Connection(self._tls_context, self.address, "relay", self._receive_message)
        connection.on_lost = self._clock.request_tick
        return connection

    def _record_failure(self, error: RelayError) -> None:
        self.update, self.error = None, error
        self.retry_time = self._clock.now + self._backoff.draw_delay()

    def _record_input(self) -> None:
        self._received_byte_count = self.connection.received_byte_count
        self._receive_time, self._ping_time = self._clock.now, math.inf
        self._close_replacement()

    def _receive_message(self, message: object) -> None:
        self._record_input()
        if not isinstance(message, (messages.OutputFrame, messages.SubscriptionUpdate)):
            return
        if message.subscription_id != self.request.subscription_id:
            return
        if isinstance(message, messages.SubscriptionUpdate):
            self._clock.request_tick()
            if message.error:
                self._record_failure(messages.create_exception(message.error))
                return
            self.update, self.error, self._backoff = message, None, Backoff(0.02, 0.5)
        self._on_message(self, cast(RelayMessage, message))
