"""`publish` does not obscure a loss of 16 H.264 frames that follows an earlier outage, or the first frame.

A pipe carries FLV of a panning camera. Frames 10 to 39 are missing (an outage that ends at a key frame), and
then frames 42 to 57. The script fails if one of the damaged frames 58 to 79 shows the scene.
--case=first_frame starts the input at frame 40 and omits 41 to 56. --control omits only frames 42 to 57.
"""

import subprocess
import sys

import numpy

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.pictures import FFMPEG, is_black, parse_pictures
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster
from harness.video_inputs import get_photograph_path

VARIANTS = [
    Variant(seconds=20, core_count=3, min_core_count=3),
    Variant("--case=first_frame", seconds=20, core_count=3, min_core_count=3),
]


FRAME_RATE = 6
DAMAGED_FRAME_COUNT = 22


def has_scene_edge(picture):
    """An obscured picture is interpolated from 8 x 5 cells, so adjacent samples differ by at most 3."""
    luma = picture.luma[320:].astype(int)
    return numpy.abs(numpy.diff(luma)).max() > 12


def check_gap():
    missing_ranges = [(0, 39), (41, 56)] if "--case=first_frame" in sys.argv else [(10, 39), (42, 57)]
    expression = "+".join(
        rf"between(n\,{first}\,{last})" for first, last in ([(42, 57)] if IS_CONTROL else missing_ranges)
    )
    content = run_program(
        *FFMPEG, "-loop", 1, "-framerate", FRAME_RATE, "-i", get_photograph_path("walking.jpg"),
        "-vf", "trim=end_frame=80,crop=640:360:320+300*sin(n/9):180", "-pix_fmt", "yuv420p",
        "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-g", 40, "-sc_threshold", 0,
        "-bsf:v", f"noise=drop={expression}", "-f", "flv", "-",
    )
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    output_path = WORK_DIRECTORY / "output.frames"
    subscriber = start_program(BINARY, "subscribe", "--creator", 42, "--from", 0, "--output", output_path)
    subprocess.run(
        [BINARY, "publish", "--creator", "42", "--input", "pipe:0", "--fps", str(FRAME_RATE)], input=content,
        check=True, timeout=60,
    )
    subscriber.wait(30)
    pictures = [
        picture
        for picture in parse_pictures(output_path.read_bytes())[-DAMAGED_FRAME_COUNT:]
        if not is_black(picture)
    ]
    if len(pictures) < DAMAGED_FRAME_COUNT / 2:
        raise RuntimeError(f"only {len(pictures)} of the last {DAMAGED_FRAME_COUNT} frames are not black")
    visible_count = sum(map(has_scene_edge, pictures))
    print(f"{visible_count} of {len(pictures)} verified frames after the loss are not obscured")
    return visible_count > 0


if __name__ == "__main__":
    run_main(check_gap)
