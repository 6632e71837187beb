"""Checks P3 from the workers' own counters, and that only faulty workers are quarantined."""
import itertools
import math

from cut_links import CONTROLLERS
from history import SUDDEN_FAULTS
from intervals import has_overlap
from record_format import WRONG_ANSWER_MODES

MAX_QUARANTINE_SECONDS = 2
# A fault has one second to meet a canary, and then the time that P3 allows.
DETECTION_SECONDS = 1 + MAX_QUARANTINE_SECONDS
# The shortest quarantine is 1 s, and worker statistics are sampled about every 0.15 s.
MIN_QUARANTINE_GAP_SECONDS = 0.7


def is_fault_constant(history, fault):
    """Whether every answer is faulty. Most bits of a detector's answer change an embedding imperceptibly."""
    return fault["probability"] == 1 and not (history.has_pictures and fault["fault"] == "bit_flip")


def check_constant_faults(checker):
    """Every canary fails that arrives after the first sample.

    A worker that gets no canary has a deadline too, since a relay that never probed would otherwise pass.
    """
    for fault in checker.history.faults["worker"]:
        for node, samples in fault["samples"].items() if is_fault_constant(checker.history, fault) else ():
            canary_time = next((earlier["time"] for earlier, later in itertools.pairwise(samples)
                                if later["canary_count"] > earlier["canary_count"]), math.inf)
            deadline = min(canary_time + MAX_QUARANTINE_SECONDS, samples[0]["time"] + DETECTION_SECONDS)
            last_frame_time = samples[-1]["last_real_frame_ns"] / 1e9
            checker.counts["P3 faults"] += samples[-1]["time"] > deadline
            name = "P3 longest traffic after a fault in ms"
            checker.counts[name] = max(checker.counts[name], round((last_frame_time - fault["time"]) * 1000))
            if last_frame_time > deadline:
                checker.report_violation("P3", fault["time"], f"{node} with fault {fault['fault']} received "
                                         f"a frame {last_frame_time - deadline:.3f} s after its deadline")


def is_verdict_deliverable(history, event):
    """guarantees.md: no verdict reaches a relay that is cut off from its sender and the controllers."""
    interval = (event["start_time"], event["time"] + MAX_QUARANTINE_SECONDS)
    if has_overlap([(fault["time"], fault["end_time"] + 0.5) for fault in history.faults["relay"]
                    if event["node"] in fault["nodes"] and fault["fault"] in SUDDEN_FAULTS], *interval):
        return False  # That relay may count an earlier canary late, and may not send its verdict.
    controllers = CONTROLLERS.difference(*(fault["nodes"] for fault in history.faults["controller"]
                                           if has_overlap([interval], fault["time"], fault["end_time"])))
    return all(fault["cut_links"].has_verdict_path(event["node"], relay, controllers)
               for fault in history.faults["network"]
               if has_overlap([interval], fault["time"], fault["end_time"])
               for relay in history.list_nodes("relay", *interval))


def list_wrong_canary_suspects(event, fault):
    """Return sets of workers, each with at least one that answered a canary of `event` wrongly.

    Relays count wrong canaries of all workers together. With no more new quarantines than wrong canaries, the
    counter of quarantines names the workers.
    """
    workers = set(event["quarantined_workers"]) & set(fault["nodes"])
    is_attributable = len(event["quarantined_workers"]) <= event["count"]
    return [frozenset(fault["nodes"]), *(frozenset([worker]) for worker in workers if is_attributable)]


def has_traffic_gap(samples, canary_time):
    return any(sample["time"] - last_frame_time >= MIN_QUARANTINE_GAP_SECONDS for sample in samples
               if sample["time"] > canary_time and
               (last_frame_time := sample["last_real_frame_ns"] / 1e9) < canary_time + MAX_QUARANTINE_SECONDS)


def check_intermittent_faults(checker):
    """Such a worker can pass later canaries, so it must be without frames for one quarantine."""
    history = checker.history
    for fault in (fault for fault in history.faults["worker"]
                  if fault["samples"] and not is_fault_constant(history, fault)):
        end_time = (min(samples[-1]["time"] for samples in fault["samples"].values()) -
                    MAX_QUARANTINE_SECONDS - MIN_QUARANTINE_GAP_SECONDS)
        canary_times = {}
        for event in history.events["wrong_canary"]:
            if fault["time"] < event["time"] < end_time and is_verdict_deliverable(history, event):
                for workers in list_wrong_canary_suspects(event, fault):
                    canary_times.setdefault(workers, event["time"])
        for workers, canary_time in canary_times.items():
            checker.counts["P3 intermittent faults"] += 1
            if not any(has_traffic_gap(fault["samples"][worker], canary_time) for worker in workers):
                checker.report_timing_violation(
                    "P3 intermittent", canary_time, f"{sorted(workers)} with fault {fault['fault']} kept "
                    "receiving frames after a wrong canary",
                    MAX_QUARANTINE_SECONDS + MIN_QUARANTINE_GAP_SECONDS)


def list_evidence_delays(history, event):
    """Return the faults that can have held back evidence until the quarantine of `event`.

    They must have just ended. After a loss of packets, TCP's backoff can take as long again as the fault.
    """
    faults = [fault for role in ("relay", "controller") for fault in history.faults[role]
              if fault["fault"] in ("pause", "partition", "outage")]
    faults += [fault for fault in history.faults["network"]
               if fault["cut_links"].list_cut_peers(event["node"], "relay", "controller", "worker")
               or fault["cut_links"].impaired_nodes["relay"]]
    return [fault for fault in faults if fault["undo_time"] < event["time"] and
            event["start_time"] < fault["end_time"] + MAX_QUARANTINE_SECONDS +
            (fault["end_time"] - fault["time"]) * (fault["role"] == "network")]


def has_quarantine_evidence(history, event):
    """worker-health.md: only a wrong answer binds other relays. Timeouts count on their own relay."""
    relay, worker = event["node"], event["worker"]
    interval = (event["start_time"] - MAX_QUARANTINE_SECONDS, event["time"])
    faults = [fault for fault in history.faults["worker"] if worker in fault["nodes"]]
    path_faults = [fault for fault in history.faults["network"] if fault["cut_links"].is_cut(relay, worker)]
    path_faults += [fault for fault in history.faults["relay"]
                    if relay in fault["nodes"] and fault["fault"] == "partition"]
    if any(has_overlap([interval], fault["time"], fault["end_time"]) for fault in faults + path_faults):
        return True
    return any(has_overlap([(delay["time"] - MAX_QUARANTINE_SECONDS, delay["end_time"])], fault["time"],
                           fault["end_time"]) and
               (fault["fault"] in WRONG_ANSWER_MODES or
                (delay["role"] == "relay" and relay in delay["nodes"]))
               for delay in list_evidence_delays(history, event) for fault in faults)


def check_false_quarantines(checker):
    """No other node's fault, and no overload, may quarantine a worker."""
    for event in checker.history.events["quarantine"]:
        checker.counts["false quarantine: quarantines examined"] += 1
        if not has_quarantine_evidence(checker.history, event):
            checker.report_timing_violation("false quarantine", event["time"], f"{event['node']} quarantined "
                                            f"{event['worker']}, but it had no fault")


def run_checks(checker):
    check_constant_faults(checker)
    check_intermittent_faults(checker)
    check_false_quarantines(checker)
