"""Check a record of `recorder.py --cells N`. Exits with 1 on a violation.

The checks of safety apply unchanged. Those of time and black frames apply to each creator whose own cell has
no fault, whatever happens to the other cells.
"""
import itertools
import math
import re

import audit_checks
import backend_checks
import override_checks
import shared_registry_checks
from checker import Checker, run_command_line
from intervals import exclude_stream_intervals, has_overlap, list_gaps, select_interval, sum_durations
from record_format import FRAME_RATE

# After a cell's nodes are ready: one lease and its fence, and 5 s for an election.
CELL_RECOVERY_SECONDS = 10
# A move costs a stream at most this much black, and delays a request for at most as long.
MOVE_SECONDS = 1
# A client whose default cell is silent asks another one after 1 s.
MAX_REQUEST_SECONDS = 3


def get_node_cell(name):
    match = re.match(r"cell-(\d+)-", name)
    return int(match[1]) if match else 0


class CellChecker(Checker):
    def run_checks(self):
        history = self.history
        self.acknowledgments = shared_registry_checks.Acknowledgments(history)
        kill_intervals = [(fault["time"] - audit_checks.UNWRITTEN_SECONDS, fault["applied_time"])
                          for fault in history.faults["cell"] if fault["fault"].startswith("kill")]
        for stream in history.admitted_streams:
            self.check_outputs(stream)
            self.check_frame_count(stream)
            if history.events["end"]:
                outages = self.list_cell_outages(stream.creator)
                audit_checks.check_stream(self, stream, kill_intervals, outages)
                audit_checks.check_inputs(self, stream)
                self.check_emitting_cells(stream)
        self.unforced_frames = exclude_stream_intervals(self.unforced_frames,
                                                        lambda stream: self.list_cell_outages(stream.creator))
        override_checks.check_forced_black(self)
        self.check_registry()
        shared_registry_checks.run_checks(self)
        backend_checks.run_checks(self)
        self.check_frames()
        self.check_admissions()
        self.check_write_times()
        self.check_processes()
        self.check_liveness()

    def list_moves(self, creator):
        return [move for move in self.history.faults["shards"] if creator in move["nodes"]]

    def list_ownerships(self, creator):
        """Return (cell, start_time, end_time). During a move, either cell may own the creator."""
        moves = self.list_moves(creator)
        cells = [self.history.events["start"][0]["default_cells"][str(creator)]]
        cells += [move["cell"] for move in moves]
        return list(zip(cells, [-math.inf, *(move["time"] for move in moves)],
                        [*(move["end_time"] for move in moves), math.inf]))

    def list_cell_outages(self, creator):
        """The periods in which a cell that may own `creator` has a fault, or recovers from one."""
        return [(max(fault["time"], start_time) - 0.5, fault["end_time"] + CELL_RECOVERY_SECONDS)
                for cell, start_time, end_time in self.list_ownerships(creator)
                for fault in self.history.faults["cell"] if fault["cell"] == cell and
                fault["time"] < end_time + MOVE_SECONDS and
                start_time < fault["end_time"] + CELL_RECOVERY_SECONDS]

    def list_move_intervals(self, creator):
        return [(move["time"] - 0.5, move["end_time"] + MOVE_SECONDS) for move in self.list_moves(creator)]

    def is_end_storable(self, stream, exit_time):
        return not has_overlap(self.list_cell_outages(stream.creator), stream.end_time, exit_time)

    def is_end_unknown(self, stream, subscriber_exit):
        """The known limit of P2: the publisher gave up its end while the whole cell was down."""
        publisher_exit = stream.exits.get("publisher", {"log": ""})
        return (subscriber_exit["code"] == 1 and "has not stored the end" in publisher_exit["log"] and
                not self.is_end_storable(stream, publisher_exit["time"]))

    def is_end_unplaced(self, stream):
        return has_overlap(self.list_cell_outages(stream.creator), stream.end_time, stream.end_time)

    def check_emitting_cells(self, stream):
        """No cell may show a creator before a move to it has begun, or after a move away has succeeded."""
        ownerships = self.list_ownerships(stream.creator)
        for record in itertools.chain(*stream.audit_records.values()):
            if not record.reason and not any(cell == get_node_cell(record.relay) and start < record.time < end
                                             for cell, start, end in ownerships):
                self.report_violation("shard owner", record.time, f"stream {stream.index} has {record}")

    def check_frames(self):
        frames = exclude_stream_intervals(self.unforced_frames,
                                          lambda stream: self.list_move_intervals(stream.creator))
        self.check_black_ratio("healthy cells", frames)
        self.check_black_ratio("other cells", [
            frame for fault in self.history.faults["cell"]
            for frame in select_interval(frames, fault["time"], fault["end_time"])])
        if self.is_p99_delay_exceeded(frames):
            self.report_violation("P2 delay", frames[0].time, "the p99 delay in healthy cells is over 150 ms")
        for move in self.history.faults["shards"]:
            interval = (move["time"] - 0.5, move["end_time"] + MOVE_SECONDS)
            frames = select_interval(self.unforced_frames, *interval)
            for creator in move["nodes"]:
                self.check_moved_frames(move, [frame for frame in frames if frame.stream.creator == creator])

    def check_moved_frames(self, move, frames):
        black_count = sum(frame.is_black for frame in frames)
        self.counts.update({"shard move: streams": bool(frames), "shard move: black frames": black_count})
        if black_count > MOVE_SECONDS * FRAME_RATE:
            self.report_timing_violation("shard move", move["time"],
                                         f"creator {frames[0].stream.creator} has {black_count} black frames",
                                         move["end_time"] - move["time"])

    def check_admissions(self):
        for stream in (stream for stream in self.history.streams.values() if stream.admission):
            interval = (stream.request_time, stream.admission["time"])
            if has_overlap(self.list_cell_outages(stream.creator), *interval):
                continue
            self.counts["cell admission: requests"] += 1
            duration = interval[1] - interval[0]
            if not stream.is_admitted or duration > MAX_REQUEST_SECONDS:
                self.report_timing_violation("cell admission", interval[0], f"stream {stream.index} got "
                                             f"{stream.admission['log']!r} after {duration:.3f} s", duration)
        for streams in backend_checks.group_streams_by_creator(self.history).values():
            for previous, stream in itertools.pairwise(streams):
                if stream.stream_id <= previous.stream_id:
                    self.report_violation("stream IDs", stream.request_time,
                                          f"stream {stream.index} has no larger ID than {previous.index}")

    def check_write_times(self):
        """The writers choose among all cells' controllers, so an attempt on a faulty cell does not count."""
        for write in self.history.list_answered_writes():
            interval = (write["time"], write["end_time"])
            if has_overlap(self.list_cell_outages(write["creator"]), *interval):
                continue
            self.counts["cell writes: writes"] += 1
            attempts = filter(None, [*write.get("attempts", ()), write.get("last_attempt")])
            futile_attempts = [(start, end) for node, start, end in attempts if has_overlap(
                [(fault["time"], fault["end_time"] + CELL_RECOVERY_SECONDS)
                 for fault in self.history.faults["cell"] if fault["cell"] == get_node_cell(node)],
                start, end)]
            if (duration := sum_durations(list_gaps(futile_attempts, *interval))) > MAX_REQUEST_SECONDS:
                self.report_timing_violation("cell writes", write["time"], f"a write of creator "
                                             f"{write['creator']} took {duration:.3f} s", duration)


if __name__ == "__main__":
    run_command_line(CellChecker)
