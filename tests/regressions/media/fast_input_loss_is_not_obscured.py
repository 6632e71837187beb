"""`publish` does not obscure a loss of 16 H.264 frames if the input has over eight times the rate of --fps.

A pipe carries FLV of a panning camera at 60 frames/s, and --fps is 5. Frames 200 to 215 are missing, and no
key frame follows. The script fails if one of the last 20 frames shows the scene. --control has 30 frames/s.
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
INPUT_RATE, OUTPUT_RATE = 30 if IS_CONTROL else 60, 5
DAMAGED_FRAME_COUNT = 20
COVER_LUMA_VALUES = (84, 215)


def has_scene_edge(picture):
    """An obscured picture is interpolated from 8 x 5 cells, so adjacent samples differ by at most 3."""
    luma = picture.luma[320:].astype(int)
    is_cover = numpy.isin(luma, COVER_LUMA_VALUES)
    return (numpy.abs(numpy.diff(luma)) * ~(is_cover[:, 1:] | is_cover[:, :-1])).max() > 12


def main():
    content = run_program(
        *FFMPEG, "-framerate", INPUT_RATE, "-i", get_photograph_path("walking.jpg"),
        "-vf", f"loop={215 + 5 * INPUT_RATE}:1,crop=640:360:320+300*sin(n/9):180", "-pix_fmt", "yuv420p",
        "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-g", 600, "-sc_threshold", 0,
        "-force_key_frames", "expr:eq(n,180)", "-forced-idr", 1,
        "-bsf:v", r"noise=drop=between(n\,200\,215)", "-f", "flv", "-",
    )
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    output_path = WORK_DIRECTORY / "output.frames"
    subscriber = start_program(BINARY, "subscribe", "--creator", 42, "--from", 0, "--output", output_path)
    subprocess.run(
        [BINARY, "publish", "--creator", "42", "--input", "pipe:0", "--fps", str(OUTPUT_RATE)], input=content,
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
