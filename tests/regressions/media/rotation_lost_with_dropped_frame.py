"""`publish` misses an H.264 rotation whose key frame it drops for --fps, so `strangers` leaves upright faces
visible.

After 2 s of an empty corridor, the camera is turned by 180 degrees, and each later key frame has a display
orientation message. The clip has twice the rate of --fps, like 60 frames/s with the default. The script fails
if a face is visible in the output, in either orientation. --control sets --fps to the clip's rate.
"""

from harness.case import run_main
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.pictures import FFMPEG, Picture, is_black, is_region_visible, load_image
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=25, core_count=4, min_core_count=4)]


FRAME_RATE = 16
FACE_BOXES = [(428, 275, 490, 360), (620, 265, 688, 355), (768, 300, 840, 395)]


def encode_image(name, duration_seconds, *options):
    return run_program(
        *FFMPEG, "-loop", 1, "-framerate", FRAME_RATE, "-i", get_photograph_path(name),
        "-t", duration_seconds, "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "veryfast", "-crf", 18,
        "-bf", 0, "-g", FRAME_RATE, *options, "-f", "h264", "-",
    )


def insert_rotation(content):
    """Insert an SEI unit with a persistent display orientation of 180 degrees before each IDR slice."""
    slice_prefix = bytes.fromhex("00000165")
    return content.replace(slice_prefix, bytes.fromhex("00000106 2f03 100009 80") + slice_prefix)


def check_rotation():
    stream_path, input_path = WORK_DIRECTORY / "input.h264", WORK_DIRECTORY / "input.flv"
    stream_path.write_bytes(
        encode_image("empty_corridor.jpg", 2)
        + insert_rotation(encode_image("walking.jpg", 5, "-vf", "hflip,vflip"))
    )
    run_program(*FFMPEG, "-r", FRAME_RATE, "-i", stream_path, "-c", "copy", input_path)
    start_video_cluster(policy="strangers", detector="yunet", extra_settings="video.detection_height = 180")
    pictures = start_video_stream(
        input_path, 42, "frames", ["--fps", FRAME_RATE if IS_CONTROL else FRAME_RATE // 2]
    )()
    pictures = [picture for picture in pictures if picture.timestamp_us > 2_000_000 and not is_black(picture)]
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
