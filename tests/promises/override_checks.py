"""Checks the overrides of administration.md. From a command's success on, no fault excuses them."""
import math
from collections import defaultdict

from cut_links import CONTROLLERS
from history import BLACK_HASHES, IDENTITY_LOSING_FAULTS, KILL_FAULTS
from intervals import exclude_intervals, has_overlap, intersect_intervals, select_interval
from record_format import ADMINISTRATOR_NAME
from write_checks import list_write_outages

# A drained node finishes its work, and frames are visible again, within this time.
TRANSITION_SECONDS = 1
MAX_FORCE_BLACK_SECONDS = 2
# One lease and its fence.
LEASE_END_SECONDS = 6
WORKER_OVERRIDES = ("quarantine-worker", "drain-worker")


def list_capacity_losses(history):
    """Return (start_time, end_time, nodes) of each fault that removes workers for certain."""
    return [(fault["applied_time"], fault["undo_time"], fault["nodes"])
            if fault["fault"] in WORKER_OVERRIDES else (fault["time"], fault["end_time"], fault["nodes"])
            for fault in history.faults["worker"] if fault["probability"] == 1]


def get_release_time(history, undo_time):
    """A relay that is cut off learns of an undo only afterwards, and until then errs towards black."""
    for start_time, end_time in sorted(interval for role in ("controller", "relay")
                                       for interval in history.list_outage_intervals(role)):
        if start_time < undo_time + TRANSITION_SECONDS:
            undo_time = max(undo_time, end_time)
    return undo_time + TRANSITION_SECONDS


def list_forced_intervals(history):
    """By creator, when frames may be forced to black, including those in flight when the command starts."""
    intervals = defaultdict(list)
    for fault in history.faults["creator"]:
        for creator in fault["nodes"]:
            intervals[creator].append((fault["time"] - 0.5, get_release_time(history, fault["end_time"])))
    return intervals


def exclude_forced_frames(frames, forced_intervals):
    forced_frames = {id(frame) for creator, intervals in forced_intervals.items() for interval in intervals
                     for frame in select_interval(frames, *interval) if frame.stream.creator == creator}
    return [frame for frame in frames if id(frame) not in forced_frames]


def check_forced_stream(checker, fault, stream):
    """It also covers the first frame, and a stream whose own client misbehaves."""
    for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs)):
        emission_time = min((record.time for record in stream.audit_records.get(sequence, ())
                             if record.hash == output.emitted_hash), default=output.time)
        earliest_time = emission_time if sequence in stream.audit_records else input_time
        if fault["applied_time"] < earliest_time and emission_time < fault["undo_time"]:
            checker.counts["force-black: frames"] += 1
            if output.hash not in BLACK_HASHES:
                checker.report_violation("force-black", output.time, f"frame {sequence} of stream "
                                         f"{stream.index} (creator {stream.creator}) is not black")


def check_forced_black(checker):
    history = checker.history
    for fault in history.faults["creator"]:
        for stream in history.admitted_streams:
            if stream.creator in fault["nodes"] and stream.request_time < fault["undo_time"]:
                check_forced_stream(checker, fault, stream)
    for frame in checker.unforced_frames:
        # A relay that resumes after a pause emits frames that the subscriber has received from another one.
        if frame.is_black and any(record.reason == "forced" and
                                  record.time < frame.time + frame.delay + TRANSITION_SECONDS
                                  for record in frame.audit_records):
            checker.report_timing_violation("needless force-black", frame.time, f"frame {frame.sequence} of "
                                            f"stream {frame.stream.index} is forced without an override")


def list_direct_override_obstacles(history):
    """The periods in which the administrator cannot put an override on the disk of every relay."""
    faults = [fault for fault in history.faults["disk"] if fault["fault"] == "full_relay_disk"]
    faults += [fault for fault in history.faults["network"]
               if fault["cut_links"].list_cut_peers(ADMINISTRATOR_NAME, "relay")]
    return [(fault["time"], fault["end_time"] + TRANSITION_SECONDS) for fault in faults]


def list_controller_obstacles(history, outages):
    """The periods in which every controller is cut off from the administrator, or is in its `outages`."""
    return intersect_intervals(*(
        outages[node] + [(fault["time"], fault["end_time"] + TRANSITION_SECONDS)
                         for fault in history.faults["network"]
                         if fault["cut_links"].is_cut(ADMINISTRATOR_NAME, node)] for node in CONTROLLERS))


def list_stale_roster_intervals(history, outages):
    """administration.md: a relay that is gone stays in the rosters until controllers end its lease."""
    losses = [(fault["time"], fault["end_time"] + LEASE_END_SECONDS * (fault["fault"] in KILL_FAULTS))
              for fault in history.faults["relay"] if fault["fault"] in IDENTITY_LOSING_FAULTS]
    return [(max(start, loss[0]), end) for start, end in intersect_intervals(*outages.values())
            for loss in losses if has_overlap([loss], start, end)]


def check_force_black_time(checker):
    """It needs one serving controller or every relay's disk. A faulty relay delays it for one lease."""
    history = checker.history
    # A wait for a fence alone, without a fault of the control plane, is not exempt.
    outages = {node: intersect_intervals(intervals, history.list_control_plane_outages())
               for node, intervals in list_write_outages(history).items()}
    obstacles = history.list_fault_intervals("relay", 1, 0, LEASE_END_SECONDS) + intersect_intervals(
        list_direct_override_obstacles(history), list_controller_obstacles(history, outages))
    obstacles += list_stale_roster_intervals(history, outages)
    for fault in history.faults["creator"]:
        if not has_overlap(obstacles, fault["time"], fault["time"] + MAX_FORCE_BLACK_SECONDS):
            is_in_outage = has_overlap(history.list_fault_intervals("controller", 2), *[fault["time"]] * 2)
            checker.counts["force-black time: commands" + " without controllers" * is_in_outage] += 1
            if MAX_FORCE_BLACK_SECONDS < (duration := fault["applied_time"] - fault["time"]) < math.inf:
                checker.report_timing_violation("force-black time", fault["time"],
                                                f"it took {duration:.3f} s", duration)


def check_node_overrides(checker):
    history = checker.history
    for fault in history.faults["worker"] + history.faults["relay"]:
        if fault["fault"] not in (*WORKER_OVERRIDES, "drain-relay"):
            continue
        start_time = fault["applied_time"] + TRANSITION_SECONDS * (fault["fault"] != "quarantine-worker")
        frames = select_interval(checker.frames, start_time, fault["undo_time"])
        # A stream needs the controllers to leave a drained relay if its standby cannot take it.
        frames = exclude_intervals(frames, history.list_outage_intervals("controller")
                                   if fault["role"] == "relay" else ())
        checker.counts[f"{fault['fault']}: frames"] += len(frames)
        # A drained relay stays a stream's standby while no other can be, and then accepts its hedges.
        records = [record for frame in frames for record in frame.audit_records
                   if record.time < fault["undo_time"] and getattr(record, fault["role"]) in fault["nodes"]
                   and not (record.is_hedged and fault["role"] == "relay")]
        if records:
            is_immediate = fault["fault"] == "quarantine-worker"
            report = checker.report_violation if is_immediate else checker.report_timing_violation
            report(fault["fault"], records[0].time,
                   f"{fault['nodes']} handled {len(records)} frames, first {records[0]}")


def run_checks(checker):
    check_forced_black(checker)
    check_force_black_time(checker)
    check_node_overrides(checker)
