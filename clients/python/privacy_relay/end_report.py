"""Steps 3 and 4 of "Ending a stream" in docs/protocol.md, for subscribers that have lost the last relay."""
import asyncio
import contextlib
from collections.abc import Callable

from .cluster import Cluster, create_request_id
from .connection import Connection
from .errors import ErrorCode
from .messages import PlacementResponse, Pong, PublishOpen, ResumeRequest
from .timing import Clock

ANSWER_TIMEOUT = 1
_REPORT_TIMEOUT = 8


async def wait_until(condition: Callable[[], object], timeout: float) -> None:
    """Return when `condition` is true, or after `timeout` seconds."""
    clock = Clock()
    while not condition() and clock.now < timeout:
        await clock.wait_for_tick()


async def notify_relay(connection: Connection, notice: PublishOpen) -> None:
    """Takes ownership of `connection`."""
    replies: list[object] = []
    connection.on_message = replies.append
    with contextlib.closing(connection):
        connection.send_message(notice)
        await wait_until(lambda: connection.error or any(not isinstance(reply, Pong) for reply in replies),
                         ANSWER_TIMEOUT)


async def notify_controllers(cluster: Cluster, report: ResumeRequest) -> None:
    """Return once a majority has answered, or after _REPORT_TIMEOUT."""
    report.request_id = create_request_id()
    answered_addresses: set[str] = set()

    async def notify_controller(address: str) -> None:
        def record_answer(message: object) -> None:
            # A follower records the end and answers NOT_LEADER. A refusal would only be repeated.
            if isinstance(message, PlacementResponse):
                if not message.error or message.error.code != ErrorCode.UNAVAILABLE:
                    answered_addresses.add(address)

        while address not in answered_addresses:
            connection = Connection(cluster.tls_context, address, "controller", record_answer)
            with contextlib.closing(connection):
                while address not in answered_addresses and not connection.error:
                    connection.send_message(report)
                    await asyncio.sleep(ANSWER_TIMEOUT)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(notify_controller(address)) for address in cluster.controller_addresses]
        await wait_until(lambda: 2 * len(answered_addresses) > len(tasks), _REPORT_TIMEOUT)
        for task in tasks:
            task.cancel()
