"""Groups the events of a record by stream, creator and fault."""
import bisect
import functools
import math
import re
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

from cut_links import CutLinks, get_role
from intervals import has_overlap, list_overlaps, merge_intervals, widen_intervals
from pool_capacity import PoolCapacity
from record_format import (BASE_DIMENSIONS, DECLARED_FRAME_RATE, MIXED_DIMENSIONS, PROBE_CREATOR,
                           create_black_frame, hash_frame)

# A black frame of unknown dimensions has one tile.
BLACK_HASHES = {hash_frame(create_black_frame(*dimensions[::step]))
                for dimensions in (*MIXED_DIMENSIONS, BASE_DIMENSIONS, (1, 1)) for step in (1, -1)}
# For each role, the number of faulty nodes that is an outage, and the seconds that recovery may take.
# A worker returns 1.2 s and three canaries after its last wrong one, and shed streams follow within 5 s.
OUTAGES = {"relay": (1, 2), "controller": (2, 5), "worker": (2, 8)}
# Admission and writes resume within this time once the controllers and the store serve again.
RESUMPTION_SECONDS = 5
SHORTAGE_FAULTS = ("starve", "throttle")
KILL_FAULTS = ("kill", "kill_remove", "kill_replace", "kill_predecessor")
SUDDEN_FAULTS = (*KILL_FAULTS, "pause", "partition")
# After these a relay has none of its streams.
STATE_LOSING_FAULTS = (*KILL_FAULTS, "drain", "drain_remove", "drain_replace")
IDENTITY_LOSING_FAULTS = tuple(fault for fault in STATE_LOSING_FAULTS if fault not in ("kill", "drain"))
# The recorder lists the placements every 0.5 s, and a request can take 1 s.
PLACEMENT_LAG_SECONDS = 1.5
# The capacity of a publisher that has disappeared is free after this time.
ABANDONED_STREAM_SECONDS = 10
# docs/design/admission.md: shedding keeps more than this utilization, so a lower load must stay intact.
SHED_TARGET_UTILIZATION = 0.84

# `reason` is None for a verified frame. `worker`, `face_version` and `hash` are None for a black one.
AuditRecord = namedtuple("AuditRecord",
                         "sequence time relay reason worker face_version hash delay input_hash is_hedged",
                         defaults=[False])
# `hash` and `visible` describe the frame after any opaque encoding is undone, and `emitted_hash` before.
Output = namedtuple("Output", "time hash visible emitted_hash")


@dataclass
class Membership:
    node: str
    start_time: float
    ready_time: float = math.inf
    end_time: float = math.inf


@dataclass
class Stream:
    index: int
    creator: int
    is_surge: bool
    request_time: float
    disruption: str | None  # A fault of one of the stream's own clients.
    admission: dict | None = None
    subscription: dict | None = None
    end_time: float = math.inf
    input_times: list = field(default_factory=list)
    outputs: list = field(default_factory=list)  # Of Output.
    exits: dict = field(default_factory=dict)
    audit_records: dict = field(default_factory=dict)  # From a sequence number to a list of AuditRecord.
    placements: list = field(default_factory=list)  # The time of each change, and the set of relays.
    primaries: list = field(default_factory=list)  # The time of each placement, and its primary.

    @property
    def last_time(self):
        """Until then a client of the stream may be running."""
        return max(self.end_time, *(event["time"] for event in self.exits.values()), 0)

    @property
    def is_admitted(self):
        return bool(self.admission and self.admission["is_admitted"])

    @property
    def stream_id(self):
        return int(self.admission["log"].split()[-1])

    @property
    def has_wrong_subscription(self):
        match = self.subscription and re.match(r"receiving stream (\d+)", self.subscription["log"])
        return bool(match) and int(match[1]) != self.stream_id

    def list_audit_records(self, start_time, end_time):
        """Those of the frames whose input is in the interval."""
        first, last = (bisect.bisect(self.input_times, time) for time in (start_time, end_time))
        return [record for sequence in range(first, last) for record in self.audit_records.get(sequence, ())]

    def list_placements(self, start_time, end_time):
        """The sets of primary and standby that the leader listed during the interval, or last before it."""
        first, last = (bisect.bisect(self.placements, time, key=lambda placement: placement[0])
                       for time in (start_time, end_time + PLACEMENT_LAG_SECONDS))
        return [relays for _, relays in self.placements[max(first - 1, 0):last]]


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
        self.verified_periods = defaultdict(dict)  # From the audit log, by creator and stream ID.
        self.events = defaultdict(list)
        self.pending_faults = {}  # By role and schedule.
        self.memberships = []  # One for each relay or worker, and a new one if its name is reused.
        self.list_fault_intervals = functools.cache(self.list_fault_intervals)
        self.list_domain_shortages = functools.cache(self.list_domain_shortages)
        self.last_time = 0
        for event in events:
            self.add_event(event)
        self.start_time = self.events["start"][0]["time"]
        self.admission_utilization = self.events["start"][0]["admission_utilization"]
        self.usable_fraction = self.events["start"][0].get("usable_fraction", 1)
        self.admitted_streams = [stream for stream in self.streams.values() if stream.is_admitted]
        self.is_extended = self.events["start"][0]["is_extended"]
        creators = {stream.creator for stream in self.streams.values() if not stream.is_surge}
        self.has_pictures = self.events["start"][0].get("verifier") == "regions"
        self.pool = PoolCapacity(self.events["start"][0], self.events["worker_settings"],
                                 len(creators - {PROBE_CREATOR}) or 1)
        self.attach_stream_events()
        for fault in self.faults["network"]:
            fault["cut_links"] = CutLinks(fault["links"],
                                          self.list_nodes("relay", fault["time"], fault["time"]))

    def attach_stream_events(self):
        streams = {stream.stream_id: stream for stream in self.admitted_streams}
        for event in sorted(self.events.pop("placement", ()), key=lambda event: event["time"]):
            if stream := streams.get(event["stream_id"]):
                stream.placements.append((event["time"], set(event["relays"]) - {None}))
                stream.primaries.append((event["time"], event["relays"][0]))
        for event in self.events.pop("audit", ()):
            records = [AuditRecord(*fields) for fields in event["records"]]
            if "creator" in event and (times := [record.time for record in records if not record.reason]):
                self.verified_periods[event["creator"]][event["stream_id"]] = (min(times), max(times))
            if stream := streams.get(event["stream_id"]):
                for record in records:
                    stream.audit_records.setdefault(record.sequence, []).append(record)

    def add_event(self, event):
        time = event["time"]
        self.last_time = max(self.last_time, time)
        stream = self.streams.get(event.get("stream"))
        match event["kind"]:
            case "start":
                self.events["start"].append(event)
                self.memberships += [Membership(f"{role}-{index}", -math.inf, -math.inf)
                                     for role in ("relay", "worker")
                                     for index in range(event[f"{role}_count"])]
            case "node_added":
                self.end_membership(event["node"], time)
                self.memberships.append(Membership(event["node"], time))
            case "node_ready":
                entries = [entry for entry in self.memberships if entry.node == event["node"]]
                entries[-1].ready_time = time
            case "node_removed":
                self.end_membership(event["node"], time)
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
            case "subscription":
                stream.subscription = event
            case "input_end":
                stream.end_time = time
            case "exit":
                stream.exits[event["client"]] = event
            case "write_start":
                self.writes[event["creator"]].append({**event, "end_time": math.inf})
            case "write_end":
                write = self.writes[event["creator"]][-1]
                write.update(end_time=time, status=event["status"], body=event["body"],
                             attempts=event.get("attempts", ()), last_attempt=event.get("last_attempt"))
            case "shared_write_start":
                self.shared_writes[event["creator"]][event["index"]] = {**event, "end_time": math.inf}
            case "shared_write_end":
                write = self.shared_writes[event["creator"]][event["index"]]
                write.update({**event, "time": write["time"], "end_time": time})
            case "fault_start":
                pending_times = dict.fromkeys(("applied_time", "undo_time", "end_time"), math.inf)
                fault = {**event, **pending_times, "samples": defaultdict(list)}
                self.faults[event["role"]].append(fault)
                self.pending_faults[event["role"], event.get("schedule")] = fault
            case "fault_applied" | "fault_undo" | "fault_end":
                fault = self.pending_faults[event["role"], event.get("schedule")]
                fault[event["kind"].removeprefix("fault_") + "_time"] = time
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

    def end_membership(self, node, time):
        for entry in self.memberships:
            if entry.node == node:
                entry.end_time = min(entry.end_time, time)

    def list_nodes(self, role, start_time, end_time):
        """The relays or workers that belong to the cluster at some time in the interval."""
        return {entry.node for entry in self.memberships if get_role(entry.node) == role
                and entry.start_time <= end_time and start_time < entry.end_time}

    def list_ready_nodes(self, role, start_time, end_time):
        """Those that had become ready before the interval, and were not removed before its end."""
        return {entry.node for entry in self.memberships if get_role(entry.node) == role
                and entry.ready_time < start_time and end_time < entry.end_time}

    def list_impairing_partitions(self, role):
        """The `nodes` of each are those of `role` that it impairs."""
        return [{**fault, "nodes": nodes} for fault in self.faults["network"]
                if (nodes := fault["cut_links"].impaired_nodes[role])]

    def list_node_faults(self, role):
        return self.faults[role] + self.list_impairing_partitions(role)

    def list_partition_intervals(self, role, margin_before=0, margin_after=0):
        return [(fault["time"] - margin_before, fault["end_time"] + margin_after)
                for fault in self.list_impairing_partitions(role)]

    def list_fault_intervals(self, role, min_node_count, margin_before=0, margin_after=0):
        """The periods in which at least `min_node_count` nodes are faulty, or impaired by a partition."""
        intervals = defaultdict(list)
        for fault in self.list_node_faults(role):
            for node in fault["nodes"]:
                intervals[node].append((fault["time"], fault["end_time"]))
        return widen_intervals(list_overlaps(intervals.values(), min_node_count), margin_before, margin_after)

    def list_majority_losses(self, role):
        return [fault for fault in self.faults[role]
                if len(fault["nodes"]) > 1 and fault["fault"] in (*SUDDEN_FAULTS, "outage")]

    def list_outage_intervals(self, *roles):
        """The periods in which `roles` may not serve. Those of relays and workers may cost frames."""
        return [interval for role in roles
                for interval in self.list_fault_intervals(role, OUTAGES[role][0], 0.5, OUTAGES[role][1]) +
                (self.list_domain_shortages() if role == "worker" else [])]

    def get_peak_load(self, start_time, end_time, max_stream_id=None):
        """The declared frames per second of the streams that hold capacity at one time in the interval."""
        periods = [(stream.request_time,
                    stream.last_time + ABANDONED_STREAM_SECONDS * bool(stream.disruption))
                   for stream in self.admitted_streams
                   if stream.request_time < end_time and stream.stream_id <= (max_stream_id or math.inf)]
        periods = [(max(start, start_time), end) for start, end in periods if start_time < end]
        return DECLARED_FRAME_RATE * max((sum(start <= time < end for start, end in periods)
                                          for time, _ in periods), default=0)

    def list_usable_workers(self, start_time, end_time):
        """Those without a fault in the interval. A worker that starts is used only once a controller runs."""
        outages = self.list_fault_intervals("controller", 2, 0, RESUMPTION_SECONDS)
        outage_time = min([start_time, *(start for start, end in outages if start_time < end)])
        workers = self.list_ready_nodes("worker", outage_time, end_time)
        for fault in self.faults["worker"]:
            if has_overlap([(fault["time"], fault["end_time"])],
                           outage_time if fault["fault"] in STATE_LOSING_FAULTS else start_time, end_time):
                workers -= set(fault["nodes"])
        for fault in self.faults["network"]:
            if has_overlap([(fault["time"], fault["end_time"])], start_time, end_time):
                workers = {worker for worker in workers
                           if not fault["cut_links"].peers[worker] & fault["cut_links"].candidates}
        return workers

    def get_admission_limit(self, workers, start_time, end_time):
        """That of docs/design/admission.md, in frames per second."""
        capacity = self.pool.get_capacity(workers, len(self.list_nodes("relay", start_time, end_time)))
        return self.admission_utilization * self.usable_fraction * capacity

    def get_shed_target(self, workers, start_time, end_time):
        """The load that shedding keeps, in frames per second."""
        capacity = self.pool.get_capacity(workers, len(self.list_nodes("relay", start_time, end_time)))
        return SHED_TARGET_UTILIZATION * math.sqrt(self.usable_fraction) * capacity

    def list_domain_shortages(self):
        """The periods in which the streams do not fit, because workers outside the largest domain are lost.

        With `witness`, each of those also makes as much of the largest domain unusable, so the admission
        limit's reserve does not cover even one.
        """
        shortages = []
        for fault in self.faults["worker"] if self.pool.settings else ():
            time = fault["time"]
            workers = self.list_nodes("worker", time, time)
            remaining_workers = workers - set(fault["nodes"])
            if self.pool.get_unusable_capacity(remaining_workers) <= self.pool.get_unusable_capacity(workers):
                continue
            # After a removal, the streams that were admitted before it must end first.
            end_times = [stream.last_time for stream in self.admitted_streams
                         if stream.request_time < time and fault["fault"].endswith("_remove")]
            end_time = min(max([fault["end_time"], *end_times]), self.last_time)
            shortages += [(second, second + 1) for second in range(int(time), math.ceil(end_time))
                          if self.get_peak_load(second, second + 1) >
                          self.get_shed_target(remaining_workers, second, second + 1)]
        return widen_intervals(merge_intervals(shortages), 0.5, OUTAGES["worker"][1])

    def list_control_plane_outages(self):
        """The periods in which nothing may be admitted or stored."""
        return (self.list_fault_intervals("controller", 1, 0, RESUMPTION_SECONDS) +
                self.list_fault_intervals("store", 2, 0, RESUMPTION_SECONDS))

    def list_leaderless_intervals(self):
        """The periods in which no leader may reach the store. One controller's fault costs only elections."""
        elections = [(time, time + RESUMPTION_SECONDS) for fault in self.list_node_faults("controller")
                     for time in (fault["time"], fault["end_time"])]
        return elections + [interval for role in ("controller", "store")
                            for interval in self.list_fault_intervals(role, 2, 0, RESUMPTION_SECONDS)]

    def list_leader_intervals(self, controller):
        """The periods in which `controller` may lead the highest term. Without a status, any may lead."""
        terms = []
        for event in sorted(self.events["status"], key=lambda event: event["time"]):
            if not terms or event["status"]["term"] > terms[-1]["status"]["term"]:
                terms.append(event)
        times = [-math.inf, *(event["time"] for event in terms[1:]), math.inf]
        return [(start_time - PLACEMENT_LAG_SECONDS, end_time)
                for node, start_time, end_time in zip([event["node"] for event in terms] or [controller],
                                                      times, times[1:]) if node == controller]

    def list_shortage_intervals(self):
        return [(fault["time"] - 0.5, fault["end_time"] + OUTAGES["relay"][1])
                for fault in self.faults["relay"] if fault["fault"] in SHORTAGE_FAULTS]

    def list_recovering_workers(self, start_time, end_time):
        """Those with a fault or a cut link in the interval, or within their recovery time before it."""
        return {node for fault in self.list_node_faults("worker") for node in fault["nodes"]
                if fault["time"] < end_time and start_time < fault["end_time"] + OUTAGES["worker"][1]}

    def list_answered_writes(self):
        """Those with a response, or whose client gave up after WRITE_TIMEOUT_SECONDS."""
        return [write for creator in {*self.writes, *self.shared_writes}
                for write in self.list_writes(creator) if "status" in write]

    def list_writes(self, creator):
        return self.writes.get(creator) or list(self.shared_writes.get(creator, {}).values())
