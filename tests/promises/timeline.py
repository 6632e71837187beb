"""Print a record's faults, placements and runs of black or late frames in order of time, to trace a miss."""
import argparse
import itertools
from pathlib import Path

from checker import MAX_P99_DELAY_SECONDS
from history import BLACK_HASHES, History
from record_format import read_events


def describe_frame(stream, sequence):
    """Return None for a frame that is visible in time."""
    output = stream.outputs[sequence]
    is_black = output.hash in BLACK_HASHES
    if not is_black and output.time - stream.input_times[sequence] < MAX_P99_DELAY_SECONDS:
        return None
    records = (f"{record.relay}{' hedge' * record.is_hedged} {record.reason or 'verified'}"
               for record in stream.audit_records.get(sequence, ()))
    return f"{'black' if is_black else 'late'} ({', '.join(sorted(records))})"


def list_stream_lines(stream):
    kind = stream.disruption or ("shared" if stream.admission.get("is_shared") else
                                 "Python" if "Python" in stream.admission["log"] else "publish")
    name = f"stream {stream.index} (ID {stream.stream_id}, creator {stream.creator}, {kind})"
    sequences = range(1, min(len(stream.input_times), len(stream.outputs)))
    for description, group in itertools.groupby(sequences, lambda sequence: describe_frame(stream, sequence)):
        if description and (group := list(group)):
            yield stream.input_times[group[0]], f"  {name}: {len(group)} {description} from frame {group[0]}"
    for (time, relays), (_, primary) in zip(stream.placements, stream.primaries):
        yield time, f"    {name} is placed on {primary}, with the standby {''.join(relays - {primary})}"


def list_lines(history):
    for role, faults in history.faults.items():
        for fault in faults:
            name = f"{role} {fault['fault']} {fault['nodes']} probability {fault.get('probability', 1)}"
            yield from ((fault[key], f"{phase} {name}") for key, phase in (
                ("time", "START"), ("applied_time", "APPLIED"), ("undo_time", "UNDO"), ("end_time", "END")))
    for stream in history.admitted_streams:
        yield from list_stream_lines(stream)
    for event in history.events["stall"] + history.events["quarantine"]:
        yield event["time"], f"    {event}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    history = History(read_events(parser.parse_args().record))
    for time, text in sorted(list_lines(history)):
        print(history.format_time(time), text)


if __name__ == "__main__":
    main()
