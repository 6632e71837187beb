"""`publish` does not obscure the loss of a key frame if a few earlier timestamp steps were longer.

A pipe carries FLV of a panning camera, with 25 frames/s on a clock of 30 frames/s: every fifth step is 67 ms
instead of 33 ms. The third key frame is missing. The script fails if a frame that depends on it shows the
scene. --control has even steps, and the same loss.
"""

import subprocess

import numpy

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.pictures import FFMPEG, is_black, parse_pictures
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=25, core_count=3, min_core_count=3)]
# 1 more than a multiple of 16, so that the frame numbers still fit after the loss.
KEY_INTERVAL = 81
LOST_INDEX = 2 * KEY_INTERVAL
DAMAGED_FRAME_COUNT = 10
COVER_LUMA_VALUES = (84, 215)


def has_scene_edge(picture):
    """An obscured picture is interpolated from 8 x 5 cells, so adjacent samples differ by at most 3."""
    luma = picture.luma[320:].astype(int)
    is_cover = numpy.isin(luma, COVER_LUMA_VALUES)
    return (numpy.abs(numpy.diff(luma)) * ~(is_cover[:, 1:] | is_cover[:, :-1])).max() > 12


def main():
    skip_period = 1000 if IS_CONTROL else 6
    content = run_program(
        *FFMPEG, "-framerate", 30, "-i", get_photograph_path("walking.jpg"), "-vf",
        rf"loop=999:1,select=mod(n+1\,{skip_period}),crop=640:360:320+300*sin(n/9):180", "-vsync", "vfr",
        "-frames:v", 3 * KEY_INTERVAL - 1, "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "veryfast",
        "-tune", "zerolatency", "-g", KEY_INTERVAL, "-sc_threshold", 0,
        "-bsf:v", rf"noise=drop=eq(n\,{LOST_INDEX})", "-f", "flv", "-",
    )
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    output_path = WORK_DIRECTORY / "output.frames"
    subscriber = start_program(BINARY, "subscribe", "--creator", 42, "--from", 0, "--output", output_path)
    subprocess.run(
        [BINARY, "publish", "--creator", "42", "--input", "pipe:0", "--fps", "5"], input=content,
        check=True, timeout=60,
    )
    subscriber.wait(30)
    pictures = parse_pictures(output_path.read_bytes())[-DAMAGED_FRAME_COUNT:]
    pictures = [picture for picture in pictures if not is_black(picture)]
    require_condition(len(pictures) >= DAMAGED_FRAME_COUNT / 2, f"only {len(pictures)} frames are not black")
    visible_count = sum(map(has_scene_edge, pictures))
    print(f"{visible_count} of {len(pictures)} verified frames after the loss are not obscured")
    return visible_count > 0


if __name__ == "__main__":
    run_main(main)
