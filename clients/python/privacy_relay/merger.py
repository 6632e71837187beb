"""Merges the output of a stream's two relays: "The subscriber" in docs/design/hedging.md."""
import collections
import dataclasses
from collections.abc import Callable

from .frames import BlackReason, Frame
from .messages import OutputFrame

_MAX_HEDGE_LEAD = 64
_PROVISIONAL_REASONS = (BlackReason.DEADLINE, BlackReason.NO_WORKER, BlackReason.NO_LEASE,
                        BlackReason.NO_FACE, BlackReason.NOT_RETAINED)


@dataclasses.dataclass
class _Entry:
    frame: Frame
    end_sequence: int
    expiry_time: float


class FrameMerger:
    """Passes one frame for each sequence number from `cursor` on to `deliver`, in order."""

    def __init__(self, cursor: int, deliver: Callable[[OutputFrame], None]) -> None:
        self.cursor = cursor
        self._deliver = deliver
        self._ordered: collections.deque[_Entry] = collections.deque()  # Contiguous from the cursor.
        self._hedged: dict[int, _Entry] = {}

    def get_ordered_end(self) -> int:
        """Return the first frame that is still needed from the current relay."""
        return self._ordered[-1].end_sequence if self._ordered else self.cursor

    def has_waiting_frames(self) -> bool:
        return bool(self._ordered or self._hedged)

    def add_ordered_frames(self, output: OutputFrame, expiry_time: float) -> None:
        """A provisional black frame waits for a hedged copy until `expiry_time`."""
        frame = output.first_frame
        if frame.black_reason == BlackReason.FORCED:
            self._hedged.clear()
        if frame.sequence + output.frame_count > self.get_ordered_end():
            self._ordered.append(_Entry(frame, frame.sequence + output.frame_count, expiry_time))

    def add_hedged_frame(self, frame: Frame, expiry_time: float) -> None:
        """Unless the current relay sends the earlier frames by `expiry_time`, they are black."""
        if self.cursor <= frame.sequence < self.cursor + _MAX_HEDGE_LEAD:
            self._hedged.setdefault(frame.sequence, _Entry(frame, frame.sequence + 1, expiry_time))

    def deliver_frames(self, now: float, min_skip_time: float) -> None:
        """No frame is given up for a later hedged one before `min_skip_time`."""
        while self._ordered or self._hedged:
            ordered = self._ordered[0] if self._ordered else None
            hedged = self._hedged[min(self._hedged)] if self._hedged else None
            if ordered and ordered.frame.black_reason not in _PROVISIONAL_REASONS:
                self._deliver_run(ordered.frame, self.cursor + 1)
            elif hedged and hedged.frame.sequence == self.cursor:
                self._deliver_run(hedged.frame, self.cursor + 1)
            elif ordered and hedged:
                # Hedged frames arrive in order, so a later one shows that these have no copy.
                self._deliver_run(ordered.frame, min(ordered.end_sequence, hedged.frame.sequence))
            elif ordered and now >= ordered.expiry_time:
                self._deliver_run(ordered.frame, ordered.end_sequence)
            elif hedged and now >= max(hedged.expiry_time, min_skip_time):
                self._deliver_run(Frame(self.cursor, None, BlackReason.NOT_RETAINED), hedged.frame.sequence)
            else:
                return

    def _deliver_run(self, frame: Frame, end_sequence: int) -> None:
        if frame.sequence != self.cursor:
            frame = dataclasses.replace(frame, sequence=self.cursor)
        self._hedged.pop(self.cursor, None)
        self.cursor = end_sequence
        if self._ordered and self._ordered[0].end_sequence == end_sequence:
            self._ordered.popleft()
        self._deliver(OutputFrame(0, end_sequence - frame.sequence, frame))
