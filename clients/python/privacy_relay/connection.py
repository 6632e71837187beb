"""A TLS connection that carries framed messages."""
import asyncio
import socket
import struct
import time
from collections.abc import Callable
from typing import cast

from .errors import ErrorCode, RelayError
from .messages import Error, create_exception, encode_message, pop_message
from .tcp import connect_socket
from .trust import TlsContext

_HANDSHAKE_TIMEOUT = 10
_CLOSE_TIMEOUT = 2
_OBSOLETE_BACKLOG_TIMEOUT = 0.25


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"address is {address!r}, expected host:port or [ipv6]:port")
    return host.strip("[]"), int(port)


class Connection(asyncio.Protocol):
    """Connects in the background. `error` is set once it has failed or closed; no message follows."""

    def __init__(self, tls_context: TlsContext, address: str, role: str,
                 on_message: Callable[[object], None]) -> None:
        self.address = address
        self.on_message = on_message
        self.on_established: Callable[[], None] = lambda: None
        self.on_lost: Callable[[], None] = lambda: None  # Follows the failure of an established connection.
        self.error: RelayError | None = None
        self.handshake_duration = 0.0
        self.received_byte_count = 0
        self._start_time = time.monotonic()
        self._tls_context = tls_context
        self._role = role
        self._transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._pending_output = bytearray()  # Held until the peer's certificate is verified.
        self._connect_task = asyncio.create_task(self._connect())

    def is_established(self) -> bool:
        return self._transport is not None and self.error is None

    def get_queued_bytes(self) -> int:
        if self._transport and not self.error:
            return self._transport.get_write_buffer_size()
        return len(self._pending_output)

    def send_message(self, message: object) -> None:
        if self.error:
            return
        if self._transport:
            self._transport.write(encode_message(message))
        else:
            self._pending_output += encode_message(message)

    def set_reading(self, is_enabled: bool) -> None:
        if self._transport and not self.error:
            (self._transport.resume_reading if is_enabled else self._transport.pause_reading)()

    def close(self, error: RelayError | None = None) -> None:
        if self.error:
            return
        self.error = error or self._create_error("the connection is closed")
        if self._transport:
            self._transport.abort()
        else:
            self._connect_task.cancel()

    def discard(self) -> None:
        """Close the connection without delivering what the kernel has queued."""
        if self._transport and not self.error:
            self._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                                                struct.pack("ii", 1, 0))
        self.close(self._create_error("the uplink's queue was too long"))

    def close_after(self, message: object, is_backlog_obsolete: bool = False) -> None:
        """Send a last message, and let the peer close first so that no reset discards earlier ones.

        An obsolete backlog is discarded soon, because on a slow uplink it would starve other connections.
        """
        if not self.is_established():
            self.close()
            return
        self.send_message(message)
        self.on_message = lambda _: None
        if is_backlog_obsolete:
            asyncio.get_running_loop().call_later(_OBSOLETE_BACKLOG_TIMEOUT, self.discard)
        else:
            asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT, self.close)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if self.error:
            transport.close()
            return
        self.handshake_duration = time.monotonic() - self._start_time
        self._transport = cast(asyncio.Transport, transport)
        try:
            self._tls_context.verify_server(transport.get_extra_info("ssl_object"), self._role)
        except ConnectionError as error:
            self.close(self._create_error(str(error)))
            return
        self._transport.write(bytes(self._pending_output))
        self._pending_output.clear()
        self.on_established()

    def data_received(self, data: bytes) -> None:
        self.received_byte_count += len(data)
        self._input += data
        try:
            while not self.error and (message := pop_message(self._input)) is not None:
                if isinstance(message, Error):
                    raise create_exception(message)
                self.on_message(message)
        except RelayError as error:
            self.close(error)

    def connection_lost(self, error: Exception | None) -> None:
        self.error = self.error or self._create_error(str(error or "the peer closed the connection"))
        self.on_lost()

    async def _connect(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            host, port = split_address(self.address)
            tcp_socket = await connect_socket(host, port)
            await loop.create_connection(lambda: self, sock=tcp_socket, ssl=self._tls_context,
                                         server_hostname=host, ssl_handshake_timeout=_HANDSHAKE_TIMEOUT)
        except (OSError, ValueError) as error:
            cause = "connect timeout" if isinstance(error, TimeoutError) else "the handshake was interrupted"
            self.error = self.error or self._create_error(str(error) or cause)

    def _create_error(self, description: str) -> RelayError:
        return RelayError(ErrorCode.UNAVAILABLE, f"{self._role} {self.address}: {description}")
