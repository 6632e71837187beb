"""The addresses and CA of a deployment, and requests to the leading controller of a creator's cell."""
import asyncio
import contextlib
import dataclasses
import itertools
import os
import random
import secrets
import time
import tomllib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from .connection import Connection, split_address
from .errors import ErrorCode, RelayError
from .messages import AdmitRequest, LocateRequest, PlacementResponse, ResumeRequest, create_exception
from .shards import get_default_cell, get_shard
from .timing import Backoff, Clock
from .trust import TlsContext

# A function is called for every request, so that a failover uses a current token. It must not block.
Token = str | Callable[[], str]

_RESPONSE_TIMEOUT = 0.5
_PENDING_TIMEOUT = 1
_RETRIED_CODES = (ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE)
# One failed controller does not make a request ask another cell for the owner.
_PROBE_FAILURE_COUNT = 2
_PROBE_TIMEOUT = 1.5

_Request = AdmitRequest | ResumeRequest | LocateRequest


@dataclasses.dataclass(frozen=True)
class Cell:
    """The controllers of one cell."""

    controller_addresses: Sequence[str]
    http_addresses: Sequence[str] = ()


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
                 http_addresses: Sequence[str] = (), enroller_addresses: Sequence[str] = (),
                 cells: Mapping[int, Cell] | None = None) -> None:
        """`http_addresses` are those of the controllers. Only the HTTP API needs them.

        `cells` has the other cells by ID, and the addresses are then those of cell 0. Without it they may be
        of any cells, and the others are learned from redirects.
        """
        self.controller_addresses = list(controller_addresses)
        self.http_addresses = list(http_addresses)
        self.enroller_addresses = list(enroller_addresses)
        self._first_cell_id = 0 if cells else -1
        self._other_cells = dict(cells or {})
        for cell in self._cells.values():
            if not cell.controller_addresses:
                raise ValueError("controller_addresses is empty")
            for address in (*cell.controller_addresses, *cell.http_addresses, *enroller_addresses):
                split_address(address)
        self._configured_cell_ids = sorted(self._cells)
        self._reported_cell_ids: dict[int, int] = {}  # By shard.
        self.tls_context = TlsContext.from_bundle(ca_path)
        self._preferred_index = secrets.randbelow(len(controller_addresses))

    @classmethod
    def from_config(cls, config_path: str | os.PathLike[str]) -> "Cluster":
        """Read a cluster's TOML configuration. Its key directory needs only ca.crt."""
        path = Path(config_path)
        config = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        try:
            cells = {cell["id"]: Cell([controller["address"] for controller in cell["controllers"]],
                                      [controller["http_address"] for controller in cell["controllers"]])
                     for cell in [{**config, "id": 0}, *config.get("cells", [])]}
            first_cell = cells.pop(0)
            return cls(path.parent / config["key_directory"] / "ca.crt", first_cell.controller_addresses,
                       first_cell.http_addresses, config.get("enroller_addresses", []), cells)
        except KeyError as error:
            raise ValueError(f"{path} has no key {error}") from None

    def list_http_addresses(self, creator_id: int) -> list[str]:
        """Return those of the creator's cell, mixed with one of each other cell, which would forward."""
        cell_id = self._get_cell_id(creator_id)
        addresses = list(self._cells[cell_id].http_addresses)
        other_addresses = [random.choice(cell.http_addresses) for cell in self._list_other_cells(cell_id)
                           if cell.http_addresses]
        pairs = itertools.zip_longest(addresses[1:], other_addresses)
        return addresses[:1] + [address for pair in pairs for address in pair if address]

    def skip_controller(self) -> None:
        """Start the next request at another controller, because a deposed leader may still answer."""
        self._preferred_index += 1

    async def request_placement(self, request: _Request, timeout: float) -> PlacementResponse:
        """Return the leader's response, or raise its error, or UNAVAILABLE after `timeout` seconds."""
        response = await self.request_response(request, timeout)
        if response.error:
            raise create_exception(response.error)
        return response

    async def request_response(self, request: _Request, timeout: float) -> PlacementResponse:
        """Return the first final response, which may have an error."""
        request.request_id, request.accepts_redirect = create_request_id(), True
        start_time, backoff, is_repeated = time.monotonic(), Backoff(0.01, 1), False
        while True:
            cell_id = self._get_cell_id(request.creator_id)
            response = await self._request_with_probe(cell_id, request, start_time, timeout)
            redirect = response.redirect
            if not redirect or not redirect.controller_addresses:
                return response
            # Configured addresses may be those of a proxy, so they stay unless they lead to another cell.
            if redirect.cell_id == cell_id or redirect.cell_id not in self._cells:
                self._other_cells[redirect.cell_id] = Cell(redirect.controller_addresses)
            self._reported_cell_ids[get_shard(request.creator_id)] = redirect.cell_id
            if is_repeated:  # While a shard moves, a controller of its new cell may still name the old one.
                self.skip_controller()
                await asyncio.sleep(backoff.draw_delay())
            is_repeated = True
            if time.monotonic() - start_time >= timeout:
                raise RelayError(ErrorCode.UNAVAILABLE, f"no cell accepted the request in {timeout} s")

    @property
    def _cells(self) -> dict[int, Cell]:
        first_cell = Cell(self.controller_addresses, self.http_addresses)
        return {self._first_cell_id: first_cell, **self._other_cells}

    def _get_cell_id(self, creator_id: int) -> int:
        shard = get_shard(creator_id)
        return self._reported_cell_ids.get(shard, get_default_cell(shard, self._configured_cell_ids))

    def _list_other_cells(self, cell_id: int) -> list[Cell]:
        cells = [cell for other_id, cell in self._cells.items() if other_id != cell_id]
        return random.sample(cells, len(cells))

    async def _request_with_probe(self, cell_id: int, request: _Request, start_time: float,
                                  timeout: float) -> PlacementResponse:
        """The cell may have failed after it gave the shard away. Any other cell then names the owner."""
        has_failed = asyncio.Event()
        cell_request = self._request_from_cell(self._cells[cell_id], request, start_time,
                                               timeout - (time.monotonic() - start_time), has_failed)
        if len(self._cells) == 1:
            return await cell_request

        async def probe_other_cells() -> PlacementResponse:
            await has_failed.wait()
            watch = request.watch_ms / 1000 if isinstance(request, LocateRequest) else 0
            for cell in self._list_other_cells(cell_id):
                with contextlib.suppress(RelayError):
                    response = await self._request_from_cell(cell, request, start_time,
                                                             _PROBE_TIMEOUT + watch, asyncio.Event())
                    if response.redirect and response.redirect.cell_id == cell_id:
                        break
                    return response
            return await asyncio.Future[PlacementResponse]()  # Only the cell itself can answer.

        tasks = [asyncio.create_task(cell_request), asyncio.create_task(probe_other_cells())]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(task for task in tasks if task.done()).result()
        finally:
            for task in tasks:
                task.cancel()

    async def _request_from_cell(self, cell: Cell, request: _Request, start_time: float, timeout: float,
                                 has_failed: asyncio.Event) -> PlacementResponse:
        """`request.wait_ms` is as of `start_time`. A redirect is a final response."""
        request, addresses = dataclasses.replace(request), cell.controller_addresses
        response_timeout = _RESPONSE_TIMEOUT
        if isinstance(request, LocateRequest):
            response_timeout += request.watch_ms / 1000
        else:
            request.accepts_pending = True
        wait_ms = request.wait_ms if isinstance(request, LocateRequest) else 0
        controller_count = len(addresses)
        # Connections stay open after _RESPONSE_TIMEOUT, so a slow leader's response is still accepted.
        connections: dict[int, Connection] = {}
        responses: dict[int, PlacementResponse] = {}
        clock, backoff, failure_count = Clock(), Backoff(0.05, 1), 0
        first_index = current_index = self._preferred_index % controller_count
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
                connections[index] = Connection(self.tls_context, addresses[index], "controller",
                                                store_response)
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
                    if (failure_count := failure_count + 1) >= _PROBE_FAILURE_COUNT:
                        has_failed.set()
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
                         f"no leading controller answered in {timeout:.3g} s: {'; '.join(causes.values())}")
