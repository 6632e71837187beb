"""A stranger whom a worker found inside the creator's ellipse is not held if that frame became black.

The clip has groups of 16 frames: 4 without a stranger, one in which the detector finds a stranger in front of
the creator, 7 in which the stranger's rows are shuffled, so that it misses them, and 4 without. One of two
workers pauses during the frame with the intact face. The other returns the face, and the frame is black. The
script fails if one of the next 7 frames shows the stranger. --control omits the pause.
"""

import signal
import struct
import subprocess
import time
import zlib

from PIL import Image

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY, get_option
from harness.outcome import require_condition
from harness.pictures import FFMPEG, is_black, is_region_visible, load_image, parse_pictures
from harness.variant import Variant
from harness.video_inputs import get_photograph_path, link_models

VARIANTS = [
    Variant(seconds=30, core_count=3, min_core_count=3),
    Variant("--policy=strangers", seconds=30, core_count=3, min_core_count=3),
]
GROUP_LENGTH, GROUP_COUNT, FOUND_INDEX, MISSED_COUNT, FRAME_RATE = 16, 3, 4, 7, 4
STRANGER_BOX, CREATOR_BOX = (335, 305, 385, 365), (256, 215, 286, 300)
PAUSE_SECONDS = 0.17


def create_group():
    plain_image = load_image("creator.jpg").crop((40, 60, 760, 466))
    found_image, missed_image = plain_image.copy(), plain_image.copy()
    face = load_image("two_people.jpg").crop((880, 150, 1080, 370)).resize((100, 100), Image.BICUBIC)
    found_image.paste(face, (310, 280))
    for row in range(0, 100, 5):
        missed_image.paste(face.crop((0, row * 7 % 100, 100, row * 7 % 100 + 5)), (310, 280 + row))
    return [plain_image] * FOUND_INDEX + [found_image] + [missed_image] * MISSED_COUNT + [plain_image] * 4


def encode_picture(image, index):
    samples = subprocess.check_output(
        [
            *FFMPEG, "-f", "rawvideo", "-pix_fmt", "rgb24", "-s", f"{image.width}x{image.height}", "-i", "-",
            "-vf", "scale=out_color_matrix=bt709", "-pix_fmt", "yuv420p", "-f", "rawvideo", "-",
        ],
        input=image.tobytes(),
    )
    duration_us = 1_000_000 // FRAME_RATE
    body = struct.pack("<HHIQ", *image.size, duration_us, index * duration_us) + samples
    return b"PIC1" + struct.pack("<I", zlib.crc32(body)) + body


def publish_pictures(cluster, contents):
    publisher = start_command(cluster, "publish", "--creator", 42, "--input", "-", stdin=subprocess.PIPE)
    for index, content in enumerate(contents):
        has_pause = index % GROUP_LENGTH == FOUND_INDEX and not IS_CONTROL
        if has_pause:
            cluster.signal_node("worker-1", signal.SIGSTOP)
        publisher.stdin.write(content)
        publisher.stdin.flush()
        time.sleep(PAUSE_SECONDS)
        if has_pause:
            cluster.signal_node("worker-1", signal.SIGCONT)
        time.sleep(1 / FRAME_RATE - PAUSE_SECONDS + (0.5 if index == 0 else 0))
    log = publisher.communicate(timeout=30)[1]
    require_condition(publisher.returncode == 0, log)


def main():
    images = create_group() * GROUP_COUNT
    contents = [encode_picture(image, index) for index, image in enumerate(images)]
    link_models(WORK_DIRECTORY / "models", "yunet")
    output_path = WORK_DIRECTORY / "output.frames"
    settings = (
        f'verifier = "regions"\ntransforms = ["yunet"]\nvideo.model_directory = "{WORK_DIRECTORY}/models"\n'
        f'video.policy = "{get_option("policy", "creator_only")}"\nvideo.detection_height = 240\n'
        "worker.slot_count = 2"
    )
    with LocalCluster(2, 2, 2, settings, memory_limit=None) as cluster:
        photograph_path = get_photograph_path("creator.jpg")
        cluster.run_command("face", "register", "--creator", 42, photograph_path).check_returncode()
        subscriber = start_command(
            cluster, "subscribe", "--creator", 42, "--from", 0, "--output", output_path
        )
        publish_pictures(cluster, contents)
        subscriber.wait(30)
    pictures = parse_pictures(output_path.read_bytes())
    require_condition(len(pictures) == len(images), f"received {len(pictures)} of {len(images)} frames")
    classes = "".join(
        "b" if is_black(picture)
        else "s" if 0 <= index % GROUP_LENGTH - FOUND_INDEX <= MISSED_COUNT
        and is_region_visible(picture, image, STRANGER_BOX)
        else "c" if is_region_visible(picture, image, CREATOR_BOX) else "h"
        for index, (picture, image) in enumerate(zip(pictures, images))
    )
    print(f"frames (b: black, s: shows the stranger, c: shows only the creator, h: neither): {classes}")
    require_condition("c" in classes, "no frame shows the creator")
    require_condition("s" not in classes[FOUND_INDEX::GROUP_LENGTH], "the detector missed the intact face")
    return "s" in classes


if __name__ == "__main__":
    run_main(main)
