"""`publish` takes an intact live input with B-frames and uneven timestamps for damaged.

A pipe carries FLV of the registered creator, with 20 frames/s on a clock of 30 frames/s: every second step is
67 ms instead of 33 ms. No encoded frame is lost. The script fails if the creator is visible in under 80% of
the verified frames after the first 3 s. --control has even steps.
"""

import subprocess

import numpy

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY, get_option
from harness.outcome import require_condition
from harness.pictures import FFMPEG, is_black, parse_pictures
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=25, core_count=3, min_core_count=3)]
OUTPUT_RATE = 5
SKIP_PERIOD = 1000 if IS_CONTROL else get_option("skip_period", 3)


def main():
    content = run_program(
        *FFMPEG, "-framerate", 30, "-i", get_photograph_path("creator.jpg"), "-vf",
        rf"loop=269:1,select=mod(n+1\,{SKIP_PERIOD}),crop=720:406:40+30*sin(t):120", "-vsync", "vfr",
        "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "veryfast", "-g", 50, "-f", "flv", "-",
    )
    start_video_cluster()
    run_program(BINARY, "face", "register", "--creator", 42, get_photograph_path("creator.jpg"))
    output_path = WORK_DIRECTORY / "output.frames"
    subscriber = start_program(BINARY, "subscribe", "--creator", 42, "--from", 0, "--output", output_path)
    subprocess.run(
        [BINARY, "publish", "--creator", "42", "--input", "pipe:0", "--fps", str(OUTPUT_RATE)], input=content,
        check=True, timeout=60,
    )
    subscriber.wait(30)
    pictures = parse_pictures(output_path.read_bytes())[3 * OUTPUT_RATE:]
    pictures = [picture for picture in pictures if not is_black(picture)]
    require_condition(len(pictures) >= 3 * OUTPUT_RATE, f"only {len(pictures)} frames are not black")
    # An obscured picture has no edges.
    visible_count = sum(
        numpy.abs(numpy.diff(picture.luma.astype(int), axis=0)).max() > 12 for picture in pictures
    )
    print(f"the creator is visible in {visible_count} of {len(pictures)} verified frames")
    return visible_count < 0.8 * len(pictures)


if __name__ == "__main__":
    run_main(main)
