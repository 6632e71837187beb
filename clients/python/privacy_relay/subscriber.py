"""Follows one stream across relays: "Subscribing" in docs/reference/protocol.md."""
import asyncio
import collections
import dataclasses
import math

from . import messages
from .cluster import Cluster, Token, resolve_token, validate_creator_id
from .errors import ErrorCode, RelayError
from .frames import FRAME_DEADLINE, BlackReason, Frame
from .locator import DeliveryProgress, StreamLocator
from .merger import FrameMerger
from .subscriber_link import RelayMessage, SubscriberLink
from .timing import Clock

_MAX_QUEUED_BYTES = 16 << 20
_QUEUE_ENTRY_BYTES = 256
_SWITCH_DELAY = 0.25
_FINAL_SWITCH_DELAY = 1
_FORMER_RELAY_WATCH_DURATION = 1
_ENDED_STALL_TIMEOUT = 2


class Subscriber:
    """Use as `async with Subscriber(...) as subscriber`, then `async for frame in subscriber`.

    Iteration yields one Frame for each published frame, in order. It stops at the end of the stream, or
    raises RelayError after the frames that were received.
    """

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, first_sequence: int | None = None,
                 timeout: float = 70, wait: float = 0, previous_stream_id: int = 0) -> None:
        """`first_sequence` defaults to the next frame. `timeout` limits the lookup and each failover.

        If the creator has no stream, or none after `previous_stream_id`, opening waits up to `wait` seconds
        for one. Such a stream is received from frame 0 by default.
        """
        if not wait >= 0:
            raise ValueError(f"wait is {wait}, expected at least 0")
        if not 0 <= previous_stream_id < 1 << 64:
            raise ValueError(f"previous_stream_id is {previous_stream_id}, expected 0 to 2^64 - 1")
        if first_sequence is not None and not 0 <= first_sequence < 1 << 64:
            raise ValueError(f"first_sequence is {first_sequence}, expected 0 to 2^64 - 1")
        self._cluster = cluster
        self._creator_id = validate_creator_id(creator_id)
        self._token = token
        self._timeout = timeout
        self._clock = Clock()
        self._first_sequence = first_sequence
        self._merger: FrameMerger | None = None  # None until the first frame is known.
        self._expected_sequence: int | None = None  # Of the current relay's next frame.
        self._progress = DeliveryProgress()
        self._locator = StreamLocator(cluster, self._creator_id, token, timeout, self._clock, self._progress,
                                      wait, previous_stream_id)
        self._last_read_epoch = 0  # The highest that _read_skipped_epoch() need not try.
        self._links: dict[str, SubscriberLink] = {}
        self._current: SubscriberLink
        self._is_accepted = False
        self._queue: collections.deque[messages.OutputFrame] = collections.deque()
        self._queued_bytes = 0
        self._changed = asyncio.Event()
        self._task: asyncio.Task[None] | None = None

    @property
    def stream_id(self) -> int:
        return self._locator.placement.stream_id

    @property
    def skipped_stream_id(self) -> int | None:
        """The first stream that was awaited and cannot be received, because it was replaced or abandoned."""
        return self._locator.skipped_stream_id

    @property
    def _cursor(self) -> int | None:
        """The first frame that is still needed from the current relay."""
        return self._merger.get_ordered_end() if self._merger else None

    async def __aenter__(self) -> "Subscriber":
        if self._task:
            raise RuntimeError("a Subscriber can be opened only once")
        await self._locator.find_stream()
        self._task = asyncio.create_task(self._run_subscription())
        self._task.add_done_callback(lambda _: self._changed.set())
        try:
            await self._changed.wait()
        except asyncio.CancelledError:
            self._task.cancel()
            raise
        if self._task.done() and not self._queue:
            self._task.result()
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.gather(self._task, return_exceptions=True)

    def __aiter__(self) -> "Subscriber":
        return self

    async def __anext__(self) -> Frame:
        if not self._task:
            raise RuntimeError("iteration requires an open Subscriber")
        while not self._queue:
            if self._task.done():
                if not self._task.cancelled():
                    self._task.result()
                raise StopAsyncIteration
            self._changed.clear()
            await self._changed.wait()
        output = self._queue[0]
        frame = output.first_frame
        if output.frame_count > 1:
            output.frame_count -= 1
            output.first_frame = dataclasses.replace(frame, sequence=frame.sequence + 1)
        else:
            self._queue.popleft()
            self._queued_bytes -= _QUEUE_ENTRY_BYTES + len(frame.content or b"")
        return frame

    async def _run_subscription(self) -> None:
        while True:
            try:
                return await self._follow_stream()
            except RelayError as error:
                is_gone = error.code in (ErrorCode.UNKNOWN_STREAM, ErrorCode.STREAM_REPLACED)
                if not is_gone or not self._locator.is_unopened():
                    raise
            # No publisher has opened the located grant, and another stream of the creator may be live.
            self._links.clear()
            self._progress.stall_time, self._is_accepted = math.inf, False
            await self._locator.find_stream()

    async def _follow_stream(self) -> None:
        if not messages.get_addresses(self._locator.placement):
            raise RelayError(ErrorCode.UNKNOWN_STREAM, f"the stream of creator {self._creator_id} has ended")
        is_from_start = self._first_sequence is None and self._locator.is_new_stream()
        self._start_merger(0 if is_from_start else self._first_sequence)
        self._current = self._add_link(messages.get_addresses(self._locator.placement)[0])
        locate_task = asyncio.create_task(self._locator.refresh_placement())
        try:
            while not self._is_complete():
                if locate_task.done():
                    locate_task.result()
                self._maintain_links()
                self._follow_move()
                self._check_stall()
                self._deliver_frames(self._clock.now)
                await self._clock.wait_for_tick(self._get_idle_duration())
                while self._queued_bytes > _MAX_QUEUED_BYTES:
                    await Clock().wait_for_tick()  # self._clock stops while the application does not read.
                self._current.connection.set_reading(True)
            if self._locator.is_replaced and not self._locator.has_publisher_end:
                raise self._create_replaced_error()
        finally:
            self._deliver_frames(math.inf)
            for link in self._links.values():
                link.close()
            locate_task.cancel()
            await asyncio.gather(locate_task, return_exceptions=True)

    def _is_complete(self) -> bool:
        end_sequence = self._locator.end_sequence
        return end_sequence is not None and (not self._merger or self._merger.cursor >= end_sequence)

    def _get_idle_duration(self) -> float:
        is_moving = any(link.update and link.update.epoch > self._progress.epoch
                        for link in self._links.values())
        if (is_moving or self._progress.stall_time != math.inf or self._locator.end_sequence is not None
                or not self._merger or self._merger.has_waiting_frames()):
            return 0
        return min(link.get_idle_duration() for link in self._links.values())

    def _create_replaced_error(self) -> RelayError:
        return RelayError(ErrorCode.STREAM_REPLACED, f"creator {self._creator_id} went live again")

    def _add_link(self, address: str) -> SubscriberLink:
        link = SubscriberLink(self._cluster.tls_context, address, self._clock, self._handle_message)
        self._links[address] = link
        return link

    def _subscribe(self, link: SubscriberLink) -> None:
        is_current = link is self._current
        self._expected_sequence = self._cursor if is_current else self._expected_sequence
        link.subscribe(messages.Subscribe(
            token=resolve_token(self._token), creator_id=self._creator_id, stream_id=self.stream_id,
            stream_token=self._locator.stream_token,
            first_sequence=self._cursor if is_current else None, is_watch=not is_current,
            is_resume=is_current and self._is_accepted, accepts_hedged_frames=True))

    def _maintain_links(self) -> None:
        addresses = messages.get_addresses(self._locator.placement)
        for address in addresses:
            if address not in self._links:
                self._add_link(address)
        for link in list(self._links.values()):
            # A relay that has left the placement may have got the publisher in the same moment.
            if link.address in addresses:
                link.removal_time = self._clock.now + _FORMER_RELAY_WATCH_DURATION
            elif link is not self._current and (not link.update or (
                    link.update.epoch <= self._progress.epoch and self._clock.now >= link.removal_time)):
                self._links.pop(link.address).close()
                continue
            link.check_connection()
            if link is self._current and link.error and link.retry_time != math.inf:
                is_lost = link.error.code in (ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_STREAM)
                is_full = link.error.code == ErrorCode.NO_CAPACITY and link.request.is_resume
                if not is_lost and not is_full and not link.request.is_watch:
                    raise link.error
            if self._clock.now >= link.retry_time:
                self._subscribe(link)

    def _follow_move(self) -> None:
        watches = [(link.update, link) for link in self._links.values()
                   if link is not self._current and link.update and link.update.epoch > self._progress.epoch]
        if not watches:
            return
        # After two quick moves, the relay in between has frames that the last one would send as black.
        update, link = max(watches, key=lambda watch: watch[0].epoch)
        for earlier in sorted(watches, key=lambda watch: -watch[0].epoch):
            if earlier[1].is_answering() and self._cursor is not None and update.epoch_first_sequence > max(
                    self._cursor, earlier[0].epoch_first_sequence):
                update, link = earlier
        previous, now = self._current, self._clock.now
        if previous.is_answering():
            if not previous.update and now - previous.subscribe_time < _SWITCH_DELAY:
                return
            # The new relay would send the frames below epoch_first_sequence as black.
            is_behind = self._cursor is not None and self._cursor < update.epoch_first_sequence
            is_final = update.epoch_first_sequence == self._locator.end_sequence
            delay = _FINAL_SWITCH_DELAY if is_final else _SWITCH_DELAY
            if is_behind and now - max(self._progress.frame_time, previous.subscribe_time) < delay:
                return
        self._switch_link(link, update.epoch)

    def _read_skipped_epoch(self) -> bool:
        """Switch to the relay that had the frame at the cursor, between two epochs of the current one."""
        current = self._current.update
        for link in self._links.values():
            if (current and link.update and self._cursor is not None and link.is_answering()
                    and self._last_read_epoch < link.update.epoch == current.epoch - 1
                    and link.update.epoch_first_sequence <= self._cursor < current.epoch_first_sequence):
                self._switch_link(link, link.update.epoch)
                return True
        return False

    def _switch_link(self, link: SubscriberLink, epoch: int) -> None:
        self._last_read_epoch = max(self._last_read_epoch, min(self._progress.epoch, epoch))
        previous, self._current, self._progress.epoch = self._current, link, epoch
        self._subscribe(link)
        self._subscribe(previous)

    def _check_stall(self) -> None:
        link, now, end_sequence = self._current, self._clock.now, self._locator.end_sequence
        self._progress.have_all_relays_failed = all(other.error for other in self._links.values())
        if link.update and link.update.is_replaced and link.update.end_sequence is None:
            raise self._create_replaced_error()
        if link.is_answering() and not (link.update and link.update.is_superseded):
            if link.update:
                self._progress.stall_time = math.inf
            return
        if self._locator.is_replaced and not self._locator.has_publisher_end:
            raise self._create_replaced_error()
        self._progress.stall_time = min(self._progress.stall_time, now)
        duration = now - max(self._progress.stall_time, self._progress.frame_time)
        if end_sequence is not None and self._merger and duration >= _ENDED_STALL_TIMEOUT:
            frame = Frame(self._merger.get_ordered_end(), None, BlackReason.NOT_RETAINED)
            output = messages.OutputFrame(0, end_sequence - frame.sequence, frame)
            self._merger.add_ordered_frames(output, now)
        elif duration >= self._timeout:
            raise RelayError(ErrorCode.UNAVAILABLE, f"no usable relay for {self._timeout} s: "
                             f"{link.error or f'relay {link.address} sends no frames'}")

    def _handle_message(self, link: SubscriberLink, message: RelayMessage) -> None:
        if isinstance(message, messages.OutputFrame):
            self._merge_output(link, message)
            return
        self._locator.record_update(message)
        if link is self._current:
            self._progress.epoch = max(self._progress.epoch, message.epoch)
            if not self._merger:
                self._start_merger(message.next_sequence)
            self._is_accepted = True
            self._changed.set()

    def _start_merger(self, cursor: int | None) -> None:
        self._merger = None if cursor is None else FrameMerger(cursor, self._enqueue_output)
        self._expected_sequence = cursor

    def _merge_output(self, link: SubscriberLink, output: messages.OutputFrame) -> None:
        frame, now = output.first_frame, self._clock.now
        deadline = now + FRAME_DEADLINE - output.relay_delay
        if link is not self._current and not frame.is_black:
            if self._merger and self._is_accepted:
                # After a stall of the uplink, both relays emit their backlogs within a few milliseconds.
                expiry_time = min(max(now + FRAME_DEADLINE / 10, deadline - FRAME_DEADLINE / 4), deadline)
                self._merger.add_hedged_frame(frame, expiry_time)
        elif link is not self._current or not self._merger or frame.sequence != self._expected_sequence:
            raise RelayError(ErrorCode.MALFORMED, f"relay {link.address} sent sequence number "
                             f"{frame.sequence}, expected {self._expected_sequence}")
        elif frame.black_reason != BlackReason.NOT_RETAINED or not self._read_skipped_epoch():
            self._expected_sequence, self._progress.frame_time = frame.sequence + output.frame_count, now
            may_get_copy = frame.is_black and frame.black_reason != BlackReason.NOT_RETAINED and any(
                other.is_answering() for other in self._links.values() if other is not link)
            self._merger.add_ordered_frames(output, deadline if may_get_copy else now)
        self._deliver_frames(now)
        if self._merger and self._merger.has_waiting_frames():
            self._clock.request_tick()

    def _deliver_frames(self, now: float) -> None:
        if self._merger:
            # A current relay that still sends has not lost the earlier frames.
            self._merger.deliver_frames(now, self._progress.frame_time + FRAME_DEADLINE / 2)

    def _enqueue_output(self, output: messages.OutputFrame) -> None:
        self._queue.append(output)
        self._queued_bytes += _QUEUE_ENTRY_BYTES + len(output.first_frame.content or b"")
        if self._queued_bytes > _MAX_QUEUED_BYTES:
            self._current.connection.set_reading(False)
            self._clock.request_tick()
        self._changed.set()
