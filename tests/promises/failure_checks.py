"""Checks the table "What failures cost" of docs/design/guarantees.md, beyond the faults that cost nothing."""
import itertools
import math
from collections import Counter, defaultdict

from history import KILL_FAULTS, SHORTAGE_FAULTS
from intervals import exclude_intervals, has_overlap, select_interval
from override_checks import list_capacity_losses
from quarantine_checks import DETECTION_SECONDS
from stream_exemptions import exclude_relay_faults, exclude_subscription_waits

MAX_BLACK_FRAMES_PER_MOVE = {"kill": 1, "pause": 10, "partition": 10, "reset": 10, "isolate_relays": 10,
                             "stall": 1}
# A shorter pause of a relay is a stall, which hedges cover.
MAX_STALL_SECONDS = 0.4
SHED_BUCKET_SECONDS = 0.25


def check_relay_faults(checker):
    """A stream is moved if the audit log shows it on the faulty relay around the start of the fault.

    If that relay's disk is full, its placement decides.
    """
    history = checker.history
    worker_outages = history.list_outage_intervals("worker")
    unmoved_frames, drain_frames, moved_counts, black_counts = [], [], Counter(), Counter()
    for fault in history.faults["relay"] + [fault for fault in history.faults["network"]
                                            if fault["fault"] in MAX_BLACK_FRAMES_PER_MOVE]:
        start_time, end_time = fault["time"] - 0.5, fault["end_time"] + 2
        name = "kill" if fault["fault"] in KILL_FAULTS else fault["fault"]
        if name == "pause" and fault["undo_time"] - fault["applied_time"] < MAX_STALL_SECONDS:
            name = "stall"
        other_outages = worker_outages + [(other["time"] - 0.5, other["end_time"] + 2)
                                          for other in history.list_node_faults("relay")
                                          if other["time"] != fault["time"]]
        if fault["role"] == "network":  # The other relays' leases then depend on the isolated member.
            other_outages += history.list_outage_intervals("controller")
        if len(fault["nodes"]) > 1 or has_overlap(other_outages, start_time, end_time):
            continue
        frames = exclude_intervals(select_interval(checker.unforced_frames, start_time, end_time),
                                   checker.stalls)
        if fault["fault"] in SHORTAGE_FAULTS:
            continue
        if name not in MAX_BLACK_FRAMES_PER_MOVE:
            drain_frames += frames
            continue
        moved_streams = {stream.index for stream in history.admitted_streams
                         for record in stream.list_audit_records(start_time, start_time + 1)
                         if record.relay in fault["nodes"] and not record.is_hedged}
        if has_overlap([(disk["time"], disk["end_time"]) for disk in history.faults["disk"]
                        if fault["nodes"][0] in disk["nodes"]], start_time, start_time + 1):
            moved_streams |= {frame.stream.index for frame in frames if any(
                fault["nodes"][0] in relays
                for relays in frame.stream.list_placements(start_time, start_time))}
        unmoved_frames += [frame for frame in frames if frame.stream.index not in moved_streams]
        moved_counts[name] += len(moved_streams)
        black_counts[name] += sum(frame.is_black and frame.stream.index in moved_streams for frame in frames)
    checker.check_black_ratio("relay drain", drain_frames)
    checker.check_black_ratio("relay fault, other streams",
                              exclude_subscription_waits(history, unmoved_frames))
    for name, moved_count in moved_counts.items():
        checker.counts.update({f"relay {name}: moved streams": moved_count,
                               f"relay {name}: black frames": black_counts[name]})
        if black_counts[name] > MAX_BLACK_FRAMES_PER_MOVE[name] * moved_count:
            checker.report_violation(f"relay {name}", history.start_time,
                                     f"{black_counts[name]} black frames on {moved_count} moved streams")


def check_relay_shortages(checker):
    """A stream is exempt if it has a record on that relay, or starts meanwhile and may be placed there."""
    history = checker.history
    other_outages = history.list_outage_intervals("worker") + history.list_partition_intervals("relay", 0, 2)
    other_frames = []
    for fault, next_fault in itertools.pairwise([*history.faults["relay"], {"time": math.inf}]):
        if fault["fault"] not in SHORTAGE_FAULTS or len(fault["nodes"]) > 1:
            continue
        start_time, end_time = fault["time"] - 0.5, min(fault["end_time"] + 2, next_fault["time"] - 0.5)
        exempt_streams = {stream.index for stream in history.admitted_streams
                          if stream.admission["time"] > start_time or
                          any(record.relay in fault["nodes"]
                              for record in stream.list_audit_records(start_time, end_time))}
        other_frames += [frame for frame in select_interval(checker.unforced_frames, start_time, end_time)
                         if frame.stream.index not in exempt_streams]
    checker.check_black_ratio("relay shortage, other streams", exclude_intervals(other_frames, other_outages))


def check_kept_streams(checker):
    """Once a loss of workers is detected, only shed frames are black."""
    history = checker.history
    frames = [frame for start_time, end_time, nodes in list_capacity_losses(history)
              if 1 < len(nodes) < len(history.list_nodes("worker", start_time, start_time))
              for frame in select_interval(checker.unforced_frames, start_time + DETECTION_SECONDS, end_time)
              if all(record.reason != "shed" for record in frame.audit_records)]
    checker.check_black_ratio("capacity loss, kept streams", exclude_relay_faults(history, frames))


def check_shed_order(checker):
    """Relays learn a threshold at different times, so every frame of three buckets in a row must be shed."""
    history = checker.history
    shed_ids, unshed_ids, verified_ids = defaultdict(set), defaultdict(set), defaultdict(set)
    for frame in exclude_intervals(checker.frames, history.list_outage_intervals("relay", "controller")):
        bucket = int(frame.time / SHED_BUCKET_SECONDS)
        for record in frame.audit_records:
            (shed_ids if record.reason == "shed" else unshed_ids)[bucket].add(frame.stream.stream_id)
            if record.reason is None:
                verified_ids[bucket].add(frame.stream.stream_id)
    for bucket in sorted(shed_ids):
        steady_ids = set.intersection(*(shed_ids[index] - unshed_ids[index]
                                        for index in range(bucket - 1, bucket + 2)))
        checker.counts["shed order: buckets"] += bool(steady_ids)
        if (oldest_id := min(steady_ids, default=math.inf)) < max(verified_ids[bucket], default=0):
            checker.report_timing_violation(
                "shed order", bucket * SHED_BUCKET_SECONDS,
                f"stream ID {oldest_id} is shed, but {max(verified_ids[bucket])} is verified")


def has_futile_move(stream, fault, reset_relays):
    """A publisher moves when its connection to one of `reset_relays` is lost."""
    records = [record for record in stream.list_audit_records(fault["applied_time"], fault["undo_time"])
               if record.time < fault["undo_time"] and not record.is_hedged]
    relays = {record.relay for record in records}
    return len(relays) > 1 and relays.isdisjoint(reset_relays)


def check_futile_moves(checker):
    """A fault of the controllers is the same for every relay, so a move gains nothing."""
    history = checker.history
    relay_outages = history.list_outage_intervals("relay")
    for fault in history.list_majority_losses("controller"):
        if has_overlap(relay_outages, fault["time"], fault["undo_time"]):
            continue
        checker.counts["futile moves: faults"] += 1
        reset_relays = {reset["nodes"][0] for reset in history.faults["connection"]
                        if fault["time"] < reset["end_time"] + 1 and reset["time"] < fault["undo_time"]}
        if moved_streams := [stream.index for stream in history.admitted_streams
                             if not stream.disruption and has_futile_move(stream, fault, reset_relays)]:
            checker.report_timing_violation("futile moves", fault["time"], f"streams {moved_streams} moved "
                                            f"while {fault['nodes']} had failed",
                                            fault["undo_time"] - fault["time"])


def run_checks(checker):
    for event in checker.history.events["status"]:
        if alarm := event["status"]["registry"]["alarm"]:
            checker.report_violation("registry alarm", event["time"], f"{event['node']}: {alarm}")
    if checker.history.events["end"]:
        check_relay_faults(checker)
        check_relay_shortages(checker)
        check_futile_moves(checker)
        check_kept_streams(checker)
        check_shed_order(checker)
