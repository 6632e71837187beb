"""With `strangers`, the relay's own decoys suppress the detection of a large face at the bottom edge, which
is then visible.

Close-ups that touch the bottom edge appear for 4 frames each, with 12 empty frames between them, so that no
earlier cover is held. The script fails if a face is visible in any frame. --control moves the same pixels up
by 212 rows and puts gray below them, which is what the detector would see without decoys.
"""

import math

import numpy
from PIL import Image

from harness.case import run_main
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.pictures import is_black, is_region_visible, load_image, write_clip
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [Variant(seconds=45, core_count=4, min_core_count=4)]


SIZE, WALL_COLOR = (1280, 720), (180, 175, 172)
# The face's width, its roll in degrees, and the x and y of its center.
POSES = [(538, 64, 726, 610), (582, 52, 430, 632), (448, -5, 1170, 726), (446, -20, 782, 734)]


def draw_close_up(width, roll_degrees, center_x, center_y):
    """Return the picture and the box of the face's visible part."""
    shift = 212 if IS_CONTROL else 0
    center_y, bottom = center_y - shift, SIZE[1] - shift
    cosine, sine = (function(math.radians(roll_degrees)) * 160 / width for function in (math.cos, math.sin))
    image = load_image("two_people.jpg").transform(
        SIZE,
        Image.AFFINE,
        (
            cosine, sine, 975 - cosine * center_x - sine * center_y, -sine, cosine,
            270 + sine * center_x - cosine * center_y,
        ),
        Image.BILINEAR,
        fillcolor=WALL_COLOR,
    )
    image.paste((130, 130, 130), (0, bottom, *SIZE))
    image.paste((0, 0, 0), (0, 0, 40, 40))
    radius = width * 2 // 5
    return image, (
        center_x - radius, center_y - radius, min(SIZE[0], center_x + radius), min(bottom, center_y + radius),
    )


def check_close_ups():
    close_ups = [draw_close_up(*pose) for pose in POSES]
    pose_indexes = [index for pose_index in range(len(POSES)) for index in [None] * 12 + [pose_index] * 4] * 3
    empty_image = Image.new("RGB", SIZE, WALL_COLOR)
    input_path = write_clip(
        "input.mp4", [empty_image if index is None else close_ups[index][0] for index in pose_indexes], 6
    )
    start_video_cluster(policy="strangers", detector="yunet")
    pictures = start_video_stream(input_path, 42, "frames")()
    if len(pictures) != len(pose_indexes) or sum(map(is_black, pictures)) > len(pictures) / 4:
        raise RuntimeError(f"received {len(pictures)} frames, {sum(map(is_black, pictures))} of them black")
    visible_counts = [
        sum(
            is_region_visible(picture, *close_up)
            for picture, index in zip(pictures, pose_indexes)
            if index == pose_index
        )
        for pose_index, close_up in enumerate(close_ups)
    ]
    print(f"each face is visible in {visible_counts} of its 12 frames")
    verified_pose_indexes = {index for picture, index in zip(pictures, pose_indexes) if not is_black(picture)}
    require_condition(verified_pose_indexes - {None}, "every frame with a face is black")
    # An obscured picture has no edge, not even at the black square.
    edge_count = sum(abs(numpy.diff(picture.luma.astype(int), axis=0)).max() > 40 for picture in pictures)
    require_condition(edge_count >= 12, "under 12 frames with a face show the scene")
    return any(visible_counts)


if __name__ == "__main__":
    run_main(check_close_ups)
