"""`face register` registers a bystander if the creator's head is tilted, and the bystander is then visible in
the stream.

The cluster has the default detector and policy. The photograph shows a woman in the foreground with a tilted
head, and a man in the background whose face has about a sixth of that area. The script fails if the man's
face is visible in a later stream. A refusal of the photograph passes. --control shows the woman upright.
"""

import subprocess

from PIL import Image

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.operations import accept_refusal
from harness.outcome import require_condition
from harness.pictures import is_black, is_region_visible, load_image, write_clip
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [Variant(seconds=25, core_count=4, min_core_count=4)]


MAN_FACE_BOX, WOMAN_FACE_BOX = (935, 215, 1035, 345), (265, 205, 355, 325)


def check_enrollment():
    scene = load_image("two_people.jpg")
    creator = (
        load_image("creator.jpg").crop((140, 90, 640, 590))
        if IS_CONTROL
        else load_image("tilted_heads.jpg").crop((220, 160, 680, 620))
    )
    photograph = Image.new("RGB", (1440, 1080), (180, 175, 172))
    photograph.paste(creator.resize((760, 760), Image.BICUBIC), (60, 150))
    photograph.paste(scene.crop((700, 60, 1280, 640)).resize((400, 400), Image.BICUBIC), (1000, 100))
    photograph.save(WORK_DIRECTORY / "selfie.jpg", quality=92)
    input_path = write_clip("input.mp4", [scene] * 30, 10)
    start_video_cluster()
    result = subprocess.run(
        [BINARY, "face", "register", "--creator", "42", WORK_DIRECTORY / "selfie.jpg"], capture_output=True,
        text=True, timeout=60,
    )
    print(f"face register exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
    pictures = [
        picture for picture in start_video_stream(input_path, 42, "frames")() if not is_black(picture)
    ]
    if len(pictures) < 15:
        raise RuntimeError(f"only {len(pictures)} of 30 frames are not black")
    man_count, woman_count = (
        sum(is_region_visible(picture, scene, box) for picture in pictures)
        for box in (MAN_FACE_BOX, WOMAN_FACE_BOX)
    )
    print(
        f"of {len(pictures)} frames, the bystander is visible in {man_count} and the creator in {woman_count}"
    )
    if result.returncode != 0:
        accept_refusal((result.returncode, None, result.stderr))
    require_condition(woman_count or not IS_CONTROL, "the upright creator is not visible")
    return man_count > 0


if __name__ == "__main__":
    run_main(check_enrollment)
