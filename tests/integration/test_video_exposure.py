"""Faces that an upright search of one picture misses, with the policy `strangers`."""
import itertools

import numpy
import pytest
from PIL import Image

from cluster import wait_until
from conftest import create_cluster_factory
from controller_support import get_worker_states
from test_video_codec import decode_pictures, parse_pictures
from video_support import IMAGE_DIRECTORY, YUNET_DIRECTORY, get_video_options, requires_yunet, run_ffmpeg

from clip import load_background, load_sprite

pytestmark = [pytest.mark.cpu_intensive, requires_yunet]
# A face is a photograph's name, its width, its roll in degrees, and the x and y of its center.
CREATOR = ("collins", 150, 0, 320, 180)
creator_ids = itertools.count(1)


@pytest.fixture(scope="module")
def video_cluster(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        yield start_cluster(**get_video_options("strangers", YUNET_DIRECTORY, "yunet"))


def find_visible_pixels(cluster, faces):
    """Stream a still picture. Return which pixels are unchanged in the last frame that shows the scene."""
    image = load_background(640, 360).copy()
    for name, width, degrees, x, y in faces:
        sprite = load_sprite(name, width).rotate(degrees, Image.Resampling.BICUBIC)
        image.paste(sprite, (x - width, y - width), sprite)
    clip_path, output_path = cluster.directory / "clip.mp4", cluster.directory / "output"
    image.save(cluster.directory / "image.png")
    run_ffmpeg("-loop", 1, "-framerate", 6, "-i", cluster.directory / "image.png", "-frames:v", 16,
               "-pix_fmt", "yuv420p", clip_path)
    creator = next(creator_ids)
    cluster.run_command("face", "register", "--creator", creator, IMAGE_DIRECTORY / "collins.jpg")
    wait_until(lambda: set(get_worker_states(cluster.controllers[0]).values()) == {"healthy"})
    subscriber = cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60,
                                       "--format", "frames", "--output", output_path)
    cluster.run_command("publish", "--creator", creator, "--input", clip_path)
    subscriber.wait(30)
    pairs = zip(decode_pictures(clip_path), parse_pictures(output_path.read_bytes()), strict=True)
    masks = [(source.samples == output.samples)[:640 * 360].reshape(360, 640) for source, output in pairs]
    return next((mask for mask in reversed(masks) if mask.mean() > 0.25), None)


def measure_visible_shares(cluster, faces, boxes):
    """Return the visible share of each box, which is (left, top, right, bottom)."""
    # One late frame on a busy host obscures the scene in the next ten.
    for _ in range(5):
        if (mask := find_visible_pixels(cluster, faces)) is not None:
            return [numpy.mean(mask[top:bottom, left:right]) for left, top, right, bottom in boxes]
    raise RuntimeError("no frame of 5 streams shows the scene")


def get_center_box(face):
    _, width, _, x, y = face
    return x - width // 3, y - width // 3, x + width // 3, y + width // 3


def test_sideways_and_upside_down_faces_are_covered(video_cluster):
    faces = [(name, 48, degrees, x, y) for name, y in [("hopper", 90), ("collins", 270)]
             for degrees, x in [(90, 100), (180, 320), (270, 540)]]
    assert max(measure_visible_shares(video_cluster, faces, list(map(get_center_box, faces)))) < 0.1


def test_face_behind_the_creators_head_is_covered(video_cluster):
    creator_share, stranger_share = measure_visible_shares(
        video_cluster, [("hopper", 70, 0, 410, 200), CREATOR],
        [get_center_box(CREATOR), (430, 170, 445, 230)])
    assert creator_share > 0.9 and stranger_share < 0.1


@pytest.mark.xfail(raises=AssertionError, reason="the detector misses a small, rotated face")
def test_small_rotated_face_is_covered(video_cluster):
    faces = [("hopper", 20, degrees, x, 60) for degrees, x in [(90, 200), (135, 260), (180, 420)]]
    assert max(measure_visible_shares(video_cluster, faces, list(map(get_center_box, faces)))) < 0.1


@pytest.mark.xfail(raises=AssertionError, reason="an undetected face inside the creator's ellipse is visible")
def test_face_inside_the_creators_ellipse_is_covered(video_cluster):
    face = ("hopper", 18, 90, 320, 130)
    assert measure_visible_shares(video_cluster, [CREATOR, face], [get_center_box(face)])[0] < 0.1
