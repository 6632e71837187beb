"""With `creator_only`, an error of the models shows a stranger.

By default the creator's embedding is at a distance of 0.40 from the stranger's, which dlib takes for a match.
The repository has no such pair of photographs, so the script computes that embedding and registers it. No
recognizer can refuse it, so the script fails unless the audit log has that face and distance in each frame
that showed it. With --control the distance is 0.60, and no frame may show the face.

With --inside-ellipse, a stranger whom the detector misses is in front of the creator's forehead. With
--control that stranger is beside the creator.
"""

import base64
import json
import sys
import time

import numpy
from PIL import Image

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.pictures import is_black, is_region_visible, parse_pictures, write_clip
from harness.processes import start_program
from harness.variant import Variant
from harness.video_inputs import link_models

VARIANTS = [
    Variant(seconds=17, core_count=3, min_core_count=3),
    Variant("--inside-ellipse", seconds=17, core_count=3, min_core_count=3, xfail="strict"),
]

IS_INSIDE_ELLIPSE = "--inside-ellipse" in sys.argv
IMAGE_DIRECTORY = SOURCE_DIRECTORY / "bench/video/images"
FRAME_COUNT, FRAME_RATE = 20, 3
REFERENCE_HEADER_BYTES = 12
LARGE_FACE_BOX = (270, 150, 370, 250)


def create_scene():
    """Return a picture of collins.jpg's face, and the box of the stranger."""
    scene = Image.new("RGB", (640, 360), "gray")
    portrait = Image.open(IMAGE_DIRECTORY / "collins.jpg").crop((57, 34, 237, 214)).resize((360, 360))
    scene.paste(portrait, (140, 0))
    if not IS_INSIDE_ELLIPSE:
        return scene, LARGE_FACE_BOX
    face = Image.open(IMAGE_DIRECTORY / "hopper.jpg").crop((161, 129, 367, 335)).resize((32, 32)).rotate(90)
    left, top = 32 if IS_CONTROL else 304, 96
    scene.paste(face, (left, top))
    return scene, (left, top, left + face.width, top + face.height)


def move_reference(cluster, distance):
    """Replace the embedding of creator 1 with one at `distance` from it."""
    token = cluster.create_token("face", 1)
    status, body = cluster.request_http(cluster.find_leader(), "GET", "/v1/faces/1", token=token, timeout=20)
    require_condition(status == 200, body)
    reference = base64.b64decode(body["reference_base64"])
    embedding = numpy.frombuffer(reference, "<f4", offset=REFERENCE_HEADER_BYTES)
    offset = numpy.resize([1, -1], embedding.size) * distance / embedding.size**0.5
    status, body = cluster.request_http(
        cluster.find_leader(), "PUT", f"/v1/faces/1?expected_version={body['version']}",
        reference[:REFERENCE_HEADER_BYTES] + (embedding + offset).astype("<f4").tobytes(), token, timeout=20,
    )
    require_condition(status == 200, body)


def count_recorded_matches(cluster, box):
    """Count the frames whose audit record reveals `box` as the creator, at a distance near 0.40."""
    time.sleep(1)
    output = run_checked(cluster, "audit", "--creator", 1, "--directory", cluster.directory)
    return sum(
        face["person"] == "creator" and abs(face["distance"] - 0.4) < 0.05
        and face["region"][0] <= box[0] and face["region"][1] <= box[1]
        and face["region"][2] >= box[2] and face["region"][3] >= box[3]
        for line in output.splitlines()
        for face in json.loads(line).get("revealed", {}).get("faces", [])
    )


def prepare_models(cluster):
    link_models(cluster.directory / "models", "dlib")


def main():
    scene, stranger_box = create_scene()
    input_path = write_clip("input.mp4", [scene] * FRAME_COUNT, FRAME_RATE)
    output_path = WORK_DIRECTORY / "output.frames"
    settings = (
        'verifier = "regions"\nworker.slot_count = 2\n'
        'video.model_directory = "models"\nvideo.detection_height = 180'
    )
    with LocalCluster(1, 3, 3, settings, memory_limit=None, prepare_directory=prepare_models) as cluster:
        run_checked(cluster, "face", "register", "--creator", 1, IMAGE_DIRECTORY / "collins.jpg")
        if not IS_INSIDE_ELLIPSE:
            move_reference(cluster, 0.6 if IS_CONTROL else 0.4)
        wait_until(
            lambda: cluster.run_command("admin", "workers").stdout.count(" healthy") == 3,
            60,
            "3 healthy workers",
        )
        subscriber = start_program(
            *cluster.create_command(
                "subscribe", "--creator", 1, "--from", 0, "--wait", 60, "--format", "frames",
                "--output", output_path,
            )
        )
        result = cluster.run_command("publish", "--creator", 1, "--input", input_path)
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
        recorded_count = count_recorded_matches(cluster, stranger_box)
    pictures = [picture for picture in parse_pictures(output_path.read_bytes()) if not is_black(picture)]
    require_condition(pictures, "every frame is black")
    if IS_INSIDE_ELLIPSE:
        is_creator_visible = any(is_region_visible(picture, scene, LARGE_FACE_BOX) for picture in pictures)
        require_condition(is_creator_visible, "no frame shows the creator")
    visible_count = sum(is_region_visible(picture, scene, stranger_box) for picture in pictures)
    print(f"the stranger is visible in {visible_count} of {len(pictures)} frames that are not black")
    if IS_INSIDE_ELLIPSE or IS_CONTROL:
        return visible_count > 0
    require_condition(visible_count, "the false match showed nobody")
    print(f"the audit log has that face in {recorded_count} frames")
    return recorded_count != visible_count


if __name__ == "__main__":
    run_main(main)
