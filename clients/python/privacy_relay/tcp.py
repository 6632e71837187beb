"""Opens a TCP connection to the first address of a host that answers."""
import asyncio
import socket
from collections.abc import Sequence
from typing import Any

# A lookup takes 5 s if the first name server is down.
_LOOKUP_TIMEOUT = 10
# A connection that was started before a change of network keeps the old address, and never completes.
_CONNECT_TIMEOUT = 4
_NEXT_ADDRESS_DELAY = 0.25

_AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


async def connect_socket(host: str, port: int) -> socket.socket:
    """Raise TimeoutError or the OSError of the last attempt."""
    addresses = list(await _resolve_host(host, port))
    attempts: list[asyncio.Task[socket.socket]] = []
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT):
            while True:
                if addresses:
                    attempts.append(asyncio.create_task(_connect_address(addresses.pop(0))))
                done, _ = await asyncio.wait(attempts, timeout=_NEXT_ADDRESS_DELAY if addresses else None,
                                             return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    attempts.remove(attempt)
                    if not attempt.exception() or not (attempts or addresses):
                        return attempt.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and not attempt.exception():
                attempt.result().close()


async def _resolve_host(host: str, port: int) -> Sequence[_AddressInfo]:
    try:
        # An IP address must not wait for a thread behind slow lookups.
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        async with asyncio.timeout(_LOOKUP_TIMEOUT):
            return await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)


async def _connect_address(address: _AddressInfo) -> socket.socket:
    tcp_socket = socket.socket(*address[:3])
    try:
        tcp_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(tcp_socket, address[4])
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket
