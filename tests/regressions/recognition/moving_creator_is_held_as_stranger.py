"""After one failed match, a creator who moves is covered by the held box of their own face.

The creator is alone, and moves --step pixels in each frame. In every 12th frame the eyes are covered, as by a
hand. The script fails if over 20% of the other verified frames hide a part of the face. --control never
covers the eyes.
"""

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.pictures import is_black, is_region_visible, load_image, write_clip
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=25, core_count=3, min_core_count=3)]
GROUP_LENGTH, FRAME_COUNT, STEP = 12, 48, get_option("step", 12)


def get_offset(index):
    return STEP * (abs(index % (2 * GROUP_LENGTH) - GROUP_LENGTH) - GROUP_LENGTH // 2)


def create_image(index):
    image = load_image("creator.jpg")
    if index % GROUP_LENGTH == 0 and not IS_CONTROL:
        image.paste((170, 140, 135), (285, 275, 480, 320))
    return image.crop((100 - get_offset(index), 100, 700 - get_offset(index), 560))


def is_face_visible(index, picture, image):
    lefts = (205 + get_offset(index), 280 + get_offset(index))
    return all(is_region_visible(picture, image, (left, 175, left + 75, 335)) for left in lefts)


def main():
    images = list(map(create_image, range(FRAME_COUNT)))
    clip_path = write_clip("input.mp4", images, 10)
    start_video_cluster(detector="yunet", extra_settings="video.detection_height = 240")
    run_program(BINARY, "face", "register", "--creator", 42, get_photograph_path("creator.jpg"))
    pictures = start_video_stream(clip_path, 42, "frames")()
    require_condition(len(pictures) == FRAME_COUNT, f"received {len(pictures)} of {FRAME_COUNT} frames")
    classes = "".join(
        "b" if is_black(picture) else "v" if is_face_visible(index, picture, images[index]) else "h"
        for index, picture in enumerate(pictures)
    )
    print(f"frames (v: visible, h: hidden, b: black): {classes}")
    uncovered_classes = [name for index, name in enumerate(classes) if index % GROUP_LENGTH and name != "b"]
    require_condition("v" in uncovered_classes, "no frame shows the creator")
    return uncovered_classes.count("h") > 0.2 * len(uncovered_classes)


if __name__ == "__main__":
    run_main(main)
