"""Publishes one stream and moves it between relays: "Publishing" in docs/reference/protocol.md."""
import asyncio
import collections
import contextlib
import math
import time

from . import messages
from .cluster import Cluster, Token, resolve_token, validate_creator_id
from .comparator import RelayComparator
from .connection import Connection
from .errors import ErrorCode, RelayError
from .frames import FRAME_DEADLINE, read_dimensions
from .hedge_backoff import BACKOFF
from .hedger import Hedger, RetainedFrame
from .probes import Prober
from .publisher_link import PublisherLink
from .standby import StandbyConnection
from .timing import Backoff, Clock
from .uplink import UplinkController

_MAX_FRAME_BYTES = messages.MAX_BODY_BYTES - messages.INPUT_HEADER.size
_MAX_QUEUED_BYTES = 16 << 20
_MAX_UNACKNOWLEDGED_COUNT = 1 << 16
_RECONNECT_DELAY = 0.5
_RESUME_DELAY = 1
# Until the leader has answered for this long, a failed connection may be due to the publisher's own network.
_MIN_LEADER_CONTACT = 3
_RESUME_TIMEOUT = 5
_SLOW_RELAY_TIMEOUT = 1
_OFFLINE_TIMEOUT = 4
_DEFAULT_BYTES_PER_SECOND = 375_000
_BURST_ALLOWANCE = 5
_RATE_TOLERANCE = 1.1
_ABORT_TIMEOUT = 2
_END_REPORT_TIMEOUT = 8
_END_REPORT_FRACTION = 0.25
_LOST_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_STREAM)
# A report can outlast its Publisher, and the event loop holds only weak references to tasks.
_REPORT_TASKS: set[asyncio.Task[None]] = set()


class Publisher:
    """Use as `async with Publisher(...) as publisher`. Leaving the block ends the stream."""

    def __init__(self, cluster: Cluster, creator_id: int, token: Token, *, frames_per_second: float = 30,
                 bytes_per_second: float | None = None, timeout: float = 60, zone: str = "",
                 is_hedging: bool = True) -> None:
        """The relay enforces the declared rates. `timeout` limits admission, each failover and finish().

        Admission prefers a primary relay in `zone`. `is_hedging` sends late frames to the standby too.
        """
        # The time at which the default rate has paid for the frames so far. None if the caller declared one.
        self._default_rate_time = -math.inf if bytes_per_second is None else None
        bytes_per_second = _DEFAULT_BYTES_PER_SECOND if bytes_per_second is None else bytes_per_second
        self._uplink = UplinkController(bytes_per_second)
        self._cluster = cluster
        self._creator_id = validate_creator_id(creator_id)
        self._token = token
        self._rates = frames_per_second, bytes_per_second
        self._timeout = timeout
        self._zone = zone
        self._clock = Clock()
        self._placement = messages.Placement()
        self._ticket = self._stream_token = b""
        self._epoch = 0
        self._next_sequence = 0
        self._unacknowledged: collections.deque[RetainedFrame] = collections.deque()
        self._link: PublisherLink
        self._standby = StandbyConnection(cluster.tls_context, token, is_hedging,
                                          self._handle_standby_message)
        self._is_hedging = is_hedging
        self._hedger = Hedger(self._unacknowledged, self._standby, self._uplink, *self._rates,
                              lambda: self._link.is_answering())
        self._prober: Prober | None = None
        self._comparator = RelayComparator()
        self._leave_deadline = -math.inf  # Of a move from a slow relay without a leader.
        self._slow_relay_task: asyncio.Task[None] | None = None
        self._task: asyncio.Task[None] | None = None
        self._resume_task: asyncio.Task[None] | None = None
        self._opened = asyncio.Event()
        self._progress_time = 0.0  # Of the last message from a current relay.
        self._is_ending = False
        self._is_ended = False
        self._end_deadline = math.inf
        self._acknowledged_count = 0
        self._report_task: asyncio.Task[None] | None = None

    @property
    def stream_id(self) -> int:
        return self._placement.stream_id

    @property
    def relay_address(self) -> str:
        """The address of the relay that currently receives the frames."""
        return self._link.connection.address

    @property
    def uplink_bytes_per_second(self) -> float | None:
        """The uplink's measured rate while it limits the stream. Frames beyond it are sent as black."""
        return self._uplink.bytes_per_second

    async def __aenter__(self) -> "Publisher":
        if self._task:
            raise RuntimeError("a Publisher can be opened only once")
        await self._request_admission()
        self._task = asyncio.create_task(self._run_until_ended())
        self._task.add_done_callback(lambda _: self._opened.set())
        try:
            await self._opened.wait()
        except asyncio.CancelledError:
            self._task.cancel()
            raise
        if self._task.done():
            self._task.result()
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            if exception_type is None:
                await self.finish()
                return
            # The block's exception takes precedence, and must not wait for a whole failover.
            with contextlib.suppress(Exception):
                await asyncio.wait_for(self.finish(), _ABORT_TIMEOUT)
        finally:
            if self._task:
                self._task.cancel()
                await asyncio.gather(self._task, return_exceptions=True)

    def publish_frame(self, frame: bytes) -> int:
        """Return the frame's sequence number without blocking, or raise the error that ended the stream."""
        self._raise_failure()
        if not self._opened.is_set() or self._is_ending:
            raise RuntimeError("publish_frame() requires an open stream")
        if len(frame) > _MAX_FRAME_BYTES:
            raise ValueError(f"frame has {len(frame)} bytes, the limit is {_MAX_FRAME_BYTES}")
        if len(self._unacknowledged) >= _MAX_UNACKNOWLEDGED_COUNT:
            raise RelayError(ErrorCode.UNAVAILABLE, f"{_MAX_UNACKNOWLEDGED_COUNT} frames are unacknowledged")
        self._charge_default_rate(len(frame))
        content = bytes(frame)
        retained = RetainedFrame(self._next_sequence, time.monotonic(), read_dimensions(content), content)
        self._next_sequence += 1
        self._unacknowledged.append(retained)
        self._probe_relays()  # Before this frame, behind which a Ping would wait.
        self._send_frame(retained)
        # Otherwise the next tick decides, after the acknowledgments that wait to be read.
        if self._hedger.is_behind:
            self._hedger.send_due_hedges(retained.publish_time)
        return retained.sequence

    async def finish(self) -> None:
        """End the stream, and return once every frame has been emitted and the cluster has stored the end."""
        if not self._task:
            raise RuntimeError("finish() requires an open stream")
        if not self._is_ending:
            self._is_ending = True
            self._end_deadline = self._clock.now + self._timeout
            self._link.send_message(messages.PublishEnd(self._next_sequence))
        # Unlike `await self._task`, this does not pass a caller's timeout on to the stream.
        await asyncio.wait([self._task])
        self._raise_failure()

    def _raise_failure(self) -> None:
        if self._task and self._task.cancelled():
            raise RelayError(ErrorCode.UNAVAILABLE, "the stream was abandoned before its end was confirmed")
        if self._task and self._task.done():
            self._task.result()

    def _charge_default_rate(self, byte_count: int) -> None:
        if self._default_rate_time is None:
            return
        now = time.monotonic()
        if self._default_rate_time - now > _BURST_ALLOWANCE:
            raise ValueError(f"the frames exceed the default rate of {_DEFAULT_BYTES_PER_SECOND} bytes/s; "
                             f"frames of {byte_count} bytes need Publisher(..., "
                             f"bytes_per_second={math.ceil(byte_count * self._rates[0])})")
        self._default_rate_time = (max(self._default_rate_time, now)
                                   + byte_count / (_RATE_TOLERANCE * _DEFAULT_BYTES_PER_SECOND))

    async def _request_admission(self) -> None:
        request = messages.AdmitRequest(0, resolve_token(self._token), self._creator_id, *self._rates,
                                        zone=self._zone)
        response = await self._cluster.request_placement(request, self._timeout)
        if not response.placement or not messages.get_addresses(response.placement):
            raise RelayError(ErrorCode.MALFORMED, "the PlacementResponse names no relay")
        self._placement, self._ticket = response.placement, response.ticket
        self._stream_token = self._standby.stream_token = response.stream_token

    async def _run_until_ended(self) -> None:
        while True:
            try:
                return await self._run_stream()
            except RelayError as error:
                if error.code != ErrorCode.UNKNOWN_STREAM or self._opened.is_set():
                    raise
            # The grant has expired before a relay accepted the stream.
            self._epoch = 0
            await self._request_admission()

    async def _run_stream(self) -> None:
        address = messages.get_addresses(self._placement)[0]
        connection = Connection(self._cluster.tls_context, address, "relay", self._handle_message)
        self._link = PublisherLink(connection, self._clock, self._handle_message)
        BACKOFF.add_publisher(self)
        try:
            self._open_stream()
            while not self._is_ended:
                self._release_expired_frames()
                self._hedger.send_due_hedges(time.monotonic())
                self._check_relay()
                is_settled = self._link.is_settled() and not self._prober and not self._is_ending
                await self._clock.wait_for_tick(
                    self._hedger.get_idle_duration(time.monotonic()) if is_settled else 0)
        except RelayError as error:
            if self._is_ending and self._confirms_end(error.end_sequence):
                return  # A relay has emitted every frame, and only its confirmation was lost.
            if self._is_ending and error.code in _LOST_CODES:
                self._stop_probing()
                await asyncio.wait([self._start_end_report()], timeout=self._end_deadline - self._clock.now)
            raise
        finally:
            BACKOFF.remove_publisher(self)
            if self._report_task and self._is_ended:
                self._report_task.cancel()
            if self._slow_relay_task:
                self._slow_relay_task.cancel()
            self._stop_probing()
            self._standby.close()
            self._link.connection.close()

    def _get_other_addresses(self) -> list[str]:
        return [address for address in messages.get_addresses(self._placement)
                if address != self.relay_address]

    def _open_stream(self) -> None:
        self._link.send_message(messages.PublishOpen(
            resolve_token(self._token), self._creator_id, self.stream_id, self._epoch + 1,
            self._next_sequence - len(self._unacknowledged), stream_token=self._stream_token,
            is_hedging=self._is_hedging, has_frame_stamps=True))
        self._epoch += 1
        self._hedger.reset(self._epoch)
        self._uplink.reset_connection()
        for frame in self._unacknowledged:
            self._send_frame(frame)
        if self._is_ending:
            self._link.send_message(messages.PublishEnd(self._next_sequence))

    def _send_frame(self, frame: RetainedFrame) -> None:
        now = time.monotonic()
        age = now - frame.publish_time
        content = b"" if self._link.omits_payloads else frame.content or b""
        is_congested = (self._link.connection.get_queued_bytes() > _MAX_QUEUED_BYTES
                        or not self._uplink.can_send_payload()
                        or self._clock.now - self._link.silence_start_time >= _OFFLINE_TIMEOUT)
        if age >= FRAME_DEADLINE or is_congested:
            age, content = FRAME_DEADLINE, b""
        frame.transmission = self._uplink.record_payload(len(content), now) if content else None
        stamp = int(now * 1e6) & 0xffff_fff0 | self._hedger.get_covered_mask(frame.sequence)
        fields = (stamp & 0xffff, stamp >> 16) if content else frame.dimensions
        self._link.send_message(messages.InputFrame(frame.sequence, math.ceil(age * 1e6), *fields, content))

    def _release_expired_frames(self) -> None:
        expiry_time = time.monotonic() - FRAME_DEADLINE
        for frame in reversed(self._unacknowledged):
            if frame.content is None:
                break
            if frame.publish_time <= expiry_time:
                frame.content = None

    def _handle_message(self, message: object) -> None:
        self._progress_time = self._clock.now
        if isinstance(message, messages.VerifiedAcknowledgment):
            self._hedger.record_acknowledgment(message, time.monotonic())
        if isinstance(message, messages.Acknowledgment):
            newest, self._acknowledged_count = None, message.next_sequence
            while self._unacknowledged and self._unacknowledged[0].sequence < message.next_sequence:
                newest = self._unacknowledged.popleft().transmission or newest
            if newest:
                self._uplink.record_acknowledgment(newest, time.monotonic())
                self._link.round_trip = min(self._link.round_trip, self._uplink.latency)
                if self._uplink.latency > self._standby.round_trip + FRAME_DEADLINE:
                    self._comparator.record_late_frame(time.monotonic())
        elif isinstance(message, messages.Pong):
            # The publisher may share a gray relay's host or link, so frames must show that a move pays.
            is_gray = message.is_gray and self._hedger.is_current_relay_losing(time.monotonic())
            self._comparator.record_pong(message.probe_number, time.monotonic(), False, not is_gray)
        elif isinstance(message, messages.PublishUpdate):
            self._adopt_placement(message.placement)
            self._link.redirect, self._link.omits_payloads = message.redirect, message.omit_payloads
            self._is_ended |= message.is_ended and self._is_ending
            self._opened.set()
            self._clock.request_tick()

    def _handle_standby_message(self, message: object) -> None:
        if isinstance(message, messages.HedgeResult):
            self._hedger.record_result(message, time.monotonic())
        elif isinstance(message, messages.Pong):
            is_healthy = message.is_ready and not message.is_gray
            self._comparator.record_pong(message.probe_number, time.monotonic(), True, is_healthy)
            self._adopt_placement(message.placement)

    def _adopt_placement(self, placement: messages.Placement | None) -> bool:
        if not placement or placement.generation <= self._placement.generation:
            return False
        self._placement = placement
        return True

    def _check_relay(self) -> None:
        link, now = self._link, self._clock.now
        if self._uplink.has_excessive_queue:
            link.connection.discard()
        error = link.connection.error
        if error and error.code not in _LOST_CODES:
            raise error
        if now - self._progress_time > self._timeout and not (link.has_answered() and link.is_answering()):
            raise RelayError(ErrorCode.UNAVAILABLE, f"no usable relay for {self._timeout} s: "
                             f"{error or f'relay {self.relay_address} does not answer'}")
        if now > self._end_deadline:
            cause = "" if link.is_answering() else ", or its confirmation is lost: no relay answers"
            raise RelayError(ErrorCode.UNAVAILABLE,
                             f"the cluster has not stored the end within {self._timeout} s{cause}")
        if now > self._end_deadline - min(_END_REPORT_TIMEOUT, _END_REPORT_FRACTION * self._timeout):
            self._start_end_report()
        link.check_silence(self._is_ending)
        is_graceful = link.redirect == messages.REDIRECT_GRACEFUL
        is_redirected = link.redirect != messages.REDIRECT_NONE and not (is_graceful and self._is_ending)
        candidates = self._get_other_addresses()
        # A stall costs nothing while hedges cover it, and a move leaves no standby for a while.
        is_served = link.is_answering() or (
            not error and not self._is_ending and now - link.silence_start_time < _RECONNECT_DELAY
            and self._hedger.is_covering(time.monotonic()))
        if is_served and not is_redirected and now >= self._leave_deadline:
            self._stop_probing()
            self._standby.maintain_connection(next(iter(candidates), None), self.stream_id, now)
            if self._comparator.is_standby_better(self._hedger.can_cover(now)) and not self._is_ending:
                self._comparator.record_report()
                if not self._slow_relay_task or self._slow_relay_task.done():
                    self._slow_relay_task = asyncio.create_task(self._report_slow_relay(self.relay_address))
            return

        if error and candidates and self._standby.is_confirmed(candidates[0]):
            # There is no relay to stay with, so a probe would only cost a round trip.
            if connection := self._standby.take_connection():
                self._move_stream(connection)
                return
        self._prober = self._prober or Prober(self._cluster.tls_context, self.stream_id, now,
                                              self._standby.take_connection())
        is_placed = self.relay_address in messages.get_addresses(self._placement)
        if is_placed and (error or now - link.silence_start_time >= _RECONNECT_DELAY):
            candidates.append(self.relay_address)
        if connection := self._prober.poll_candidates(candidates, link, now):
            if link.is_answering() and is_graceful and not self._comparator.is_current_relay_suspect():
                self._unacknowledged.clear()
            self._move_stream(connection)
        elif self._resume_task:
            if self._resume_task.done():
                self._resume_task.result()
        elif self._prober.have_all_failed or now - self._prober.start_time >= _RESUME_DELAY:
            self._resume_task = asyncio.create_task(self._resume_stream())

    def _is_standby_confirmed(self) -> bool:
        return any(map(self._standby.is_confirmed, self._get_other_addresses()))

    def _probe_relays(self) -> None:
        now = time.monotonic()
        if self._hedger.has_late_frame(now):
            self._comparator.record_late_frame(now)
        has_standby = any(map(self._standby.has_stream, self._get_other_addresses()))
        if has_standby and self._uplink.bytes_per_second is None:
            if probe_number := self._comparator.start_probe(now, self._standby.round_trip):
                self._link.connection.send_message(messages.Ping(probe_number=probe_number))
                self._standby.send_probe(self.stream_id, probe_number)

    async def _report_slow_relay(self, address: str) -> None:
        """The leader redirects the stream if the standby has room for its viewers."""
        try:
            request = self._create_resume_request(unusable_relays=(address,))
            await self._cluster.request_placement(request, _SLOW_RELAY_TIMEOUT)
        except RelayError as error:
            if error.code == ErrorCode.UNAVAILABLE and address == self.relay_address:
                self._leave_deadline = self._clock.now + _SLOW_RELAY_TIMEOUT

    def _move_stream(self, connection: Connection) -> None:
        self._stop_probing()
        self._comparator.record_move()
        self._leave_deadline = -math.inf
        self._link.connection.close_after(messages.PublishMoved(),
                                          is_backlog_obsolete=not self._link.is_answering())
        self._link = PublisherLink(connection, self._clock, self._handle_message, self._link.pong_timeout)
        self._open_stream()

    def _stop_probing(self) -> None:
        if self._prober:
            self._standby.offer_connection(self._prober.take_standby_connection(), self._clock.now)
            self._prober.close()
        if self._resume_task and not self._resume_task.cancel():
            self._resume_task.exception()  # The relays decide from here on.
        self._prober = self._resume_task = None

    def _create_resume_request(self, end_sequence: int | None = None,
                               unusable_relays: tuple[str, ...] = ()) -> messages.ResumeRequest:
        return messages.ResumeRequest(0, resolve_token(self._token), self._ticket, self._placement.generation,
                                      end_sequence, self._stream_token, unusable_relays,
                                      creator_id=self._placement.creator_id)

    async def _resume_stream(self) -> None:
        backoff, contact_time = Backoff(0.05, 1), math.inf
        unreachable_addresses: set[str] = set()  # Also of earlier placements.
        while True:
            if self._prober and self._clock.now - contact_time >= _MIN_LEADER_CONTACT:
                unreachable_addresses.update(self._prober.list_unreachable_addresses())
            request = self._create_resume_request(unusable_relays=tuple(sorted(unreachable_addresses)))
            try:
                request_time = self._clock.now
                response = await self._cluster.request_placement(request, self._timeout)
                is_late = self._clock.now - request_time > _RESUME_TIMEOUT
                contact_time = self._clock.now if is_late else min(contact_time, self._clock.now)
                self._ticket = response.ticket or self._ticket
                if not self._adopt_placement(response.placement):
                    self._cluster.skip_controller()
            except RelayError as error:
                contact_time = math.inf
                is_refused = error.code in (ErrorCode.UNKNOWN_STREAM, ErrorCode.UNAUTHORIZED)
                is_final = error.code in (ErrorCode.STREAM_REPLACED, ErrorCode.STREAM_TERMINATED)
                if is_final or (is_refused and not self._link.is_answering()):
                    raise
                self._cluster.skip_controller()
            await asyncio.sleep(backoff.draw_delay())

    def _confirms_end(self, stored_frame_count: int | None) -> bool:
        """A stored count shows that a relay has emitted every frame, unless this publisher reported it."""
        return stored_frame_count == self._next_sequence and (
            not self._report_task or self._acknowledged_count == self._next_sequence)

    def _start_end_report(self) -> asyncio.Task[None]:
        if not self._report_task:
            request = self._create_resume_request(self._next_sequence)
            self._report_task = asyncio.create_task(self._report_end(request))
            _REPORT_TASKS.add(self._report_task)
            self._report_task.add_done_callback(_REPORT_TASKS.discard)
        return self._report_task

    async def _report_end(self, request: messages.ResumeRequest) -> None:
        """With the frame count, subscribers complete the stream with black frames."""
        timeout = min(_END_REPORT_TIMEOUT, self._end_deadline - self._clock.now) + _END_REPORT_TIMEOUT
        with contextlib.suppress(RelayError):
            response = await self._cluster.request_placement(request, timeout)
            if response.placement and self._confirms_end(response.placement.end_sequence):
                self._is_ended = True
