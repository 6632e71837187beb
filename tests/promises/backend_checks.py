"""Checks the stream record, and what the backend's API and the events say about it."""
import itertools
import math
from collections import defaultdict

from audit_checks import TIME_TOLERANCE_SECONDS
from history import BLACK_HASHES
from intervals import has_overlap
from record_format import DECLARED_FRAME_RATE

# The load ends at least RECOVERY_SECONDS after the faults. Every event that is this old must have arrived.
EVENT_DELIVERY_SECONDS = 12
HEDGE_BUDGET_FRACTION = 1 / 8
HEDGE_BURST_SECONDS = 3


def get_end_confirmation_time(stream):
    """When its publisher exited with 0, which confirms that the end is stored."""
    event = stream.exits.get("publisher")
    return event["time"] if event and event["code"] == 0 else math.inf


def get_first_visible_time(stream):
    return next((output.time for output in stream.outputs if output.hash not in BLACK_HASHES), math.inf)


def group_streams_by_creator(history):
    streams = defaultdict(list)
    for stream in history.admitted_streams:
        streams[stream.creator].append(stream)
    return streams


def check_overlaps(checker):
    """It includes the streams that replace a recorded one, of which only the audit log knows."""
    for creator, periods in checker.history.verified_periods.items():
        for (stream_id, (_, last_time)), (next_id, (first_time, _)) in itertools.pairwise(
                sorted(periods.items())):
            checker.counts["stream overlap: successions"] += 1
            if first_time + TIME_TOLERANCE_SECONDS < last_time:
                checker.report_violation("stream overlap", first_time, f"stream ID {stream_id} of creator "
                                         f"{creator} overlaps {next_id} by {last_time - first_time:.3f} s")


def check_hedge_budget(checker, stream):
    """Each standby enforces it with a token bucket of its own."""
    buckets = {}  # The token count and its time, by relay.
    capacity = HEDGE_BURST_SECONDS * DECLARED_FRAME_RATE
    for record in sorted((record for records in stream.audit_records.values() for record in records
                          if record.is_hedged), key=lambda record: record.time):
        checker.counts["hedge budget: hedges"] += 1
        token_count, time = buckets.get(record.relay, (capacity, record.time))
        refill = (record.time - time) * HEDGE_BUDGET_FRACTION * DECLARED_FRAME_RATE
        buckets[record.relay] = (min(token_count + refill, capacity) - 1, record.time)
        # A record has the time of the emission, not that of the arrival.
        if buckets[record.relay][0] < -1:
            checker.report_violation("hedge budget", record.time,
                                     f"{record.relay} accepted too many hedges of stream {stream.index}")
            return


def check_termination(checker, event):
    stream = checker.history.streams[event["stream"]]
    if event["status"] != 200 or event["body"]["state"] == "open":
        checker.report_violation("stream end", event["time"], f"stream {stream.index}: {event}")
        return
    checker.counts[f"stream end: {event['body']['state']}"] += 1
    sequences = [sequence for sequence, output in enumerate(stream.outputs[:len(stream.input_times)])
                 if stream.input_times[sequence] > event["time"] and output.hash not in BLACK_HASHES]
    sequences += [record.sequence for records in stream.audit_records.values() for record in records
                  if record.reason is None and record.time > event["time"]]
    if sequences:
        checker.report_violation("stream end", event["time"], f"frames {sorted(set(sequences))} of stream "
                                 f"{stream.index} are visible after its end was acknowledged")


def list_stream_list_errors(event, streams):
    """`streams` are the recorded ones of the creator."""
    entries = {stream_id: (state, frame_count) for stream_id, state, frame_count in event["streams"]}
    if event["status"] != 200 or list(entries) != sorted(entries, reverse=True):
        yield "the request failed, or the streams are not in descending order"
    if any(state == "open" for _, state, _ in event["streams"][1:]):
        yield "an earlier stream is open"
    for stream in streams:
        entry = entries.get(stream.stream_id)
        end_time = get_end_confirmation_time(stream)
        if entry and end_time < event["start_time"] and not stream.disruption and entry != (
                "ended", len(stream.input_times)):
            yield f"stream {stream.index} has ended after {len(stream.input_times)} frames"
        if not stream.disruption and get_first_visible_time(stream) < event["start_time"] and (
                event["time"] < stream.end_time and stream.exits.get("publisher", {}).get("code") == 0 and
                (entry or [None])[0] != "open"):
            yield f"stream {stream.index} is live"


def check_stream_lists(checker, streams_by_creator):
    closed_states = {}  # The state, and the time of the first response with it, by stream ID.
    for event in sorted(checker.history.events["stream_list"], key=lambda event: event["time"]):
        checker.counts["stream list: reads"] += 1
        errors = list(list_stream_list_errors(event, streams_by_creator[event["creator"]]))
        for stream_id, state, _ in event["streams"]:
            closed_state, time = closed_states.get(stream_id, (state, math.inf))
            if time < event["start_time"] and state != closed_state:
                errors.append(f"stream ID {stream_id} was {closed_state}")
            if state != "open":
                closed_states.setdefault(stream_id, (state, event["time"]))
        for error in errors:
            checker.report_violation("stream list", event["time"], f"{error}: {event}")


def list_lifecycle_events(checker):
    """Return the starts and ends in the order of their first delivery."""
    events = {}
    for request in sorted(checker.history.events["webhook"], key=lambda request: request["time"]):
        if not request["is_signed"]:
            checker.report_violation("events", request["time"], "a request has no valid signature")
        for event in request["events"]:
            checker.counts[f"events: {event['type']}"] += 1
            if event["type"] in ("stream.started", "stream.ended"):
                first_event = events.setdefault(event["id"], {**event, "time": request["time"]})
                if first_event["data"] != event["data"]:
                    checker.report_violation("events", request["time"], f"{event} differs: {first_event}")
    return list(events.values())


def check_event_order(checker, events):
    """Each creator's events alternate between the start of a later stream and the end of that stream."""
    previous_events = {}  # The stream ID and the type, by creator.
    for event in events:
        creator, stream_id = event["data"]["creator_id"], int(event["data"]["stream_id"])
        previous_id, previous_type = previous_events.get(creator, (0, "stream.ended"))
        is_start = event["type"] == "stream.started"
        is_expected_id = stream_id > previous_id if is_start else stream_id == previous_id
        if event["type"] == previous_type or not is_expected_id:
            checker.report_violation("events", event["time"],
                                     f"{event} follows {previous_type} of {previous_id}")
        previous_events[creator] = (stream_id, event["type"])


def check_event_delivery(checker, events):
    history = checker.history
    deadline = history.events["load_finished"][0]["time"] - EVENT_DELIVERY_SECONDS
    data = {(int(event["data"]["stream_id"]), event["type"]): event["data"] for event in events}
    terminated_streams = {event["stream"] for event in history.events["termination_end"]
                          if event["body"].get("state") == "terminated" and event["time"] < deadline}
    for stream in history.admitted_streams:
        end = data.get((stream.stream_id, "stream.ended"), {})
        expected = ({"reason": "terminated"} if stream.index in terminated_streams else
                    {"reason": "ended", "frame_count": len(stream.input_times)}
                    if get_end_confirmation_time(stream) < deadline and not stream.disruption else {})
        checker.counts["events: expected ends"] += bool(expected)
        if get_first_visible_time(stream) < deadline and (stream.stream_id, "stream.started") not in data:
            checker.report_violation("events", stream.request_time, f"stream {stream.index} has no start")
        if not expected.items() <= end.items():
            checker.report_violation("events", stream.end_time,
                                     f"stream {stream.index} has the end {end}, expected {expected}")


def check_follower(checker, event, streams):
    """The subscriber must report a skip if it has passed over a stream with visible frames."""
    checker.counts["next stream: lookups"] += 1
    checker.counts["next stream: skips"] += event["skipped_id"] is not None
    missed_ids = [stream.stream_id for stream in streams if get_first_visible_time(stream) < math.inf
                  and 0 < event["previous_id"] < stream.stream_id < event["stream_id"]]
    if event["stream_id"] <= event["previous_id"] or (missed_ids and event["skipped_id"] is None):
        checker.report_violation("next stream", event["time"], f"{event} omits {missed_ids}")


def check_audit_page(checker, page, streams):
    """A page must list each frame that a subscriber saw, unless it does not confirm that frame's time."""
    start_time, end_time = page["period"]
    verified_frames = {(stream_id, sequence) for stream_id, first, count in page["verified_ranges"]
                       for sequence in range(first, first + count)}
    for stream in (stream for stream in streams if stream.request_time < end_time):
        frames = [(sequence, input_time - TIME_TOLERANCE_SECONDS, output.time + TIME_TOLERANCE_SECONDS)
                  for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs))
                  if start_time < input_time < end_time and output.hash not in BLACK_HASHES]
        sequences = [sequence for sequence, first, last in frames if start_time < first and last < end_time
                     and not has_overlap(page["unconfirmed_periods"], first, last)]
        checker.counts["audit API: confirmed frames"] += len(sequences)
        missing = [sequence for sequence in sequences if (stream.stream_id, sequence) not in verified_frames]
        if missing:
            checker.report_violation("audit API", page["time"],
                                     f"a confirmed period lacks frames {missing} of stream {stream.index}")


def run_checks(checker):
    history = checker.history
    streams_by_creator = group_streams_by_creator(history)
    check_overlaps(checker)
    for stream in history.admitted_streams:
        check_hedge_budget(checker, stream)
    for event in history.events["termination_end"]:
        check_termination(checker, event)
    check_stream_lists(checker, streams_by_creator)
    events = list_lifecycle_events(checker)
    if not history.faults["shards"]:  # A moved stream's events are ordered only within each cell.
        check_event_order(checker, events)
    if history.events["load_finished"] and history.events["start"][0].get("has_backend"):
        check_event_delivery(checker, events)
    for event in history.events["next_stream"]:
        check_follower(checker, event, streams_by_creator[event["creator"]])
    for page in history.events["audit_page"]:
        check_audit_page(checker, page, streams_by_creator[page["creator"]])
