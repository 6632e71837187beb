"""Phase 1 of a move: finds a relay that would accept the stream, and changes nothing on any relay."""
import logging
import math

from .connection import Connection
from .messages import Ping, Pong
from .publisher_link import PublisherLink
from .timing import Backoff
from .trust import TlsContext

_STAGGER_DELAY = 1
_PONG_TIMEOUT = 10
_STANDBY_PONG_TIMEOUT = 0.09
_CONFIRMATION_DELAY = 0.02


class _Probe:
    def __init__(self, start_time: float, standby_connection: Connection | None = None) -> None:
        self.start_time = start_time
        self.connection = standby_connection
        self.is_confirming = False
        if standby_connection:
            standby_connection.on_message = self.store_pong
        self.pong: Pong | None = None
        self.has_failed = False
        self.is_unreachable = False  # Its last connection has failed, and it has not answered since.
        self.ping_time = start_time
        self.retry_time = start_time  # Infinite while a Ping is outstanding.
        self.backoff = Backoff(0.02, 0.5)

    def store_pong(self, message: object) -> None:
        if isinstance(message, Pong):
            self.pong, self.is_unreachable = message, False


class Prober:
    def __init__(self, tls_context: TlsContext, stream_id: int, start_time: float,
                 standby_connection: Connection | None) -> None:
        """Takes ownership of `standby_connection`."""
        self.start_time = start_time
        self.have_all_failed = False
        self._tls_context = tls_context
        self._stream_id = stream_id
        self._probes: dict[str, _Probe] = {}
        self._standby_probe = _Probe(start_time, standby_connection)

    def poll_candidates(self, addresses: list[str], link: PublisherLink, now: float) -> Connection | None:
        """Return the connection of the first candidate that qualifies. The caller then owns it."""
        standby = self._standby_probe.connection
        if standby and not standby.error and standby.address in addresses:
            if self._poll_probe(standby.address, self._standby_probe, link, now):
                self._standby_probe.connection = None
                return standby
            # The connection may be half open, so new ones are tried next to it.
            if now - self.start_time < _STANDBY_PONG_TIMEOUT:
                return None
        for address in [address for address in self._probes if address not in addresses]:
            if connection := self._probes.pop(address).connection:
                connection.close()
        may_start = True
        for address in addresses:
            if address not in self._probes:
                if not may_start:
                    continue
                self._probes[address] = _Probe(now)
            probe = self._probes[address]
            if self._poll_probe(address, probe, link, now):
                return self._probes.pop(address).connection
            may_start &= probe.has_failed or now - probe.start_time >= _STAGGER_DELAY
        self.have_all_failed = all(probe.has_failed for probe in self._probes.values())
        return None

    def list_unreachable_addresses(self) -> list[str]:
        return [address for address, probe in self._probes.items() if probe.is_unreachable]

    def take_standby_connection(self) -> Connection | None:
        connection, self._standby_probe.connection = self._standby_probe.connection, None
        return connection

    def close(self) -> None:
        for probe in (self._standby_probe, *self._probes.values()):
            if probe.connection:
                probe.connection.close()

    def _poll_probe(self, address: str, probe: _Probe, link: PublisherLink, now: float) -> bool:
        if now >= probe.retry_time:
            if not probe.connection or probe.connection.error:
                probe.connection = Connection(self._tls_context, address, "relay", probe.store_pong)
            probe.connection.send_message(Ping(self._stream_id))
            probe.pong, probe.ping_time, probe.retry_time = None, now, math.inf
        if not probe.connection or probe.retry_time != math.inf:
            return False
        if now - probe.ping_time >= _PONG_TIMEOUT:
            probe.connection.close()
        pong, error = probe.pong, probe.connection.error
        if pong and not error and pong.has_stream and (pong.is_ready or not link.is_answering()):
            if link.connection.error or link.is_answering() or probe.is_confirming:
                return True
            # The publisher's own uplink may have stalled, in which case the current relay answers next.
            probe.is_confirming, probe.retry_time = True, now + _CONFIRMATION_DELAY
        elif pong or error:
            if error and not probe.has_failed and not link.is_answering():
                logging.getLogger(__package__).warning("%s; retrying", error)
            probe.is_unreachable = error is not None
            probe.has_failed, probe.retry_time = True, now + probe.backoff.draw_delay()
        return False
