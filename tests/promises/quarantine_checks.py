"""Checks P3 from the workers' own counters, and that only faulty workers are quarantined."""
import itertools
import math

from history import has_overlap

MAX_QUARANTINE_SECONDS = 2
# A fault has one second to meet a canary, and then the time that P3 allows.
DETECTION_SECONDS = 1 + MAX_QUARANTINE_SECONDS
# The shortest quarantine is 1 s, and worker statistics are sampled about every 0.15 s.
MIN_QUARANTINE_GAP_SECONDS = 0.7


def check_constant_faults(checker):
    """With probability 1, every canary fails that arrives after the first sample.

    A worker that gets no canary has a deadline too, since a relay that never probed would otherwise pass.
    """
    for fault in checker.history.faults["worker"]:
        for node, samples in fault["samples"].items() if fault["probability"] == 1 else ():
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


def check_intermittent_faults(checker):
    """Such a worker can pass later canaries, so it must be without frames for one quarantine."""
    history = checker.history
    relay_intervals = history.list_fault_intervals("relay", 1, 0, 0.5)
    for fault in history.faults["worker"]:
        # Relays count wrong canaries of all workers, and a paused relay counts earlier ones late.
        if (fault["probability"] == 1 or len(fault["nodes"]) > 1 or
                has_overlap(relay_intervals, fault["time"], fault["time"])):
            continue
        samples = fault["samples"].get(fault["nodes"][0], ())
        canary_time = next((event["time"] for event in history.events["wrong_canary"]
                            if event["time"] > fault["time"]), math.inf)
        # docs/guarantees.md: a relay that is cut off from that relay and the controllers judges by itself.
        if has_overlap(history.list_partition_intervals("relay"), canary_time, canary_time + 1):
            continue
        deadline = canary_time + MAX_QUARANTINE_SECONDS
        gaps = [sample["time"] - sample["last_real_frame_ns"] / 1e9 for sample in samples
                if sample["time"] > canary_time and sample["last_real_frame_ns"] / 1e9 < deadline]
        if samples and samples[-1]["time"] > deadline + MIN_QUARANTINE_GAP_SECONDS:
            checker.counts["P3 intermittent faults"] += 1
            if max(gaps, default=0) < MIN_QUARANTINE_GAP_SECONDS:
                checker.report_violation("P3 intermittent", canary_time, f"{fault['nodes'][0]} with fault "
                                         f"{fault['fault']} kept receiving frames after a wrong canary")


def get_earliest_evidence_time(history, event):
    """docs/worker-health.md: a pause or partition delays verdicts, and TCP's backoff can double that."""
    delays = history.faults["network"] + [fault for role in ("relay", "controller")
                                          for fault in history.faults[role]
                                          if fault["fault"] in ("pause", "partition", "outage")]
    return min([event["start_time"]] + [
        fault["time"] for fault in delays
        if event["start_time"] < 2 * fault["end_time"] - fault["time"] + MAX_QUARANTINE_SECONDS])


def check_false_quarantines(checker):
    """No other node's fault, and no overload, may quarantine a worker."""
    history = checker.history
    for event in history.events["quarantine"]:
        checker.counts["false quarantine: quarantines examined"] += 1
        # The canaries of a partitioned relay do time out. No other relay may follow its verdict.
        if any(event["node"] in fault["nodes"] and fault["fault"] == "partition" and
               fault["time"] < event["time"] < fault["end_time"] + MAX_QUARANTINE_SECONDS
               for fault in history.faults["relay"]):
            continue
        if event["worker"] not in history.list_recovering_workers(get_earliest_evidence_time(history, event),
                                                                  event["time"], MAX_QUARANTINE_SECONDS):
            checker.report_violation("false quarantine", event["time"],
                                     f"{event['node']} quarantined {event['worker']}, but it had no fault")


def run_checks(checker):
    check_constant_faults(checker)
    check_intermittent_faults(checker)
    check_false_quarantines(checker)
