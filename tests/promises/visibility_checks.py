"""Checks that every stream that fits is visible a few seconds after the faults, even without controllers.

Unlike a ratio over all frames, it fails for one stream that stays black.
"""
import itertools

from history import STATE_LOSING_FAULTS
from intervals import has_overlap, list_gaps, widen_intervals
from record_format import PARTIAL_PARTITIONS, UNREACHABLE_PAIR_SECONDS, VISIBLE_AGAIN_SECONDS
from stream_exemptions import list_assignment_outages, list_placement_losses

MAX_INVISIBLE_SECONDS = 1


def list_partition_periods(history, fault):
    """Only the start and the end of a partial partition may cost frames, if no node fails meanwhile."""
    start_time, end_time = fault["time"], fault["undo_time"]
    if fault["fault"] not in PARTIAL_PARTITIONS or has_overlap(
            [(other["time"], other["end_time"] + VISIBLE_AGAIN_SECONDS)
             for role in ("relay", "controller", "store") for other in history.faults[role]],
            start_time, end_time):
        return [(start_time, end_time)]
    can_cut_both_relays = fault["fault"] == "cut_clients" and len(fault["nodes"]) > 1
    detection_time = start_time + UNREACHABLE_PAIR_SECONDS * can_cut_both_relays
    return [(start_time, min(detection_time, end_time)), (end_time, end_time)]


def list_fault_periods(history):
    """The periods of the faults that may cost frames. Those of the controllers and the store cost none."""
    def get_period(fault):
        is_restarted = fault["fault"] in (*STATE_LOSING_FAULTS, "drain-relay", "drain-worker",
                                          "quarantine-worker")
        return fault["time"], fault["end_time" if is_restarted else "undo_time"]

    return [*map(get_period, history.faults["relay"]),
            *(get_period(fault) for fault in history.faults["worker"] if len(fault["nodes"]) > 1),
            *(period for fault in history.faults["network"]
              if fault["cut_links"].impaired_nodes["relay"] or fault["cut_links"].impaired_nodes["worker"]
              for period in list_partition_periods(history, fault))]


def list_invisible_runs(frames):
    """Yield each run of consecutive frames of a stream that are black or late."""
    def get_stream_index(frame):
        return frame.stream.index

    for _, stream_frames in itertools.groupby(sorted(frames, key=get_stream_index), get_stream_index):
        for is_invisible, run in itertools.groupby(
                stream_frames, lambda frame: frame.is_black or frame.delay > MAX_INVISIBLE_SECONDS):
            if is_invisible:
                yield list(run)


def does_stream_fit(history, stream, start_time, end_time):
    """The leader keeps the oldest streams. Without one, each relay sheds by itself, so all must fit."""
    if history.has_pictures:
        return True
    has_leader = not has_overlap(history.list_leaderless_intervals(), start_time, end_time)
    interval = (start_time - VISIBLE_AGAIN_SECONDS, end_time)
    return (history.get_peak_load(*interval, stream.stream_id if has_leader else None) <=
            history.get_admission_limit(history.list_usable_workers(*interval), *interval))


def run_checks(checker):
    history = checker.history
    fault_periods = list_fault_periods(history)
    assignment_outages = list_assignment_outages(history)
    for frames in list_invisible_runs(checker.frames):
        stream, start_time, end_time = frames[0].stream, frames[0].time, frames[-1].time
        if end_time - start_time < MAX_INVISIBLE_SECONDS:
            continue
        checker.counts["visible again: interruptions"] += 1
        periods = fault_periods + list_placement_losses(history, stream, assignment_outages)
        exemptions = (widen_intervals(periods, 0.5, VISIBLE_AGAIN_SECONDS) + checker.long_stalls +
                      checker.forced_intervals[stream.creator])
        for start, end in list_gaps(exemptions, start_time, end_time):
            times = [start + index * MAX_INVISIBLE_SECONDS
                     for index in range(int((end - start) / MAX_INVISIBLE_SECONDS) + 1)]
            if any(does_stream_fit(history, stream, *interval) for interval in itertools.pairwise(times)):
                reasons = sorted({str(record.reason) for frame in frames for record in frame.audit_records
                                  if start <= frame.time <= end})
                checker.report_violation("visible again", start, f"stream {stream.index} showed no frame "
                                         f"from {history.format_time(start_time)} to "
                                         f"{history.format_time(end_time)}; {reasons=}")
                break
