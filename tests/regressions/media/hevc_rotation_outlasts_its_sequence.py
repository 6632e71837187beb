"""`publish` keeps an H.265 rotation after it has ended, so `strangers` leaves upright faces visible.

For 2 s the camera is turned by 180 degrees, and each IDR frame has a display orientation message. Then it is
upright, and the IDR frames have no message, which ends the rotation. The script fails if a face is visible in
the output, in either orientation. --control has no message in the first 2 s.
"""

import re

from harness.case import run_main
from harness.codec import add_container
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.pictures import FFMPEG, Picture, is_black, is_region_visible, load_image
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=25, core_count=4, min_core_count=4)]


FRAME_RATE = 8
FACE_BOXES = [(428, 275, 490, 360), (620, 265, 688, 355), (768, 300, 840, 395)]


def encode_image(name, duration_seconds, *options):
    return run_program(
        *FFMPEG, "-loop", 1, "-framerate", FRAME_RATE, "-i", get_photograph_path(name),
        "-t", duration_seconds, "-pix_fmt", "yuv420p", "-c:v", "libx265", "-preset", "ultrafast",
        "-x265-params", f"crf=18:keyint={FRAME_RATE}:open-gop=0:bframes=0:repeat-headers=1:log-level=0",
        *options, "-f", "hevc", "-",
    )


def insert_rotation(content):
    """Insert an SEI unit with a persistent display orientation of 180 degrees before each IDR slice."""
    return re.sub(
        rb"\x00\x00\x01[\x26\x28]\x01",
        lambda match: bytes.fromhex("0000014e01 2f03 100018 80") + match[0],
        content,
    )


def check_rotation():
    input_path = WORK_DIRECTORY / "input.hevc"
    first_part = encode_image("empty_corridor.jpg", 2, "-vf", "hflip,vflip")
    input_path.write_bytes(
        (first_part if IS_CONTROL else insert_rotation(first_part)) + encode_image("walking.jpg", 5)
    )
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    pictures = [
        picture
        for picture in start_video_stream(add_container(input_path), 42, "frames")()[2 * FRAME_RATE:]
        if not is_black(picture)
    ]
    if len(pictures) < 20:
        raise RuntimeError(f"only {len(pictures)} frames after the rotation are not black")
    upright = load_image("walking.jpg")
    rotated_pictures = [Picture(0, picture.luma[::-1, ::-1].copy()) for picture in pictures]
    rotated_count = sum(
        is_region_visible(picture, upright, (900, 0, 1280, 720)) for picture in rotated_pictures
    )
    visible_counts = [
        sum(is_region_visible(picture, upright, box) for picture in pictures + rotated_pictures)
        for box in FACE_BOXES
    ]
    print(
        f"of {len(pictures)} frames, {rotated_count} are upside down; "
        f"each face is visible in {visible_counts}"
    )
    upright_count = sum(is_region_visible(picture, upright, (900, 0, 1280, 720)) for picture in pictures)
    require_condition(upright_count + rotated_count >= 10, "under 10 frames show the scene")
    return any(visible_counts) or rotated_count > 0


if __name__ == "__main__":
    run_main(check_rotation)
