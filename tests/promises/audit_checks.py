"""Compares the audit log with what subscribers received. Only a complete record has the audit log."""
import functools
import math
import re

from history import BLACK_HASHES, KILL_FAULTS, OUTAGES, PLACEMENT_LAG_SECONDS
from intervals import exclude_intervals, has_overlap
from record_format import (create_black_frame, create_input_frame, get_dimensions, get_written_identity,
                           hash_frame)
from stream_exemptions import exclude_relay_faults

# Records wait up to 100 ms for the writer thread, and a killed relay loses them.
UNWRITTEN_SECONDS = 0.25
# A record gets its time next to the write to the socket, not atomically with it.
TIME_TOLERANCE_SECONDS = 0.1
# The deadline is 140 ms, and egress has 10 ms. The ratio allows for stalls of the host.
MAX_RELAY_DELAY_SECONDS = 0.15
MAX_LATE_RATIO = 0.001
# Every input is valid and within its declared rates.
PUBLISHER_BLACK_REASONS = ("invalid_input", "rate_limited")


@functools.cache
def hash_black_frame(dimensions):
    return hash_frame(create_black_frame(*dimensions))


def check_face_version(checker, stream, record, visible):
    """Unlike the visible identity, the version does not repeat after IDENTITY_COUNT writes."""
    input_time = stream.input_times[record.sequence]
    name = f"frame {record.sequence} of stream {stream.index} has face version {record.face_version}"
    acknowledged_version = checker.acknowledgments.get_version(stream.creator, input_time)
    if record.face_version < acknowledged_version:
        checker.report_violation("P4 versions", input_time, f"{name}, after {acknowledged_version=}")
    if write := checker.acknowledgments.writes_by_version.get((stream.creator, record.face_version)):
        identity = get_written_identity(write)
        if visible != ([identity.decode()] if identity else []):
            checker.report_violation("P4 versions", input_time, f"{name}, but shows {visible}")


def count_unretained_frames(stream):
    """From the subscriber's summary. Its relay did not emit those frames, or no longer had them."""
    match = re.search(r'"not_retained": (\d+)', stream.exits.get("subscriber", {}).get("log", ""))
    return int(match[1]) if match else 0


def is_forced_after_emission(history, stream, sequence, output_time):
    """force-black also applies to retained output, whose audit record says `verified`."""
    return any(record.time < fault["applied_time"]
               for fault in history.faults["creator"]
               if stream.creator in fault["nodes"] and fault["time"] < output_time
               for record in stream.audit_records.get(sequence, ()) if record.reason is None)


def check_inputs(checker, stream):
    history = checker.history
    for sequence, input_time in enumerate(stream.input_times):
        for record in stream.audit_records.get(sequence, ()):
            name = f"frame {sequence} of stream {stream.index}"
            if record.reason in PUBLISHER_BLACK_REASONS:
                checker.report_violation("black reason", input_time, f"{name} is black as {record.reason}")
            if not record.reason and record.input_hash != hash_frame(
                    create_input_frame(stream.creator, stream.index, sequence, history.is_extended)):
                checker.report_violation("P1 binding", input_time, f"{name} has another input hash: {record}")


def check_black_dimensions(checker, stream):
    """Only a frame that the relay did not retain has unknown dimensions."""
    sequences = [sequence for sequence, output in enumerate(stream.outputs)
                 if output.hash in BLACK_HASHES and output.hash !=
                 hash_black_frame(get_dimensions(stream.index, sequence, checker.history.is_extended))]
    has_summary = stream.exits.get("subscriber", {}).get("code") == 0
    if has_summary and len(sequences) > count_unretained_frames(stream):
        checker.report_violation("black dimensions", stream.outputs[sequences[0]].time,
                                 f"black frames {sequences} of stream {stream.index} have other dimensions")


def check_deadline(checker):
    """Unlike `P2 delay`, it also applies while any number of workers is slow."""
    frames = exclude_intervals(exclude_relay_faults(checker.history, checker.frames), checker.stalls)
    records = [record for frame in frames for record in frame.audit_records]
    late_records = [record for record in records if record.delay > MAX_RELAY_DELAY_SECONDS]
    checker.counts.update({"P2 deadline: records": len(records), "P2 deadline: late": len(late_records)})
    if len(late_records) > checker.get_max_count(MAX_LATE_RATIO, len(records)):
        checker.report_violation("P2 deadline", late_records[0].time, f"{len(late_records)} of "
                                 f"{len(records)} frames left their relay late, first {late_records[0]}")


def check_visible_deadline(checker):
    """A faulty relay may emit late, but only black. The time is measured from the input."""
    frames = [frame for frame in exclude_intervals(checker.frames, checker.stalls)
              if not frame.is_black and frame.audit_records]
    late_frames = [frame for frame in frames if min(record.time for record in frame.audit_records) >
                   frame.time + MAX_RELAY_DELAY_SECONDS + TIME_TOLERANCE_SECONDS]
    checker.counts.update({"P2 late visible: frames": len(frames), "P2 late visible: late": len(late_frames)})
    if len(late_frames) > checker.get_max_count(MAX_LATE_RATIO, len(frames)):
        checker.report_violation("P2 late visible", late_frames[0].time,
                                 f"{len(late_frames)} of {len(frames)} visible frames left their relay late")


def list_possible_emitters(history, stream, previous_record, output_time):
    """The relays that may have emitted a frame without a record, which follows that of `previous_record`.

    A standby counts only after a fault of the emitting relay, because no leader may have listed the failover.
    """
    start_time = previous_record.time if previous_record else -math.inf
    relays = {relay for time, relay in stream.primaries
              if start_time < time < output_time + PLACEMENT_LAG_SECONDS}
    if previous_record:
        relays.add(previous_record.relay)
    start_time = max(start_time, stream.request_time)
    if any(relays.intersection(fault["nodes"]) and
           has_overlap([(fault["time"], fault["end_time"] + OUTAGES["relay"][1])], start_time, output_time)
           for fault in history.list_node_faults("relay") + history.faults["connection"]):
        relays.update(*stream.list_placements(start_time, output_time))
    return relays or history.list_nodes("relay", start_time, output_time)


def has_full_disk(history, relays, start_time, end_time):
    """docs/reference/audit.md: a relay with a full disk drops its records."""
    return has_overlap([(fault["time"] - UNWRITTEN_SECONDS, fault["end_time"])
                        for fault in history.faults["disk"]
                        if fault["fault"] == "full_relay_disk" and relays.intersection(fault["nodes"])],
                       start_time, end_time)


def check_stream(checker, stream, kill_intervals, relay_intervals):
    previous_record = None
    unretained_count = count_unretained_frames(stream)
    for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs)):
        output_time, _, visible, output_hash = output
        name = f"frame {sequence} of stream {stream.index}"
        is_black = output_hash in BLACK_HASHES
        records = [record for record in stream.audit_records.get(sequence, ())
                   if record.hash == (None if is_black else output_hash)]
        if not records:
            if has_overlap(kill_intervals, input_time, output_time):
                continue
            relays = list_possible_emitters(checker.history, stream, previous_record, output_time)
            if has_full_disk(checker.history, relays, input_time, output_time):
                checker.counts["audit: frames without a record on a full disk"] += 1
                continue
            if is_black and is_forced_after_emission(checker.history, stream, sequence, output_time):
                checker.counts["audit: retained frames forced to black"] += 1
                continue
            if is_black and unretained_count > 0:
                unretained_count -= 1
                continue
            # On a slow host, the writer thread can be further behind when its relay is killed.
            records = stream.audit_records.get(sequence, [])
            message = f"{name} ({is_black=}) matches none of the records {records}"
            if has_overlap(kill_intervals, input_time, output_time + 2):
                checker.report_timing_violation("audit time", output_time, message, 2)
            else:
                checker.report_violation("audit", output_time, message)
            continue
        checker.counts["audit: matched frames"] += 1
        previous_record = record = min(records, key=lambda record: record.time)
        is_late = (record.time > output_time + TIME_TOLERANCE_SECONDS and
                   not has_overlap(relay_intervals, input_time, output_time))
        if is_late or record.time < input_time - TIME_TOLERANCE_SECONDS:
            checker.report_timing_violation("audit time", output_time, f"{name} has {record}, outside "
                                            f"{input_time=} and {output_time=}")
        if not is_black:
            checker.counts["audit: frames that only a hedge verified"] += all(
                record.is_hedged for record in records)
            check_face_version(checker, stream, record, visible)
    if (sequence := max(stream.audit_records, default=-1)) >= len(stream.input_times):
        checker.report_violation("audit", stream.end_time, f"frame {sequence} of stream {stream.index} has a "
                                 "record, but was never published")


def run_checks(checker):
    history = checker.history
    kill_intervals = [(fault["time"] - UNWRITTEN_SECONDS, fault["applied_time"])
                      for fault in history.faults["relay"] if fault["fault"] in KILL_FAULTS]
    for stream in history.admitted_streams if history.events["end"] else ():
        check_stream(checker, stream, kill_intervals, history.list_outage_intervals("relay"))
        check_inputs(checker, stream)
        check_black_dimensions(checker, stream)
    check_deadline(checker)
    check_visible_deadline(checker)
