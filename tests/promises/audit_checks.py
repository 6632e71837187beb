"""Compares the audit log with what subscribers received. Only a complete record has the audit log."""
import re

from history import BLACK_HASHES, has_overlap
from record_format import get_written_identity

# Records wait up to 100 ms for the writer thread, and a killed relay loses them.
UNWRITTEN_SECONDS = 0.25
# A record gets its time next to the write to the socket, not atomically with it.
TIME_TOLERANCE_SECONDS = 0.1


def check_face_version(checker, stream, record, visible):
    """Unlike the visible identity, the version does not repeat after IDENTITY_COUNT writes."""
    input_time = stream.input_times[record.sequence]
    name = f"frame {record.sequence} of stream {stream.index} has face version {record.face_version}"
    acknowledged_version = checker.acknowledgments.get_version(stream.creator, input_time)
    if record.face_version < acknowledged_version:
        checker.report_violation("P4 versions", input_time, f"{name}, after {acknowledged_version=}")
    if write := checker.acknowledgments.writes_by_version.get((stream.creator, record.face_version)):
        identity = get_written_identity(write)
        max_other_count = checker.is_leak_possible(input_time, stream.outputs[record.sequence][0])
        expected = {identity.decode()} if identity else set()
        if not expected <= set(visible) or len(set(visible) - expected) > max_other_count:
            checker.report_violation("P4 versions", input_time, f"{name}, but shows {visible}")


def count_unretained_frames(stream):
    """From the subscriber's summary. Its relay did not emit those frames, or no longer had them."""
    match = re.search(r'"not_retained": (\d+)', stream.exits.get("subscriber", {}).get("log", ""))
    return int(match[1]) if match else 0


def check_stream(checker, stream, kill_intervals, relay_intervals):
    unretained_count = count_unretained_frames(stream)
    for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs)):
        output_time, output_hash, visible = output
        name = f"frame {sequence} of stream {stream.index}"
        is_black = output_hash in BLACK_HASHES
        records = [record for record in stream.audit_records.get(sequence, ())
                   if record.hash == (None if is_black else output_hash)]
        if not records:
            if has_overlap(kill_intervals, input_time, output_time):
                continue
            if is_black and unretained_count > 0:
                unretained_count -= 1
                continue
            # On a slow host, the writer thread can be further behind when its relay is killed.
            check = "audit time" if has_overlap(kill_intervals, input_time, output_time + 2) else "audit"
            checker.report_violation(check, output_time, f"{name} ({is_black=}) matches none of the records "
                                     f"{stream.audit_records.get(sequence, [])}")
            continue
        checker.counts["audit: matched frames"] += 1
        record = min(records, key=lambda record: record.time)
        is_late = (record.time > output_time + TIME_TOLERANCE_SECONDS and
                   not has_overlap(relay_intervals, input_time, output_time))
        if is_late or record.time < input_time - TIME_TOLERANCE_SECONDS:
            checker.report_violation("audit time", output_time, f"{name} has {record}, outside {input_time=} "
                                     f"and {output_time=}")
        if not is_black:
            check_face_version(checker, stream, record, visible)
    if (sequence := max(stream.audit_records, default=-1)) >= len(stream.input_times):
        checker.report_violation("audit", stream.end_time, f"frame {sequence} of stream {stream.index} has a "
                                 "record, but was never published")


def run_checks(checker):
    history = checker.history
    kill_intervals = [(fault["time"] - UNWRITTEN_SECONDS, fault["applied_time"])
                      for fault in history.faults["relay"] if fault["fault"] == "kill"]
    for stream in history.admitted_streams if history.events["end"] else ():
        check_stream(checker, stream, kill_intervals, history.list_outage_intervals("relay"))
