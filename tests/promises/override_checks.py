"""Checks the overrides of docs/administration.md. One that has taken effect must outlast later faults."""
from history import exclude_intervals, select_interval

EFFECT_SECONDS = 1
ELECTION_SECONDS = 3
WORKER_OVERRIDES = ("quarantine-worker", "drain-worker")


def get_effect_time(history, change_time, roles=("controller", "store")):
    """The end of the first second after `change_time` without a fault of `roles` or a pending election."""
    for start_time, end_time in sorted(interval for role in roles for interval in
                                       history.list_fault_intervals(role, 1, 0, ELECTION_SECONDS)):
        if start_time < change_time + EFFECT_SECONDS:
            change_time = max(change_time, end_time)
    return change_time + EFFECT_SECONDS


def get_forced_effect_time(history, change_time):
    return get_effect_time(history, change_time, ("controller", "store", "relay"))


def list_capacity_losses(history):
    """Return (start_time, end_time, node_count) of each fault that removes workers for certain."""
    return [(get_effect_time(history, fault["applied_time"]) - EFFECT_SECONDS, fault["undo_time"],
             len(fault["nodes"])) if fault["fault"] in WORKER_OVERRIDES else
            (fault["time"], fault["end_time"], len(fault["nodes"]))
            for fault in history.faults["worker"] if fault["probability"] == 1]


def exclude_forced_frames(history, frames):
    """Removes the frames that may be forced to black, including those in flight when the command starts."""
    forced_frames = {id(frame) for fault in history.faults["creator"]
                     for frame in select_interval(frames, fault["time"] - 0.5,
                                                  get_forced_effect_time(history, fault["end_time"]))
                     if frame.stream.creator in fault["nodes"]}
    return [frame for frame in frames if id(frame) not in forced_frames]


def check_forced_black(checker):
    history = checker.history
    for fault in history.faults["creator"]:
        frames = [frame for frame in select_interval(
            checker.frames, get_forced_effect_time(history, fault["applied_time"]), fault["undo_time"])
            if frame.stream.creator in fault["nodes"] and frame.time + frame.delay < fault["undo_time"]]
        checker.counts["force-black: frames"] += len(frames)
        if processed_times := [frame.time for frame in frames if not frame.is_black]:
            checker.report_violation("force-black", processed_times[0], f"{len(processed_times)} frames of "
                                     f"creator {fault['nodes'][0]} are not black")
    for frame in checker.unforced_frames:
        if frame.is_black and any(record.reason == "forced" for record in frame.audit_records):
            checker.report_violation("force-black", frame.time, f"frame {frame.sequence} of stream "
                                     f"{frame.stream.index} is forced to black without an override")


def check_node_overrides(checker):
    history = checker.history
    for fault in history.faults["worker"] + history.faults["relay"]:
        if fault["fault"] not in (*WORKER_OVERRIDES, "drain-relay"):
            continue
        frames = select_interval(checker.frames, get_effect_time(history, fault["applied_time"]),
                                 fault["undo_time"])
        # A stream moves only to a relay that is ready, and none is without a majority of controllers.
        frames = exclude_intervals(frames, history.list_outage_intervals("controller")
                                   if fault["role"] == "relay" else ())
        checker.counts[f"{fault['fault']}: frames"] += len(frames)
        records = [record for frame in frames for record in frame.audit_records
                   if record.time < fault["undo_time"] and getattr(record, fault["role"]) in fault["nodes"]]
        if records:
            checker.report_violation(fault["fault"], records[0].time,
                                     f"{fault['nodes']} handled {len(records)} frames, first {records[0]}")


def run_checks(checker):
    check_forced_black(checker)
    check_node_overrides(checker)
