"""Checks the table "What failures cost" of docs/guarantees.md, beyond the faults that cost nothing."""
import itertools
import math
from collections import Counter, defaultdict

from history import SHORTAGE_FAULTS, exclude_intervals, has_overlap, select_interval
from override_checks import list_capacity_losses

SUDDEN_FAULTS = ("kill", "pause", "partition")
MAX_BLACK_FRAMES_PER_MOVE = {"kill": 1, "pause": 10, "partition": 10}
MAX_HEALTH_AGE_SECONDS = 1.5
LEASE_SECONDS = 5
# One second to meet a canary, and the two that P3 allows.
DETECTION_SECONDS = 3
SHED_BUCKET_SECONDS = 0.25
MAX_QUARANTINE_SECONDS = 2


def check_relay_faults(checker):
    """A stream is moved if the audit log shows it on the faulty relay around the start of the fault."""
    history = checker.history
    other_outages = history.list_outage_intervals("controller", "worker")
    unmoved_frames, drain_frames, moved_counts, black_counts = [], [], Counter(), Counter()
    for fault in history.faults["relay"]:
        start_time, end_time = fault["time"] - 0.5, fault["end_time"] + 2
        if len(fault["nodes"]) > 1 or has_overlap(other_outages, start_time, end_time):
            continue
        frames = select_interval(checker.unforced_frames, start_time, end_time)
        if fault["fault"] in SHORTAGE_FAULTS:
            continue
        if fault["fault"] not in SUDDEN_FAULTS:
            drain_frames += frames
            continue
        moved_streams = {stream.index for stream in history.admitted_streams
                         for record in stream.list_audit_records(start_time, start_time + 1)
                         if record.relay in fault["nodes"]}
        unmoved_frames += [frame for frame in frames if frame.stream.index not in moved_streams]
        moved_counts[fault["fault"]] += len(moved_streams)
        black_counts[fault["fault"]] += sum(frame.is_black and frame.stream.index in moved_streams
                                            for frame in frames)
    checker.check_black_ratio("relay drain", drain_frames)
    checker.check_black_ratio("relay fault, other streams", unmoved_frames)
    for name, moved_count in moved_counts.items():
        checker.counts.update({f"relay {name}: moved streams": moved_count,
                               f"relay {name}: black frames": black_counts[name]})
        if black_counts[name] > MAX_BLACK_FRAMES_PER_MOVE[name] * moved_count:
            checker.report_violation(f"relay {name}", history.start_time,
                                     f"{black_counts[name]} black frames on {moved_count} moved streams")


def check_relay_shortages(checker):
    """A stream is exempt if it has a record on that relay, or starts meanwhile and may be placed there."""
    history = checker.history
    other_outages = history.list_outage_intervals("controller", "worker")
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


def check_false_quarantines(checker):
    """No other node's fault, and no overload, may quarantine a worker."""
    history = checker.history
    for event in history.events["quarantine"]:
        checker.counts["false quarantine: quarantines examined"] += 1
        if event["worker"] not in history.list_recovering_workers(event["start_time"], event["time"],
                                                                  MAX_QUARANTINE_SECONDS):
            checker.report_violation("false quarantine", event["time"], f"{event['node']} quarantined "
                                     f"{event['worker']} for {event['cause']}, but it had no fault")


def check_kept_streams(checker):
    """Once a loss of workers is detected, only shed frames are black."""
    history = checker.history
    frames = [frame for start_time, end_time, node_count in list_capacity_losses(history)
              if 1 < node_count < history.worker_count
              for frame in select_interval(checker.unforced_frames, start_time + DETECTION_SECONDS, end_time)
              if all(record.reason != "shed" for record in frame.audit_records)]
    checker.check_black_ratio("capacity loss, kept streams",
                              exclude_intervals(frames, history.list_outage_intervals("relay", "controller")))


def check_shed_order(checker):
    """Relays learn a threshold at different times, so a stream must be shed for three buckets in a row."""
    history = checker.history
    shed_ids, verified_ids = defaultdict(set), defaultdict(set)
    for frame in exclude_intervals(checker.frames, history.list_outage_intervals("relay", "controller")):
        for record in frame.audit_records:
            if record.reason in ("shed", None):
                stream_ids = shed_ids if record.reason else verified_ids
                stream_ids[int(frame.time / SHED_BUCKET_SECONDS)].add(frame.stream.stream_id)
    for bucket in sorted(shed_ids):
        steady_ids = set.intersection(*(shed_ids[index] - verified_ids[index]
                                        for index in range(bucket - 1, bucket + 2)))
        checker.counts["shed order: buckets"] += bool(steady_ids)
        if (oldest_id := min(steady_ids, default=math.inf)) < max(verified_ids[bucket], default=0):
            checker.report_violation("shed order", bucket * SHED_BUCKET_SECONDS, f"stream ID {oldest_id} is "
                                     f"shed, but {max(verified_ids[bucket])} is verified")


def list_majority_losses(history, role):
    return [fault for fault in history.faults[role]
            if len(fault["nodes"]) > 1 and fault["fault"] in SUDDEN_FAULTS]


def check_controller_majority(checker):
    for fault in list_majority_losses(checker.history, "controller"):
        frames = [frame for frame in select_interval(
            checker.frames, fault["applied_time"] + MAX_HEALTH_AGE_SECONDS, fault["undo_time"])
            if frame.time + frame.delay < fault["undo_time"]]
        checker.counts["controller majority: frames"] += len(frames)
        if processed_times := [frame.time for frame in frames if not frame.is_black]:
            checker.report_violation("controller majority", processed_times[0], f"{len(processed_times)} "
                                     f"frames are not black although {fault['nodes']} had failed")


def has_futile_move(stream, fault):
    """docs/guarantees.md exempts a relay that dispatches almost nothing, which a verified frame rules out."""
    records = [record for record in stream.list_audit_records(fault["applied_time"], fault["undo_time"])
               if record.time < fault["undo_time"]]
    return len({record.relay for record in records}) > 1 and any(record.reason is None for record in records)


def check_futile_moves(checker):
    """Without a majority of controllers, no relay can process frames, so a move gains nothing."""
    history = checker.history
    relay_outages = history.list_outage_intervals("relay")
    for fault in list_majority_losses(history, "controller"):
        if has_overlap(relay_outages, fault["time"], fault["undo_time"]):
            continue
        checker.counts["futile moves: faults"] += 1
        if moved_streams := [stream.index for stream in history.admitted_streams
                             if not stream.disruption and has_futile_move(stream, fault)]:
            checker.report_violation("futile moves", fault["time"], f"streams {moved_streams} moved while "
                                     f"{fault['nodes']} had failed")


def check_write_times(checker):
    history = checker.history
    quorum_losses = list_majority_losses(history, "store")
    # A restarted controller confirms nothing for one lease.
    outages = [interval for role in ("controller", "store")
               for interval in history.list_fault_intervals(role, 1, 0, LEASE_SECONDS)]
    for write in itertools.chain(*map(history.list_writes, {*history.writes, *history.shared_writes})):
        if write.get("status") != 200:
            continue
        if any(fault["applied_time"] < write["time"] and write["end_time"] < fault["undo_time"]
               for fault in quorum_losses):
            checker.report_violation("store quorum", write["time"], f"acknowledged without a quorum: {write}")
        if not has_overlap(outages, write["time"], write["end_time"]):
            checker.counts["write delay: writes"] += 1
            if (duration := write["end_time"] - write["time"]) > LEASE_SECONDS + 1:
                checker.report_violation("write delay", write["time"], f"{duration:.3f} s for {write}")


def run_checks(checker):
    check_controller_majority(checker)
    check_write_times(checker)
    check_false_quarantines(checker)
    for event in checker.history.events["status"]:
        if alarm := event["status"]["registry"]["alarm"]:
            checker.report_violation("registry alarm", event["time"], f"{event['node']}: {alarm}")
    if checker.history.events["end"]:
        check_relay_faults(checker)
        check_relay_shortages(checker)
        check_futile_moves(checker)
        check_kept_streams(checker)
        check_shed_order(checker)
