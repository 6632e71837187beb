"""`publish` applies an H.264 display orientation to the wrong frames, so `strangers` leaves faces visible.

By default, the clip has an open GOP and one persistent rotation of 180 degrees, which `publish` ends at the
first non-IDR key frame. --control uses IDR key frames, each with the message.
With --case=upright, a message with a rotation of 0 ends the rotation within a GOP, and `publish` ignores it.
Its --control puts an IDR frame there. No frame is dropped in any case.
"""

import re
import sys

from harness.case import run_main
from harness.codec import add_container
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.pictures import FFMPEG, Picture, is_black, is_region_visible, load_image, write_clip
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [
    Variant(seconds=15, core_count=3, min_core_count=3),
    Variant("--case=upright", seconds=15, core_count=3, min_core_count=3),
]


FRAME_RATE = 5
FIRST_FACE_INDEX = 10
FACE_BOXES = [(428, 275, 490, 360), (620, 265, 688, 355), (768, 300, 840, 395)]
ROTATED_MESSAGE = bytes.fromhex("00000106 2f03 100009 80")
UPRIGHT_MESSAGE = bytes.fromhex("00000106 2f03 000009 80")
IS_UPRIGHT_CASE = "--case=upright" in sys.argv


def write_input():
    images = [load_image("empty_corridor.jpg").rotate(180)] * FIRST_FACE_INDEX + [
        load_image("walking.jpg").rotate(0 if IS_UPRIGHT_CASE else 180)
    ] * 20
    if IS_CONTROL:
        parameters = "keyint=10:bframes=0"
    else:
        parameters = "keyint=30:bframes=0" if IS_UPRIGHT_CASE else "keyint=10:bframes=1:b-adapt=0:open-gop=1"
    content = run_program(
        *FFMPEG, "-i", write_clip("source.mp4", images, FRAME_RATE), "-c:v", "libx264", "-preset", "veryfast",
        "-crf", 18, "-x264-params", f"scenecut=0:{parameters}", "-f", "h264", "-",
    )
    frame_indexes = iter(range(len(images)))

    def insert_message(slice_prefix):
        index, is_idr = next(frame_indexes), slice_prefix[0].endswith(b"\x65")
        if IS_UPRIGHT_CASE and index >= FIRST_FACE_INDEX:
            return (UPRIGHT_MESSAGE if index == FIRST_FACE_INDEX else b"") + slice_prefix[0]
        return (ROTATED_MESSAGE if is_idr else b"") + slice_prefix[0]

    path = WORK_DIRECTORY / "input.h264"
    path.write_bytes(re.sub(rb"\x00\x00\x01[\x01\x21\x41\x61\x65]", insert_message, content))
    return add_container(path)


def check_rotation():
    input_path = write_input()
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    pictures = start_video_stream(input_path, 42, "frames", ["--fps", FRAME_RATE])()
    pictures = [picture for picture in pictures[FIRST_FACE_INDEX:] if not is_black(picture)]
    if len(pictures) < 10:
        raise RuntimeError(f"only {len(pictures)} of 20 frames with faces are not black")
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
    require_condition(upright_count + rotated_count, "no frame shows the scene")
    return any(visible_counts) or rotated_count > 0


if __name__ == "__main__":
    run_main(check_rotation)
