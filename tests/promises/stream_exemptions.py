"""The periods in which the faults of one stream's own relays make a promise impossible for that stream."""
from cut_links import CONTROLLERS
from history import OUTAGES, RESUMPTION_SECONDS, STATE_LOSING_FAULTS
from intervals import (exclude_intervals, exclude_stream_intervals, has_overlap, intersect_intervals,
                       list_overlaps, merge_intervals, widen_intervals)

RELAY_RECOVERY_SECONDS = OUTAGES["relay"][1]


def list_stream_partitions(history, stream):
    """Return the partitions that impair a relay of `stream`, each with the stream's placements during it."""
    partitions = [(fault, stream.list_placements(fault["time"], fault["end_time"]))
                  for fault in history.faults["network"]
                  if fault["time"] < stream.last_time and stream.request_time < fault["end_time"]]
    return [(fault, placements) for fault, placements in partitions
            if (relays := fault["cut_links"].impaired_nodes["relay"]) and
            (not placements or any(relays & placement for placement in placements))]


def is_failover_needed(fault, placement):
    """A stream loses no frame if it can wait for a fence, and then move to a relay that is not impaired."""
    cut_links = fault["cut_links"]
    relays = placement & cut_links.impaired_nodes["relay"]
    return relays == placement or any(cut_links.list_cut_peers(relay, "relay", "worker", "client")
                                      for relay in relays)


def list_partition_exemptions(history, stream):
    """The periods in which partitions may cost frames of `stream`.

    Without controllers every lease depends on the lease group, so an impaired relay affects all streams.
    """
    intervals = [(fault["time"], fault["end_time"])
                 for fault, placements in list_stream_partitions(history, stream)
                 if not placements or any(is_failover_needed(fault, placement) for placement in placements)]
    intervals += intersect_intervals(history.list_partition_intervals("relay"),
                                     history.list_outage_intervals("controller"))
    return widen_intervals(intervals, 0.5, RELAY_RECOVERY_SECONDS)


def list_relay_absences(history, relay, outage):
    """The periods of `outage` in which `relay` cannot serve a stream that was placed on it before."""
    faults = [fault for fault in history.list_node_faults("relay") if relay in fault["nodes"] and
              has_overlap([outage], fault["time"], fault["end_time"] + RELAY_RECOVERY_SECONDS)]
    # end_time waits for /readyz, so it would exempt a resumed relay for as long as that relay has no lease.
    return [(fault["time"] - 0.5, outage[1] if fault["fault"] in STATE_LOSING_FAULTS else
             fault["undo_time" if "pause" in fault["fault"] else "end_time"] + RELAY_RECOVERY_SECONDS)
            for fault in faults]


def list_controller_absences(history, controller):
    """The periods in which `controller` has a fault, or is cut off from the store or all relays."""
    faults = [fault for fault in history.faults["controller"] if controller in fault["nodes"]]
    faults += [fault for fault in history.faults["network"]
               if controller not in fault["cut_links"].candidates or
               history.list_nodes("relay", fault["time"], fault["time"]) <=
               fault["cut_links"].list_cut_peers(controller, "relay")]
    return [(fault["time"], fault["end_time"]) for fault in faults]


def list_unassignable_intervals(history, relay, leader, partition):
    """The periods in which `relay` has a fault, or lacks `leader` or the leases of a majority.

    `partition` is a fault. A cut from workers, or from one follower, does not prevent an assignment.
    """
    interval = (partition["time"], partition["end_time"])
    cut_controllers = partition["cut_links"].list_cut_peers(relay, "controller")
    if leader in cut_controllers:
        return [interval]
    faults = [(fault["time"] - 0.5, interval[1] if fault["fault"].endswith("_remove") else
               fault["end_time"] + RELAY_RECOVERY_SECONDS) for fault in history.faults["relay"]
              if relay in fault["nodes"] and
              has_overlap([interval], fault["time"], fault["end_time"] + RELAY_RECOVERY_SECONDS)]
    return faults + list_overlaps(([interval] if node in cut_controllers else
                                   list_controller_absences(history, node) for node in CONTROLLERS), 2)


def list_assignment_outages(history):
    """The periods in which no stream can get a new relay: no majority serves, or no relay is assignable."""
    outages = widen_intervals(list_overlaps((list_controller_absences(history, node) for node in CONTROLLERS),
                                            2), 0.5, RESUMPTION_SECONDS)
    for fault in history.list_impairing_partitions("relay"):
        interval = (fault["time"], fault["end_time"])
        for leader in fault["cut_links"].candidates:
            outages += widen_intervals(intersect_intervals(
                [interval], history.list_leader_intervals(leader),
                *(list_unassignable_intervals(history, relay, leader, fault)
                  for relay in history.list_nodes("relay", *interval))), 0, RESUMPTION_SECONDS)
    return merge_intervals(outages)


def list_placement_losses(history, stream, assignment_outages):
    """guarantees.md: a stream that loses both its relays has no output until a controller assigns one.

    A stream without a recorded placement counts as placed on the relays that fail together.
    """
    losses = []
    for outage in assignment_outages:
        if not has_overlap([outage], stream.request_time, stream.last_time):
            continue
        placements = stream.list_placements(*outage) or [
            set(fault["nodes"]) for fault in history.faults["relay"] if len(fault["nodes"]) > 1]
        for placement in placements:
            absences = [list_relay_absences(history, relay, outage) for relay in placement]
            losses += intersect_intervals([outage], *absences)
    return losses


def exclude_placement_losses(history, frames):
    outages = list_assignment_outages(history)
    return exclude_stream_intervals(frames, lambda stream: list_placement_losses(history, stream, outages))


def list_subscription_waits(history, stream):
    """docs/design/guarantees.md: a new subscription waits while two controllers have failed."""
    if not stream.subscription:
        return []
    return [(stream.request_time, stream.subscription["time"])] * has_overlap(
        history.list_fault_intervals("controller", 2), stream.admission["time"], stream.subscription["time"])


def exclude_subscription_waits(history, frames):
    return exclude_stream_intervals(frames, lambda stream: list_subscription_waits(history, stream))


def exclude_relay_faults(history, frames):
    """Removes the frames that a relay's fault, or a partition of their own relays, may cost.

    It also removes those from before a subscription that had to wait for the controllers.
    """
    frames = exclude_subscription_waits(history, frames)
    frames = exclude_intervals(frames, [(fault["time"] - 0.5, fault["end_time"] + RELAY_RECOVERY_SECONDS)
                                        for fault in history.faults["relay"]])
    frames = exclude_stream_intervals(frames, lambda stream: list_partition_exemptions(history, stream))
    return exclude_placement_losses(history, frames)
