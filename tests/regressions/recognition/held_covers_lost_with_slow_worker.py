"""With `strangers`, a frame that is verified before its predecessor lacks that frame's held cover.

The stranger's face is intact in every eighth frame, each time at another position. In between its rows are
shuffled, so the detector misses it and only the cover that is kept for 10 frames hides it. One of five
workers is paused for 70 ms in every 230 ms. The script fails if the face is visible within 7 frames of a
verified frame that covered it. --control pauses no worker, and publishes at a rate at which frames cannot
overlap.
"""

import json
import os
import signal
import time

from harness.case import run_main
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.held_covers import count_frames_without_held_cover
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=35, core_count=6, min_core_count=6)]


def pause_worker():
    nodes = json.loads((WORK_DIRECTORY / "cluster/nodes.json").read_text())["nodes"]
    process_id = next(node["pid"] for node in nodes if node["name"] == "worker-0")
    for _ in range(0 if IS_CONTROL else 60):
        time.sleep(0.16)
        os.kill(process_id, signal.SIGSTOP)
        try:
            time.sleep(0.07)
        finally:
            os.kill(process_id, signal.SIGCONT)


def check_held_covers():
    start_video_cluster(
        policy="strangers", detector="yunet", worker_count=5, extra_settings="video.detection_height = 180"
    )
    return (
        count_frames_without_held_cover(
            frame_rate=7 if IS_CONTROL else 30, duration_seconds=16, apply_trigger=pause_worker
        )
        > 0
    )


if __name__ == "__main__":
    run_main(check_held_covers)
