"""A face inside the creator's ellipse is visible although it was found there in the last 10 frames.

The clip has groups of 8 frames: one in which the detector finds a stranger in front of the creator, and 7 in
which the stranger's rows are shuffled, so that it misses them. The script fails if one of those 7 shows them.
--trigger=unmatched covers the creator's eyes in each group's first frame, as a hand does, and has no fault.
--trigger=drain drains relays. --control omits the trigger.
"""

import time

from PIL import Image

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.pictures import is_black, is_region_visible, load_image, write_clip
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream
from harness.video_inputs import get_photograph_path

VARIANTS = [
    Variant(seconds=20, core_count=3, min_core_count=3),
    Variant("--policy=strangers", seconds=20, core_count=3, min_core_count=3),
    Variant("--trigger=drain", seconds=20, core_count=3, min_core_count=3),
]
TRIGGER = None if IS_CONTROL else get_option("trigger", "unmatched")
GROUP_LENGTH, GROUP_COUNT, FRAME_RATE = 8, 5, 5
# The detector takes the forehead above the covered eyes for another face, so CREATOR_BOX lies beside it.
STRANGER_BOX, CREATOR_BOX = (335, 305, 385, 365), (256, 215, 286, 300)


def create_group():
    missed_image = load_image("creator.jpg").crop((40, 60, 760, 466))
    found_image = missed_image.copy()
    face = load_image("two_people.jpg").crop((880, 150, 1080, 370)).resize((100, 100), Image.BICUBIC)
    found_image.paste(face, (310, 280))
    for row in range(0, 100, 5):
        missed_image.paste(face.crop((0, row * 7 % 100, 100, row * 7 % 100 + 5)), (310, 280 + row))
    if TRIGGER == "unmatched":
        found_image.paste((200, 160, 140), (230, 170, 450, 275))
    return [found_image] + [missed_image] * (GROUP_LENGTH - 1)


def main():
    images = create_group() * GROUP_COUNT
    clip_path = write_clip("input.mp4", images, FRAME_RATE)
    start_video_cluster(
        get_option("policy", "creator_only"), "yunet", extra_settings="video.detection_height = 240"
    )
    run_program(BINARY, "face", "register", "--creator", 42, get_photograph_path("creator.jpg"))
    wait_for_output = start_video_stream(clip_path, 42, "frames")
    if TRIGGER == "drain":
        for relay in ("relay-0", "relay-1"):
            time.sleep(2)
            run_program(BINARY, "admin", "drain-relay", relay)
            time.sleep(0.6)
            run_program(BINARY, "admin", "drain-relay", relay, "--undo")
    pictures = wait_for_output()
    require_condition(len(pictures) == len(images), f"received {len(pictures)} of {len(images)} frames")
    creator_count = sum(is_region_visible(picture, images[1], CREATOR_BOX) for picture in pictures)
    # Each move hides the creator for 10 frames.
    require_condition(creator_count > len(images) / (8 if TRIGGER == "drain" else 2),
                      f"only {creator_count} frames show the creator")
    is_visible = [is_region_visible(*pair, STRANGER_BOX) for pair in zip(pictures, images)]
    require_condition(not any(is_visible[::GROUP_LENGTH]), "the detector missed the intact face")
    exposed_indexes = [
        index for index in range(len(images))
        if is_visible[index] and not is_black(pictures[index - index % GROUP_LENGTH])
    ]
    print(
        f"{creator_count} of {len(images)} frames show the creator, and {len(exposed_indexes)} show the "
        f"stranger within 7 frames of a detection: {exposed_indexes}"
    )
    return bool(exposed_indexes)


if __name__ == "__main__":
    run_main(main)
