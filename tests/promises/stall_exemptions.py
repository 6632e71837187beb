"""The periods that the stalls of host_stalls.py affect. Only `--allow-stalls` exempts them."""
from history import OUTAGES
from intervals import merge_intervals

# A frame that was sent this long before a stall may still be in flight.
FRAME_SECONDS = 0.15
# The queues of a short stall clear within this time.
BACKLOG_SECONDS = 1
# With the service time and a queue, a stall of this length makes canaries time out.
MIN_LONG_STALL_SECONDS = 0.07


def list_stall_intervals(history):
    """Return the periods in which a frame can be black or late, and those in which a node can time out.

    No frame waits for a disk.
    """
    def list_intervals(events, recovery_seconds):
        return [(event["time"] - event["duration"] - FRAME_SECONDS, event["time"] + recovery_seconds)
                for event in events]

    long_stalls = list_intervals((event for event in history.events["stall"]
                                  if event["duration"] >= MIN_LONG_STALL_SECONDS), OUTAGES["worker"][1])
    stalls = list_intervals(history.events["stall"], BACKLOG_SECONDS)
    disk_stalls = list_intervals(history.events["disk_stall"], OUTAGES["controller"][1])
    return merge_intervals(stalls + long_stalls), merge_intervals(disk_stalls + long_stalls)
