"""Checks how long writes wait. docs/design/leases.md states the faults during which they must."""
import itertools
import math

from cut_links import CONTROLLERS
from history import IDENTITY_LOSING_FAULTS, RESUMPTION_SECONDS, STATE_LOSING_FAULTS, SUDDEN_FAULTS
from intervals import (has_overlap, intersect_intervals, list_gaps, list_overlaps, merge_intervals,
                       sum_durations, widen_intervals)
from record_format import LEASE_SECONDS, MAX_GROUP_LEASE_SECONDS

# One lease, up to 0.8 s for a fence, and the client's retries.
MAX_WRITE_SECONDS = LEASE_SECONDS + 2
# A controller selects the lease group from the relays that have answered within this time.
GROUP_SELECTION_SECONDS = 3


def list_relay_silences(history, controller):
    """Return (relay, start_time, end_time, return_time) for each period in which `controller` lacks a relay.

    A relay without its identity never returns. One that drains leaves its groups if it reaches `controller`.
    """
    silences = [(relay, fault["time"], fault["end_time"], fault["end_time"])
                for fault in history.faults["network"]
                for relay in fault["cut_links"].list_cut_peers(controller, "relay")]
    outages = history.list_control_plane_outages()
    for fault in history.faults["relay"]:
        interval = (fault["time"], fault["end_time"])
        for relay in fault["nodes"]:
            cuts = [(start_time, end_time) for node, start_time, end_time, _ in silences if node == relay]
            if fault["fault"] in SUDDEN_FAULTS or (fault["fault"] in STATE_LOSING_FAULTS and
                                                   has_overlap(outages + cuts, *interval)):
                is_permanent = fault["fault"] in IDENTITY_LOSING_FAULTS
                silences.append((relay, interval[0], interval[1] + LEASE_SECONDS * is_permanent,
                                 math.inf if is_permanent else interval[1]))
    return silences


def list_fence_waits(history, controller):
    """The periods in which too many members of a lease group are silent for `controller` to fence it."""
    silences = list_relay_silences(history, controller)
    waits = []
    for _, time, _, _ in silences:
        return_times = {}
        for relay, start_time, end_time, return_time in silences:
            if start_time <= time < end_time + GROUP_SELECTION_SECONDS:
                return_times[relay] = max(return_time, return_times.get(relay, 0))
        relay_count = len(history.list_ready_nodes("relay", time - GROUP_SELECTION_SECONDS, time))
        # The group may have shrunk to three before the last failure, so all but one relay must return.
        if len(return_times) > (1 if relay_count <= 3 else 2):
            waits.append((time, min(sorted(return_times.values())[-2], time + MAX_GROUP_LEASE_SECONDS)))
    return [(start, end) for start, end in waits if start < end]


def list_elections(history):
    """The fault of one controller or store member, and its return, can each cause an election."""
    return [(time, time + RESUMPTION_SECONDS) for role in ("controller", "store")
            for fault in history.list_node_faults(role) for time in (fault["time"], fault["end_time"])]


def list_write_outages(history):
    """Return, by controller, the periods in which it may acknowledge no write, with the time to resume.

    It needs the store, a fence, and another controller that has both.
    """
    def list_partitions(is_selected):
        return [(fault["time"], fault["end_time"]) for fault in history.faults["network"]
                if is_selected(fault["cut_links"])]

    own_outages = {
        node: [(fault["time"], fault["end_time"]) for fault in history.faults["controller"]
               if node in fault["nodes"]]
        + list_partitions(lambda cut_links: cut_links.list_cut_peers(node, "store"))
        + list_fence_waits(history, node) for node in CONTROLLERS}
    store_outages = history.list_fault_intervals("store", 2)
    return {node: merge_intervals(widen_intervals(
        store_outages + own_outages[node] + intersect_intervals(*(
            own_outages[peer] + list_partitions(lambda cut_links: cut_links.is_cut(node, peer))
            for peer in CONTROLLERS - {node})), 0, RESUMPTION_SECONDS)) for node in CONTROLLERS}


def get_longest_wait(write, outages, cluster_outages, elections):
    """Neither an election counts, nor an attempt on a controller that cannot serve."""
    futile_attempts = [interval for node, start_time, end_time in write.get("attempts", ())
                       for interval in intersect_intervals([(start_time, end_time)], outages[node])]
    return max((sum_durations(list_gaps(futile_attempts + elections, *period))
                for period in list_gaps(cluster_outages, write["time"], write["end_time"])), default=0)


def check_write_times(checker, writes, outages):
    cluster_outages = list_overlaps(outages.values(), len(outages))
    elections = list_elections(checker.history)
    partitions = [(fault["time"], fault["end_time"]) for fault in checker.history.faults["network"]]
    for write in writes:
        if list_gaps(cluster_outages, write["time"], write["end_time"]):
            checker.counts["write delay: writes"] += 1
            is_in_partition = has_overlap(partitions, write["time"], write["time"])
            checker.counts["write delay: writes in partitions"] += is_in_partition
        if write["end_time"] - write["time"] <= MAX_WRITE_SECONDS:
            continue
        if (duration := get_longest_wait(write, outages, cluster_outages, elections)) > MAX_WRITE_SECONDS:
            checker.report_timing_violation(
                "write delay", write["time"], f"a write of creator {write['creator']} waited {duration:.3f} "
                "s while writes were possible", write["end_time"] - write["time"])


def check_write_resumption(checker, writes, outages):
    """A write that waited for an outage completes soon after it. A faulty relay adds one lease."""
    intervals = [*itertools.chain(*outages.values()), *list_elections(checker.history),
                 *checker.history.list_fault_intervals("relay", 1, 0, MAX_WRITE_SECONDS)]
    for write in writes:
        if write["end_time"] - write["time"] > MAX_WRITE_SECONDS:
            checker.counts["write resumption: writes"] += 1
            if not has_overlap(intervals, write["end_time"], write["end_time"]):
                checker.report_timing_violation("write resumption", write["end_time"], "a write of creator "
                                                f"{write['creator']} ended over {RESUMPTION_SECONDS} s after "
                                                "the last outage")


def check_store_quorum(checker, writes):
    for fault in checker.history.list_majority_losses("store"):
        for write in writes:
            if (write["status"] == 200 and fault["applied_time"] < write["time"] and
                    write["end_time"] < fault["undo_time"]):
                checker.report_violation("store quorum", write["time"],
                                         f"acknowledged without a quorum: {write}")


def run_checks(checker):
    history = checker.history
    writes, outages = history.list_answered_writes(), list_write_outages(history)
    check_store_quorum(checker, writes)
    check_write_times(checker, writes, outages)
    check_write_resumption(checker, writes, outages)
