"""Checks the answers to admission requests. `P5 load` alone would accept a leader that refuses everything."""
import math
import re

from history import ABANDONED_STREAM_SECONDS, OUTAGES, STATE_LOSING_FAULTS
from intervals import has_overlap
from record_format import DECLARED_FRAME_RATE, PROBE_CREATOR
from stream_exemptions import list_stream_partitions

# docs/guides/administration.md gives 75% for this pool. The measured slot time exceeds the configured one.
MIN_REFUSAL_UTILIZATION = 2 / 3
RELEASE_SECONDS = 1
ABANDONED_RELEASE_SECONDS = ABANDONED_STREAM_SECONDS + RELEASE_SECONDS
# An election takes up to 2 s, and the new leader reserves its predecessor's load for 5 s.
LEADER_CHANGE_SECONDS = 7
STATUS_TIMEOUT_SECONDS = 1


def get_release_time(stream):
    """The time after which the leader must not count `stream`."""
    if not stream.admission:
        return math.inf
    if "NO_CAPACITY" in stream.admission["log"]:
        return stream.admission["time"]
    if not stream.is_admitted:
        return stream.admission["time"] + ABANDONED_RELEASE_SECONDS
    exit_time = max((event["time"] for event in stream.exits.values()), default=math.inf)
    return exit_time + (ABANDONED_RELEASE_SECONDS if stream.disruption else RELEASE_SECONDS)


def list_unreported_intervals(history, stream):
    """The periods in which the leader may not hear from a relay of `stream`, and so miss its state."""
    return [(fault["time"], fault["end_time"] + LEADER_CHANGE_SECONDS)
            for fault, _ in list_stream_partitions(history, stream)]


def get_reservation_end(history, stream):
    """docs/design/admission.md: a stream stays counted if its relay is lost and no publisher moves it."""
    release_time = get_release_time(stream)
    end_times = [end for _, end in list_unreported_intervals(history, stream) if stream.is_admitted]
    if stream.admission and not stream.is_admitted and "NO_CAPACITY" not in stream.admission["log"]:
        # Its grant may have crossed the client's timeout.
        end_times += [fault["time"] + ABANDONED_RELEASE_SECONDS for fault in history.faults["relay"]
                      if stream.admission["time"] < fault["time"] < release_time
                      and fault["fault"] in STATE_LOSING_FAULTS]
    return max([release_time, *end_times])


def count_possible_streams(reservations, start_time, end_time):
    return sum(request_time < end_time and start_time < release_time
               for request_time, release_time in reservations)


def is_probe_refused_by_live_load(history):
    """True if live streams explain all the load in the refusal, and another stream was admitted instead.

    The pool of a short run may have no room beyond its regular streams. `P5 refusals` checks the limit.
    """
    streams = history.streams.values()
    probe = next((stream for stream in streams if stream.creator == PROBE_CREATOR and stream.admission), None)
    match = probe and re.search(r"the worker pool is full: (\d+) frames/s", probe.admission["log"])
    if not match:
        return False
    live_creators = {stream.creator for stream in history.admitted_streams
                     if stream.request_time < probe.admission["time"]
                     and probe.request_time < get_release_time(stream)}
    end_time = history.events["faults_finished"][0]["time"]
    interval = (probe.request_time, probe.admission["time"])
    workers = history.list_nodes("worker", *interval)
    # After a removal outside the largest domain, the streams that continue can leave no room for any other.
    lacks_domains = (history.pool.get_unusable_capacity(workers) > 0 and
                     int(match[1]) + DECLARED_FRAME_RATE >= get_refusal_limit(history, workers, *interval))
    return (int(match[1]) <= DECLARED_FRAME_RATE * len(live_creators) and
            (lacks_domains or any(stream.request_time > end_time for stream in history.admitted_streams)))


def get_refusal_limit(history, workers, start_time, end_time):
    """MIN_REFUSAL_UTILIZATION allows for the canaries of the initial relays. Added relays send more."""
    if history.usable_fraction < 1:  # It does not allow for slow workers either.
        return history.get_admission_limit(workers, start_time, end_time)
    relay_count = len(history.list_nodes("relay", start_time, end_time))
    added_count = max(relay_count - history.events["start"][0]["relay_count"], 0)
    return MIN_REFUSAL_UTILIZATION * history.pool.get_capacity(workers, added_count)


def check_refusals(checker, reservations, leader_changes):
    history = checker.history
    outages = leader_changes + history.list_outage_intervals("relay")
    unavailable_intervals = (history.list_outage_intervals("relay", "worker") +
                             history.list_control_plane_outages())
    for stream in history.streams.values():
        if not stream.admission or stream.is_admitted:
            continue
        log, interval = stream.admission["log"], (stream.request_time, stream.admission["time"])
        if "NO_CAPACITY" not in log:
            checker.counts["admission errors"] += 1
            if "UNAVAILABLE" not in log or not has_overlap(unavailable_intervals, interval[1], interval[1]):
                report = checker.report_timing_violation if "UNAVAILABLE" in log else checker.report_violation
                report("admission error", interval[1], f"stream {stream.index}: {log!r}")
        elif not has_overlap(outages, *interval):
            checker.counts["P5 refusals: examined"] += 1
            workers = history.list_ready_nodes("worker", interval[0] - OUTAGES["worker"][1], interval[1])
            workers -= history.list_recovering_workers(*interval)
            limit = get_refusal_limit(history, workers, *interval)
            if (load := DECLARED_FRAME_RATE * count_possible_streams(reservations, *interval)) < limit:
                checker.report_timing_violation(
                    "P5 refusals", interval[1], f"stream {stream.index} was refused at {load=} frames/s, "
                    f"below {limit:.0f} with {len(workers)} healthy workers: {log!r}", is_sensitive=True)


def check_stream_counts(checker, reservations, leader_changes):
    history = checker.history
    streams = [(stream, list_unreported_intervals(history, stream))
               for stream in history.admitted_streams if not stream.disruption]
    for event in history.events["status"]:
        start_time, end_time = event["time"] - STATUS_TIMEOUT_SECONDS, event["time"]
        if has_overlap(leader_changes, start_time, end_time):
            continue
        checker.counts["P5 accounting: statuses"] += 1
        min_count = sum(stream.admission["time"] < start_time and end_time < stream.end_time and
                        not has_overlap(intervals, start_time, end_time) for stream, intervals in streams)
        max_count = count_possible_streams(reservations, start_time, end_time)
        if not min_count <= (count := event["status"]["stream_count"]) <= max_count:
            checker.report_timing_violation("P5 accounting", end_time, f"{event['node']} counts {count} "
                                            f"streams, expected {min_count} to {max_count}")


def check_stream_ids(checker):
    """A stream that is requested after another one's admission has a larger ID. Shedding depends on it."""
    streams = sorted(checker.history.admitted_streams, key=lambda stream: stream.stream_id)
    for previous, stream in zip(streams, streams[1:]):
        if previous.stream_id == stream.stream_id:
            checker.report_violation("stream IDs", stream.request_time,
                                     f"streams {previous.index} and {stream.index} have the same ID")
    latest_request_time = -math.inf
    for stream in streams:
        if stream.admission["time"] < latest_request_time:
            checker.report_violation("stream IDs", latest_request_time, f"stream {stream.index} has a larger "
                                     "ID than a stream that was requested after its admission")
        latest_request_time = max(latest_request_time, stream.request_time)


def check_leaders(checker):
    leaders = {}
    for event in checker.history.events["status"]:
        term = event["status"]["term"]
        if leaders.setdefault(term, event["node"]) != event["node"]:
            checker.report_violation("one leader", event["time"],
                                     f"{leaders[term]} and {event['node']} both lead term {term}")
    checker.counts["one leader: terms"] = len(leaders)


def run_checks(checker):
    history = checker.history
    reservations = [(stream.request_time, get_reservation_end(history, stream))
                    for stream in history.streams.values()]
    leader_changes = history.list_fault_intervals("controller", 1, 0, LEADER_CHANGE_SECONDS)
    check_refusals(checker, reservations, leader_changes)
    check_stream_counts(checker, reservations, leader_changes)
    check_stream_ids(checker)
    check_leaders(checker)
