"""A forehead at the bottom edge of one creator's picture makes other creators' streams black.

The cluster is that of the video pilot: one relay, three healthy workers, yunet and the default policy.
Creator 42 shows the top of a head in the bottom left corner. Creators 1 to 3 show an empty corridor. The
script fails if over 2% of the frames of all four are black.
--control moves the same head up, into the picture.
"""

import collections

from PIL import Image

from harness.case import run_main
from harness.environment import IS_CONTROL
from harness.pictures import load_image, write_clip
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [Variant(seconds=35, core_count=6, min_core_count=6)]


DURATION_SECONDS = 15


def draw_scene(face_center_y):
    """Return a 720p picture with a face of 240 pixels whose center is at (88, face_center_y)."""
    step = 210 / 240
    return load_image("creator.jpg").transform(
        (1280, 720),
        Image.AFFINE,
        (step, 0, 380 - 88 * step, 0, step, 330 - face_center_y * step),
        Image.BILINEAR,
        fillcolor=(180, 175, 172),
    )


def check_other_streams():
    head_path = write_clip("head.mp4", [draw_scene(400 if IS_CONTROL else 808)] * 6 * DURATION_SECONDS, 6)
    corridor_path = write_clip("corridor.mp4", [load_image("empty_corridor.jpg")] * 2 * DURATION_SECONDS, 2)
    start_video_cluster(detector="yunet", relay_count=1)
    streams = {
        creator: start_video_stream(head_path if creator == 42 else corridor_path, creator, "json")
        for creator in (1, 2, 3, 42)
    }
    black_count = frame_count = 0
    for creator, wait_for_output in streams.items():
        frames = wait_for_output()
        reasons = collections.Counter(frame["reason"] for frame in frames if frame["outcome"] != "verified")
        print(f"creator {creator}: {reasons.total()} of {len(frames)} frames are black {dict(reasons)}")
        black_count += reasons.total()
        frame_count += len(frames)
    return black_count > 0.02 * frame_count


if __name__ == "__main__":
    run_main(check_other_streams)
