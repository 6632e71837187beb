"""With `strangers`, a drain of the relay discards the held covers, and a face that they were hiding becomes
visible.

The stranger's face is intact in every eighth frame. In between its rows are shuffled, so the detector misses
it and only the cover that is kept for 10 frames hides it. Each relay is drained in turn, as in a rolling
restart. The script fails if the face is visible within 7 frames of a verified frame that covered it.
--control drains no relay.
"""

import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL
from harness.held_covers import count_frames_without_held_cover
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=30, core_count=4, min_core_count=4)]


def drain_relays():
    for name in [] if IS_CONTROL else ["relay-0", "relay-1"] * 2:
        time.sleep(1.7)
        run_program(BINARY, "admin", "drain-relay", name)
        time.sleep(1)
        run_program(BINARY, "admin", "drain-relay", name, "--undo")


def check_held_covers():
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    return count_frames_without_held_cover(frame_rate=7, duration_seconds=16, apply_trigger=drain_relays) > 0


if __name__ == "__main__":
    run_main(check_held_covers)
