"""Groups the events of a record by stream, creator and fault."""
import bisect
import math
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

from record_format import (BASE_DIMENSIONS, MIXED_DIMENSIONS, PROBE_CREATOR, WORKER_SLOT_COUNT,
                           create_black_frame, get_service_ms, hash_frame)

# A black frame of unknown dimensions has one tile.
BLACK_HASHES = {hash_frame(create_black_frame(*dimensions[::step]))
                for dimensions in (*MIXED_DIMENSIONS, BASE_DIMENSIONS, (1, 1)) for step in (1, -1)}
# For each role, the number of faulty nodes that is an outage, and the seconds that recovery may take.
# A worker returns 1.2 s and three canaries after its last wrong one, and shed streams follow within 5 s.
OUTAGES = {"relay": (1, 2), "controller": (2, 5), "worker": (2, 8)}
# Admission and writes resume within this time once the controllers and the store serve again.
RESUMPTION_SECONDS = 5
SHORTAGE_FAULTS = ("starve", "throttle")

# `reason` is None for a verified frame. `worker`, `face_version` and `hash` are None for a black one.
AuditRecord = namedtuple("AuditRecord",
                         "sequence time relay reason worker face_version hash delay input_hash")
# `hash` and `visible` describe the frame after any opaque encoding is undone, and `emitted_hash` before.
Output = namedtuple("Output", "time hash visible emitted_hash")


@dataclass
class Stream:
    index: int
    creator: int
    is_surge: bool
    request_time: float
    disruption: str | None  # A fault of one of the stream's own clients.
    admission: dict | None = None
    end_time: float = math.inf
    input_times: list = field(default_factory=list)
    outputs: list = field(default_factory=list)  # Of Output.
    exits: dict = field(default_factory=dict)
    audit_records: dict = field(default_factory=dict)  # From a sequence number to a list of AuditRecord.

    @property
    def is_admitted(self):
        return bool(self.admission and self.admission["is_admitted"])

    @property
    def stream_id(self):
        return int(self.admission["log"].split()[-1])

    def list_audit_records(self, start_time, end_time):
        """Those of the frames whose input is in the interval."""
        first, last = (bisect.bisect(self.input_times, time) for time in (start_time, end_time))
        return [record for sequence in range(first, last) for record in self.audit_records.get(sequence, ())]


def has_overlap(intervals, start_time, end_time):
    return any(start < end_time and start_time < end for start, end in intervals)


def find_index_range(frames, interval):
    """`frames` is sorted by time."""
    return [bisect.bisect(frames, time, key=lambda frame: frame.time) for time in interval]


def exclude_intervals(frames, intervals):
    is_included = bytearray([1]) * len(frames)
    for interval in intervals:
        first, last = find_index_range(frames, interval)
        is_included[first:last] = bytes(last - first)
    return [frame for frame, flag in zip(frames, is_included) if flag]


def select_interval(frames, start_time, end_time):
    first, last = find_index_range(frames, (start_time, end_time))
    return frames[first:last]


class History:
    """Writes, faults and surges are their start events plus `end_time`, which is infinite while pending.

    A fault is certainly in force from its `applied_time` until its `undo_time`.
    """

    def __init__(self, events):
        self.streams = {}
        self.writes = defaultdict(list)
        self.shared_writes = defaultdict(dict)  # By creator and write index, in the order of their start.
        self.faults = defaultdict(list)
        self.surges = []
        self.events = defaultdict(list)
        for event in events:
            self.add_event(event)
        self.start_time = self.events["start"][0]["time"]
        self.worker_count = self.events["start"][0]["worker_count"]
        self.admitted_streams = [stream for stream in self.streams.values() if stream.is_admitted]
        self.is_extended = self.events["start"][0]["is_extended"]
        creators = {stream.creator for stream in self.streams.values() if not stream.is_surge}
        # Frames per second of one worker, from its settings.
        self.worker_capacity = WORKER_SLOT_COUNT * 1000 / get_service_ms(len(creators - {PROBE_CREATOR}) or 1)
        self.attach_audit_records()

    def attach_audit_records(self):
        streams = {stream.stream_id: stream for stream in self.admitted_streams}
        for event in self.events.pop("audit", ()):
            if stream := streams.get(event["stream_id"]):
                for record in map(AuditRecord._make, event["records"]):
                    stream.audit_records.setdefault(record.sequence, []).append(record)

    def add_event(self, event):
        time = event["time"]
        stream = self.streams.get(event.get("stream"))
        match event["kind"]:
            case "input":
                stream.input_times.append(time)
            case "output":
                stream.outputs.append(Output(time, event["hash"], event["visible"],
                                             event.get("emitted_hash", event["hash"])))
            case "request":
                stream = Stream(event["stream"], event["creator"], event["is_surge"], time,
                                event.get("disruption"))
                self.streams[stream.index] = stream
            case "admission":
                stream.admission = event
            case "input_end":
                stream.end_time = time
            case "exit":
                stream.exits[event["client"]] = event
            case "write_start":
                self.writes[event["creator"]].append({**event, "end_time": math.inf})
            case "write_end":
                write = self.writes[event["creator"]][-1]
                write.update(end_time=time, status=event["status"], body=event["body"])
            case "shared_write_start":
                self.shared_writes[event["creator"]][event["index"]] = {**event, "end_time": math.inf}
            case "shared_write_end":
                write = self.shared_writes[event["creator"]][event["index"]]
                write.update({**event, "time": write["time"], "end_time": time})
            case "fault_start":
                pending_times = dict.fromkeys(("applied_time", "undo_time", "end_time"), math.inf)
                self.faults[event["role"]].append({**event, **pending_times, "samples": defaultdict(list)})
            case "fault_applied" | "fault_undo" | "fault_end":
                self.faults[event["role"]][-1][event["kind"].removeprefix("fault_") + "_time"] = time
            case "worker_statistics":
                self.faults["worker"][-1]["samples"][event["node"]].append(event)
            case "surge_start":
                self.surges.append({**event, "end_time": math.inf})
            case "surge_end":
                self.surges[-1]["end_time"] = time
            case kind:
                self.events[kind].append(event)

    def format_time(self, time):
        return f"{time - self.start_time:.3f} s"

    def list_partition_intervals(self, role, margin_before=0, margin_after=0):
        return [(fault["time"] - margin_before, fault["end_time"] + margin_after)
                for fault in self.faults["network"] if role in fault["affected_roles"]]

    def list_fault_intervals(self, role, min_node_count, margin_before=0, margin_after=0):
        """A partition that can disable nodes of `role` counts as a fault of all of them."""
        return self.list_partition_intervals(role, margin_before, margin_after) + [
            (fault["time"] - margin_before, fault["end_time"] + margin_after)
            for fault in self.faults[role] if len(fault["nodes"]) >= min_node_count]

    def list_outage_intervals(self, *roles):
        """The periods in which `roles` may not serve. Those of relays and workers may cost frames."""
        return [interval for role in roles
                for interval in self.list_fault_intervals(role, OUTAGES[role][0], 0.5, OUTAGES[role][1])]

    def list_control_plane_outages(self):
        """The periods in which nothing may be admitted or stored."""
        return (self.list_fault_intervals("controller", 1, 0, RESUMPTION_SECONDS) +
                self.list_fault_intervals("store", 2, 0, RESUMPTION_SECONDS))

    def list_placement_losses(self):
        """docs/guarantees.md: a stream that loses both its relays has no output until a controller serves."""
        outages = self.list_fault_intervals("controller", 2)
        return [(fault["time"] - 0.5, fault["end_time"] + RESUMPTION_SECONDS)
                for fault in self.faults["relay"]
                if len(fault["nodes"]) > 1 and has_overlap(outages, fault["time"], fault["end_time"])]

    def list_shortage_intervals(self):
        return [(fault["time"] - 0.5, fault["end_time"] + OUTAGES["relay"][1])
                for fault in self.faults["relay"] if fault["fault"] in SHORTAGE_FAULTS]

    def list_recovering_workers(self, start_time, end_time, recovery_seconds=OUTAGES["worker"][1]):
        """Those with a fault in the interval, or up to `recovery_seconds` before it."""
        if has_overlap(self.list_partition_intervals("worker", 0, recovery_seconds), start_time, end_time):
            return {f"worker-{index}" for index in range(self.worker_count)}
        return {node for fault in self.faults["worker"] for node in fault["nodes"]
                if fault["time"] < end_time and start_time < fault["end_time"] + recovery_seconds}

    def list_writes(self, creator):
        return self.writes.get(creator) or list(self.shared_writes.get(creator, {}).values())
