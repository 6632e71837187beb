"""The addresses and CA of a cluster, and requests to its leading controller."""
import os
import secrets
import time
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path

from .connection import Connection, split_address
from .errors import ErrorCode, RelayError
from .messages import AdmitRequest, LocateRequest, PlacementResponse, ResumeRequest, create_exception
from .timing import Backoff, Clock
from .trust import TlsContext

# A function is called for every request, so that a failover uses a current token. It must not block.
Token = str | Callable[[], str]

_RESPONSE_TIMEOUT = 0.5
_PENDING_TIMEOUT = 1
_RETRIED_CODES = (ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE)


def create_request_id() -> int:
    return secrets.randbits(63) + 1


def resolve_token(token: Token) -> str:
    return (token if isinstance(token, str) else token()).strip()


def validate_creator_id(creator_id: int) -> int:
    if not isinstance(creator_id, int) or not 0 <= creator_id < 1 << 63:
        raise ValueError(f"creator_id is {creator_id!r}, expected an integer from 0 to 2^63 - 1")
    return creator_id


class Cluster:
    """Holds no connection, so any number of publishers, subscribers and event loops can share it."""

    def __init__(self, ca_path: str | os.PathLike[str], controller_addresses: Sequence[str],
                 http_addresses: Sequence[str] = (), enroller_addresses: Sequence[str] = ()) -> None:
        """`http_addresses` are those of the controllers. Only the HTTP API needs them."""
        if not controller_addresses:
            raise ValueError("controller_addresses is empty")
        for address in (*controller_addresses, *http_addresses, *enroller_addresses):
            split_address(address)
        self.controller_addresses = list(controller_addresses)
        self.http_addresses = list(http_addresses)
        self.enroller_addresses = list(enroller_addresses)
        self.tls_context = TlsContext.from_bundle(ca_path)
        self._preferred_index = secrets.randbelow(len(controller_addresses))

    @classmethod
    def from_config(cls, config_path: str | os.PathLike[str]) -> "Cluster":
        """Read a cluster's TOML configuration. Its key directory needs only ca.crt."""
        path = Path(config_path)
        config = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        try:
            return cls(path.parent / config["key_directory"] / "ca.crt",
                       [controller["address"] for controller in config["controllers"]],
                       [controller["http_address"] for controller in config["controllers"]],
                       config.get("enroller_addresses", []))
        except KeyError as error:
            raise ValueError(f"{path} has no key {error}") from None

    def skip_controller(self) -> None:
        """Start the next request at another controller, because a deposed leader may still answer."""
        self._preferred_index = (self._preferred_index + 1) % len(self.controller_addresses)

    async def request_placement(self, request: AdmitRequest | ResumeRequest | LocateRequest,
                                timeout: float) -> PlacementResponse:
        """Return the leader's response, or raise its error, or UNAVAILABLE after `timeout` seconds."""
        response = await self.request_response(request, timeout)
        if response.error:
            raise create_exception(response.error)
        return response

    async def request_response(self, request: AdmitRequest | ResumeRequest | LocateRequest,
                               timeout: float) -> PlacementResponse:
        """Return the first final response, which may have an error."""
        request.request_id = create_request_id()
        response_timeout = _RESPONSE_TIMEOUT
        if isinstance(request, LocateRequest):
            response_timeout += request.watch_ms / 1000
        else:
            request.accepts_pending = True
        wait_ms = request.wait_ms if isinstance(request, LocateRequest) else 0
        controller_count = len(self.controller_addresses)
        # Connections stay open after _RESPONSE_TIMEOUT, so a slow leader's response is still accepted.
        connections: dict[int, Connection] = {}
        responses: dict[int, PlacementResponse] = {}
        clock, backoff, start_time = Clock(), Backoff(0.05, 1), time.monotonic()
        first_index = current_index = self._preferred_index
        retry_time, is_waiting = response_timeout, True

        def send_request(index: int) -> None:
            def store_response(message: object) -> None:
                nonlocal retry_time
                if not isinstance(message, PlacementResponse) or message.request_id != request.request_id:
                    return
                if not message.is_pending:
                    responses[index] = message
                elif is_waiting:
                    retry_time = clock.now + _PENDING_TIMEOUT

            def send_message() -> None:
                # The time of the handshake counts, because a stream may start during it.
                if isinstance(request, LocateRequest) and wait_ms:
                    request.wait_ms = wait_ms + round(1000 * (time.monotonic() - start_time))
                connections[index].send_message(request)

            # A controller that has not answered still has the request.
            has_answered = responses.pop(index, None) is not None
            if index not in connections or connections[index].error:
                connections[index] = Connection(self.tls_context, self.controller_addresses[index],
                                                "controller", store_response)
                connections[index].on_established = send_message
            elif has_answered:
                send_message()

        def get_error(index: int) -> RelayError | None:
            if response := responses.get(index):
                return create_exception(response.error) if response.error else None
            return connections[index].error

        causes: dict[int, str] = {}
        try:
            send_request(current_index)
            while clock.now < timeout:
                await clock.wait_for_tick()
                for index in connections:
                    error = get_error(index)
                    is_final = error.code not in _RETRIED_CODES if error else index in responses
                    if is_final:
                        self._preferred_index = index
                        if error and index not in responses:
                            raise error
                        return responses[index]
                error = get_error(current_index)
                if is_waiting and (error or clock.now >= retry_time):
                    causes[current_index] = str(error or "no response")
                    retry_time, is_waiting = clock.now + (error.retry_after if error else 0), False
                    if (current_index + 1) % controller_count == first_index:
                        retry_time += backoff.draw_delay()
                if not is_waiting and clock.now >= retry_time:
                    current_index = (current_index + 1) % controller_count
                    retry_time, is_waiting = clock.now + response_timeout, True
                    send_request(current_index)
        finally:
            for connection in connections.values():
                connection.close()
        raise RelayError(ErrorCode.UNAVAILABLE,
                         f"no leading controller answered in {timeout} s: {'; '.join(causes.values())}")
