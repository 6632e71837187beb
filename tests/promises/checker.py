"""Check a record of recorder.py, complete or in progress, against P1 to P5. Exits with 1 on a violation."""
import argparse
import base64
import bisect
import itertools
import json
import math
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

import admission_checks
import audit_checks
import backend_checks
import failure_checks
import override_checks
import quarantine_checks
import recovery_checks
import shared_registry_checks
import visibility_checks
import write_checks
from history import BLACK_HASHES, RESUMPTION_SECONDS, History
from intervals import exclude_intervals, has_overlap, list_gaps, select_interval
from record_format import (DECLARED_FRAME_RATE, FRAME_RATE, IDENTITY_COUNT, PROBE_CREATOR, RECOVERY_SECONDS,
                           create_identity, create_input_frame, create_reference_face, get_written_identity,
                           hash_frame, read_events, stand_in)
from stall_exemptions import list_stall_intervals
from stream_exemptions import (exclude_placement_losses, exclude_relay_faults, list_assignment_outages,
                               list_placement_losses, list_stream_partitions)

MAX_P99_DELAY_SECONDS = 0.15
# P2 needs 90% of the workers, and the pool has fewer than 20.
MIN_EXEMPT_FAULTY_WORKER_COUNT = 2
# The limit leaves room for the loss of this share of the workers, which therefore does not lower it.
SPARE_WORKER_FRACTION = 0.1
# The documents say "unaffected" and "no effect". This allows for scheduling delays of a shared host.
MAX_UNAFFECTED_BLACK_RATIO = 0.001
# A relay repeats the end of a stream every 500 ms.
END_STORAGE_SECONDS = 1
# By the role in the record. Each check applies MAX_UNAFFECTED_BLACK_RATIO to the frames during those faults.
TOLERATED_FAULT_CHECKS = {"client": "misbehaving clients", "connection": "client resets",
                          "disk": "full disks", "scaling": "added nodes",
                          "network": "partitions, other streams"}


class Frame(namedtuple("Frame", "time delay is_black stream sequence")):
    @property
    def audit_records(self):
        return self.stream.audit_records.get(self.sequence, ())


def get_p99_delay(frames):
    return sorted(frame.delay for frame in frames)[math.ceil(0.99 * len(frames)) - 1]


def is_expected_exit(disruption, client, event):
    """Whether the client failed in the way that protocol.md specifies for the stream's disruption."""
    if (disruption, client) == ("kill_publisher", "publisher"):
        return True
    causes = {"kill_publisher": ["UNKNOWN_STREAM", "STREAM_REPLACED", "no relay served stream"],
              "replace": ["STREAM_REPLACED"], "pause_subscriber": ["SLOW_SUBSCRIBER"],
              "terminate": ["STREAM_TERMINATED" if client == "publisher" else "UNKNOWN_STREAM"]}
    return event["code"] == 1 and any(cause in event["log"] for cause in causes.get(disruption, []))


class Checker:
    """`violations` maps the name of a check to its messages. `counts` shows how much each check examined.

    With `allows_stalls`, no limit on time or on black frames applies during the host's recorded stalls.
    """

    def __init__(self, events, allows_stalls=False):
        self.history = history = History(events)
        self.stalls, self.long_stalls = list_stall_intervals(history) if allows_stalls else ([], [])
        self.violations = defaultdict(list)
        self.counts = Counter()
        self.check_subscriptions()
        # Frame 0 is written before admission, so its delay is not the relay's.
        self.frames = sorted((Frame(time, output.time - time, output.hash in BLACK_HASHES, stream, sequence)
                              for stream in history.admitted_streams if not stream.disruption
                              for sequence, (time, output) in
                              enumerate(zip(stream.input_times[1:], stream.outputs[1:]), 1)),
                             key=lambda frame: frame.time)
        self.forced_intervals = override_checks.list_forced_intervals(history)
        self.unforced_frames = override_checks.exclude_forced_frames(self.frames, self.forced_intervals)
        self.counts["stalls of the host"] = len(history.events["stall"] + history.events["disk_stall"])
        self.run_checks()

    def run_checks(self):
        self.acknowledgments = shared_registry_checks.Acknowledgments(self.history)
        for stream in self.history.admitted_streams:
            self.check_outputs(stream)
            self.check_frame_count(stream)
        self.counts["inputs that the recorder sent over 40 ms late"] = sum(
            later - earlier > 1 / FRAME_RATE + 0.04 for stream in self.history.admitted_streams
            for earlier, later in itertools.pairwise(stream.input_times[1:]) if not stream.disruption)
        self.check_delay()
        self.check_registry()
        self.check_admitted_load()
        self.check_unaffected_frames()
        self.check_processes()
        self.check_liveness()
        for module in (admission_checks, audit_checks, backend_checks, failure_checks, override_checks,
                       quarantine_checks, recovery_checks, shared_registry_checks, visibility_checks,
                       write_checks):
            module.run_checks(self)

    def report_violation(self, check, time, message):
        self.violations[check].append(f"at {self.history.format_time(time)}: {message}")

    def report_timing_violation(self, check, time, message, duration=0, is_sensitive=False):
        """For what a long stall in the `duration` from `time` can cause, or any stall if `is_sensitive`."""
        if has_overlap(self.stalls if is_sensitive else self.long_stalls, time, time + duration):
            self.counts[f"{check}: misses during stalls"] += 1
        else:
            self.report_violation(check, time, message)

    def check_subscriptions(self):
        """The outputs of another stream cannot be compared with the inputs, so only this reports them."""
        for stream in self.history.admitted_streams:
            if stream.has_wrong_subscription:
                stream.outputs.clear()
                self.report_violation("P2 subscription", stream.subscription["time"],
                                      f"stream {stream.index} "
                                      f"has the ID {stream.stream_id}: {stream.subscription['log']!r}")

    def list_permitted_writes(self, creator, input_time, output_time):
        """The last one acknowledged before the input, or None, and those started before the output."""
        writes = self.history.writes[creator]
        acknowledged_count = bisect.bisect(writes, input_time, key=lambda write: write["end_time"])
        while acknowledged_count and writes[acknowledged_count - 1]["status"] != 200:
            acknowledged_count -= 1  # `P4 registry` reports that write.
        started_count = bisect.bisect(writes, output_time, key=lambda write: write["time"])
        return writes[max(acknowledged_count - 1, 0):started_count] + [None] * (acknowledged_count == 0)

    def list_permitted_identities(self, creator, input_time, output_time):
        if creator in self.history.shared_writes:
            return self.acknowledgments.list_shared_identities(creator, input_time, output_time)
        return [write and get_written_identity(write)
                for write in self.list_permitted_writes(creator, input_time, output_time)]

    def check_outputs(self, stream):
        """Inputs are unique, so a reordered or repeated output also differs from the expected one."""
        identities = {create_identity(stream.creator, index) for index in range(IDENTITY_COUNT)}
        for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs)):
            output_time, output_hash, visible, _ = output
            name = f"frame {sequence} of stream {stream.index} (creator {stream.creator})"
            if output_time < input_time:
                self.report_violation("P2 order", output_time, f"{name} was received before it was sent")
            if output_hash in BLACK_HASHES:
                self.counts["black frames"] += 1
                continue
            self.counts["processed frames"] += 1
            identity = visible[0].encode("latin-1") if visible else None
            input_frame = create_input_frame(stream.creator, stream.index, sequence, self.history.is_extended)
            reference_face = identity if identity in identities else None
            permitted = self.list_permitted_identities(stream.creator, input_time, output_time)
            is_processed = output_hash == hash_frame(stand_in.transform_frame(input_frame, reference_face))
            if not is_processed:
                self.report_violation("P1", output_time, f"{name} is not its processed input: {visible=}")
            elif identity not in permitted:
                self.report_violation("P4 frames", input_time, f"{name} shows {identity}, {permitted=}")

    def is_end_storable(self, stream, exit_time):
        """Whether the stream's relay could reach a leader with a store during the publisher's wait."""
        outages = self.history.list_leaderless_intervals() + [
            (fault["time"], fault["end_time"] + RESUMPTION_SECONDS)
            for fault, _ in list_stream_partitions(self.history, stream)]
        return not has_overlap(outages, stream.end_time, exit_time) or any(
            end - start > END_STORAGE_SECONDS
            for start, end in list_gaps(outages, stream.end_time, exit_time))

    def is_end_unknown(self, stream, subscriber_exit):
        """Whether the subscriber has failed because nobody knows the stream's frame count."""
        return False

    def is_end_unplaced(self, stream):
        """Whether it ended without both its relays and a controller. Its publisher must then fail."""
        losses = list_placement_losses(self.history, stream, list_assignment_outages(self.history))
        return has_overlap(losses, stream.end_time, stream.end_time)

    def check_frame_count(self, stream):
        self.counts[f"streams with {stream.disruption}" if stream.disruption else "admitted streams"] += 1
        self.counts["streams on shared connections"] += stream.admission.get("is_shared", False)
        is_cut_short = stream.disruption == "kill_publisher" or stream.has_wrong_subscription
        for client, event in stream.exits.items():
            if is_expected_exit(stream.disruption, client, event) or (
                    client == "subscriber" and self.is_end_unknown(stream, event)):
                is_cut_short = True
            elif "has not stored the end" in event["log"] and not self.is_end_storable(stream, event["time"]):
                self.counts["ends that an outage kept from being confirmed"] += 1
            elif client == "publisher" and "has ended" in event["log"] and self.is_end_unplaced(stream):
                self.counts["ends whose last frames no relay received"] += 1
            elif event["code"] != 0:
                self.report_violation("P2 order", event["time"], f"{client} of stream {stream.index} exited "
                                      f"with {event['code']}: {event['log']!r}")
        input_count, output_count = len(stream.input_times), len(stream.outputs)
        # The last outputs may follow the exit event, so the count is final only in a complete record.
        is_count_final = self.history.events["end"] and not is_cut_short
        if output_count > input_count or (output_count < input_count and is_count_final):
            self.report_violation("P2 order", stream.request_time,
                                  f"stream {stream.index} has {input_count=} and {output_count=}")

    def check_delay(self):
        """Only the documented limits exempt a fault of relays, controllers or the store."""
        intervals = self.history.list_fault_intervals("worker", MIN_EXEMPT_FAULTY_WORKER_COUNT)
        intervals = intervals + self.history.list_shortage_intervals() + self.stalls
        frames = exclude_intervals(self.frames, intervals)
        self.counts["P2 frames later than 1 s"] = sum(frame.delay > 1 for frame in frames)
        if frames := exclude_placement_losses(self.history, frames):
            delay = get_p99_delay(frames)
            self.counts.update({"P2 frames": len(frames), "P2 p99 delay in ms": round(delay * 1000, 1)})
            if self.is_p99_delay_exceeded(frames):
                self.report_violation("P2 delay", frames[-1].time, f"p99 delay is {delay * 1000:.1f} ms")

    def check_registry(self):
        """A creator has one writer, so no write conflicts and every read returns the preceding write."""
        for creator, writes in self.history.writes.items():
            version = 0
            for write in (write for write in writes if "status" in write):
                self.counts["P4 writes"] += 1
                if write["status"] != 200 or int(write["body"]["version"]) <= version:
                    self.report_violation("P4 registry", write["time"], f"after version {version}: {write}")
                version = int(write["body"].get("version", version))
        for read in self.history.events["read"]:
            self.counts["P4 final reads" if read["is_final"] else "P4 reads"] += 1
            writes = self.history.writes[read["creator"]]
            expected = (404, "0", b"")
            if count := bisect.bisect(writes, read["time"], key=lambda write: write["end_time"]):
                write = writes[count - 1]
                version = write["body"].get("version")
                expected = ((404, version, b"") if write["is_deletion"] else
                            (200, version, create_reference_face(read["creator"], write["index"])))
            actual = (read["status"], read["body"].get("version"),
                      base64.b64decode(read["body"].get("reference_base64", "")))
            if actual != expected:
                self.report_violation("P4 registry", read["time"],
                                      f"read of creator {read['creator']} is {actual}, expected {expected}")

    def check_admitted_load(self):
        """Capacity is from the workers' settings and the fault log, not from the controllers."""
        history = self.history
        self.counts["P5 refusals for capacity"] = sum(
            "NO_CAPACITY" in stream.admission["log"]
            for stream in history.streams.values() if stream.admission)
        capacity_losses = override_checks.list_capacity_losses(history)
        capacities = {time: history.pool.get_capacity(history.list_nodes("worker", time, time))
                      for time in {entry.start_time for entry in history.memberships}}
        for stream in history.admitted_streams:
            time = stream.admission["time"]
            detected_time = stream.request_time - quarantine_checks.DETECTION_SECONDS
            workers = history.list_nodes("worker", detected_time, time).difference(
                *(nodes for start_time, end_time, nodes in capacity_losses
                  if start_time < detected_time and time < end_time))
            # The product cannot tell a removed worker from a failed one.
            peak_capacity = max(capacity for start_time, capacity in capacities.items() if start_time < time)
            limit = history.admission_utilization * min(
                peak_capacity, history.pool.get_capacity(workers) / (1 - SPARE_WORKER_FRACTION))
            load = DECLARED_FRAME_RATE * sum(other.admission["time"] <= time < other.end_time
                                             for other in history.admitted_streams)
            if load > limit:
                self.report_violation("P5 load", time, f"stream {stream.index} raised the load to {load} "
                                      f"frames/s, above {limit:.0f} with {len(workers)} healthy workers")

    def get_max_count(self, ratio, frame_count):
        """The number of black or late frames that `ratio` allows."""
        return ratio * frame_count

    def is_p99_delay_exceeded(self, frames):
        late_count = sum(frame.delay >= MAX_P99_DELAY_SECONDS for frame in frames)
        return late_count > self.get_max_count(0.01, len(frames))

    def check_black_ratio(self, check, frames):
        black_times = [frame.time for frame in frames
                       if frame.is_black and not has_overlap(self.stalls, frame.time, frame.time)]
        self.counts.update({f"{check}: frames": len(frames), f"{check}: black frames": len(black_times)})
        if len(black_times) > self.get_max_count(MAX_UNAFFECTED_BLACK_RATIO, len(frames)):
            seconds = Counter(int(time - self.history.start_time) for time in black_times).most_common(10)
            self.report_violation(check, black_times[0], f"{len(black_times)} of {len(frames)} frames are "
                                  f"black; (second, count): {seconds}")

    def check_unaffected_frames(self):
        """Surges, misbehaving clients, one faulty worker and faults of the control plane cost no frames."""
        history = self.history
        frames = exclude_intervals(exclude_relay_faults(history, self.unforced_frames),
                                   history.list_outage_intervals("worker"))
        self.check_black_ratio("tolerated faults", frames)
        self.check_black_ratio("controller outage", [
            frame for interval in history.list_outage_intervals("controller")
            for frame in select_interval(frames, *interval)])
        for role, check in TOLERATED_FAULT_CHECKS.items():
            self.check_black_ratio(check, [
                frame for fault in history.faults[role]
                for frame in select_interval(frames, fault["time"], fault["end_time"] + 2)])
        frames = [frame for frame in frames if not frame.stream.is_surge and
                  any(surge["time"] < frame.time < surge["end_time"] for surge in history.surges)]
        self.check_black_ratio("P5 existing streams", frames)
        frames = exclude_intervals(frames, self.stalls)
        if self.is_p99_delay_exceeded(frames):
            self.report_violation("P5 existing streams", frames[0].time,
                                  f"p99 delay is {get_p99_delay(frames):.3f} s")

    def check_processes(self):
        history = self.history
        for event in history.events["error"]:
            self.report_violation("liveness", event["time"], event["traceback"])
        for event in history.events["drain"]:
            if event["code"] != 0:
                self.report_violation("drain", event["time"], f"{event['node']} exited with {event['code']}")
        for fault in itertools.chain(*history.faults.values()):
            if fault["exited_nodes"]:
                self.report_violation("liveness", fault["time"], f"{fault['exited_nodes']} exited by itself")

    def check_liveness(self):
        history = self.history
        for end in history.events["end"]:
            for path in end["files_with_faces"]:
                self.report_violation("files", end["time"], f"{path} contains a face")
            time = history.events["faults_finished"][0]["time"] + RECOVERY_SECONDS
            frames = [frame for frame in self.frames if frame.time > time]
            live_streams = {frame.stream.index for frame in frames if not frame.is_black}
            read_creators = {read["creator"] for read in history.events["read"] if read["is_final"]}
            conditions = {
                f"exited nodes: {end['exited_nodes']}": not end["exited_nodes"],
                "a stream is entirely black": all(frame.stream.index in live_streams for frame in frames),
                "no new stream was admitted": (any(frame.stream.creator == PROBE_CREATOR for frame in frames)
                                               or admission_checks.is_probe_refused_by_live_load(history)),
                "no write was acknowledged": any(write["time"] > time and write.get("status") == 200
                                                 for writes in history.writes.values() for write in writes),
                "a creator has no final read": all(creator in read_creators
                                                   for creator, writes in history.writes.items() if writes)}
            for message in (message for message, is_met in conditions.items() if not is_met):
                self.report_violation("liveness", time, f"after the faults ended: {message}")


def run_command_line(checker_class):
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--allow-stalls", dest="allows_stalls", action="store_true",
                        help="apply no limit on time or black frames during the host's recorded stalls")
    options = parser.parse_args()
    checker = checker_class(read_events(options.record), options.allows_stalls)
    fault_counts = Counter(f"{role} {fault['fault']}" for role, faults in checker.history.faults.items()
                           for fault in faults)
    print(json.dumps({"is_complete": bool(checker.history.events["end"]), "counts": checker.counts,
                      "faults": dict(sorted(fault_counts.items()))}, indent=1))
    for check, messages in checker.violations.items():
        print(f"{check}: {len(messages)} violations", *(text[:1000] for text in messages[:20]), sep="\n  ")
    sys.exit(1 if checker.violations else 0)


if __name__ == "__main__":
    run_command_line(Checker)
