"""Checks the table "What failures cost" of docs/guarantees.md, beyond the faults that cost nothing."""
import itertools
import math
from collections import Counter, defaultdict

from history import RESUMPTION_SECONDS, SHORTAGE_FAULTS, exclude_intervals, has_overlap, select_interval
from override_checks import list_capacity_losses
from quarantine_checks import DETECTION_SECONDS

SUDDEN_FAULTS = ("kill", "pause", "partition")
MAX_BLACK_FRAMES_PER_MOVE = {"kill": 1, "pause": 10, "partition": 10,
                             "cut_some_relays": 10, "isolate_relays": 10}
LEASE_SECONDS = 5
SHED_BUCKET_SECONDS = 0.25


def check_relay_faults(checker):
    """A stream is moved if the audit log shows it on the faulty relay around the start of the fault."""
    history = checker.history
    relay_outages = history.list_outage_intervals("relay")
    worker_outages = history.list_outage_intervals("worker")
    unmoved_frames, drain_frames, moved_counts, black_counts = [], [], Counter(), Counter()
    for fault in history.faults["relay"] + [fault for fault in history.faults["network"]
                                            if fault["fault"] in MAX_BLACK_FRAMES_PER_MOVE]:
        start_time, end_time = fault["time"] - 0.5, fault["end_time"] + 2
        other_outages = worker_outages + [interval for interval in relay_outages if interval[0] != start_time]
        if len(fault["nodes"]) > 1 or has_overlap(other_outages, start_time, end_time):
            continue
        frames = select_interval(checker.unforced_frames, start_time, end_time)
        if fault["fault"] in SHORTAGE_FAULTS:
            continue
        if fault["fault"] not in MAX_BLACK_FRAMES_PER_MOVE:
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
    frames = [frame for start_time, end_time, node_count in list_capacity_losses(history)
              if 1 < node_count < history.worker_count
              for frame in select_interval(checker.unforced_frames, start_time + DETECTION_SECONDS, end_time)
              if all(record.reason != "shed" for record in frame.audit_records)]
    checker.check_black_ratio("capacity loss, kept streams",
                              exclude_intervals(frames, history.list_outage_intervals("relay")))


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
            if len(fault["nodes"]) > 1 and fault["fault"] in (*SUDDEN_FAULTS, "outage")]


def has_futile_move(stream, fault):
    records = [record for record in stream.list_audit_records(fault["applied_time"], fault["undo_time"])
               if record.time < fault["undo_time"]]
    return len({record.relay for record in records}) > 1


def check_futile_moves(checker):
    """A fault of the controllers is the same for every relay, so a move gains nothing."""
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


def check_write_resumption(checker):
    """A write that waited for the controllers or the store completes soon after both serve again."""
    history = checker.history
    outages = [interval for role in ("controller", "store")
               for interval in history.list_fault_intervals(role, 1, 0, RESUMPTION_SECONDS)]
    outages += history.list_fault_intervals("relay", 1, 0, LEASE_SECONDS + 1)
    for write in itertools.chain(*history.writes.values()):
        if write.get("status") == 200 and write["end_time"] - write["time"] > LEASE_SECONDS + 1:
            checker.counts["write resumption: writes"] += 1
            if not has_overlap(outages, write["end_time"], write["end_time"]):
                checker.report_violation("write resumption", write["end_time"], f"{write} completed over "
                                         f"{RESUMPTION_SECONDS} s after the last fault")


def run_checks(checker):
    check_write_times(checker)
    check_write_resumption(checker)
    for event in checker.history.events["status"]:
        if alarm := event["status"]["registry"]["alarm"]:
            checker.report_violation("registry alarm", event["time"], f"{event['node']}: {alarm}")
    if checker.history.events["end"]:
        check_relay_faults(checker)
        check_relay_shortages(checker)
        check_futile_moves(checker)
        check_kept_streams(checker)
        check_shed_order(checker)
