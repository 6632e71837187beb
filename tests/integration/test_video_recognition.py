"""The detector "sface" on a real cluster: registration, faces of dlib, and what the audit log records."""
import json

import pytest

from cluster import wait_until
from controller_support import get_worker_states
from video_support import (IMAGE_DIRECTORY, YUNET_DIRECTORY, get_video_options, record_stream, requires_yunet,
                           run_ffmpeg)

import clip
from exposure import measure_exposure

pytestmark = [pytest.mark.cpu_intensive, requires_yunet]
FRAME_RATE = 4
FRAME_COUNT = 8
PHOTOGRAPH_PATH = IMAGE_DIRECTORY / "collins.jpg"


def register_photographs(cluster, *arguments):
    return cluster.run_command("face", "register", "--creator", 42, *arguments, check=False)


def assert_only_creator_is_visible(cluster, clip_path):
    record_stream(cluster, 42, clip_path, cluster.directory / "output.mp4")
    exposure = measure_exposure(clip_path, cluster.directory / "output.mp4", "close", FRAME_RATE)
    assert exposure.count_exposed_strangers() == 0
    assert exposure.faces["creator"].exposed_count >= FRAME_COUNT / 2, exposure
    return exposure.faces["creator"].exposed_count


def test_creator_is_visible_with_several_photographs_and_with_a_face_of_dlib(start_cluster, tmp_path):
    cluster = start_cluster(**get_video_options(model_directory=YUNET_DIRECTORY, detector="sface"))
    clip_path, mirrored_path = tmp_path / "clip.mp4", tmp_path / "mirrored.png"
    clip.write_clip(clip_path, "close", FRAME_COUNT, FRAME_RATE, height=360)
    run_ffmpeg("-i", PHOTOGRAPH_PATH, "-vf", "hflip", mirrored_path)
    for paths, expected_error in [([PHOTOGRAPH_PATH, IMAGE_DIRECTORY / "hopper.jpg"], "different people"),
                                  ([PHOTOGRAPH_PATH, IMAGE_DIRECTORY / "profile.jpg"], "profile.jpg"),
                                  ([PHOTOGRAPH_PATH] * 6, "expected 1 to 5")]:
        result = register_photographs(cluster, *paths)
        assert result.returncode == 1 and expected_error in result.stderr
    result = register_photographs(cluster, PHOTOGRAPH_PATH, mirrored_path)
    assert json.loads(result.stdout)["reference_bytes"] > 2 * 128 * 4
    wait_until(lambda: set(get_worker_states(cluster.controllers[0]).values()) == {"healthy"})
    visible_count = assert_only_creator_is_visible(cluster, clip_path)

    def read_revealed_faces():
        result = cluster.run_command("audit", "--creator", 42, "--directory", cluster.directory, check=False)
        records = [json.loads(line) for line in result.stdout.splitlines()]
        faces = [face for record in records for face in record.get("revealed", {}).get("faces", [])]
        return len(records) == FRAME_COUNT and (faces, result.stderr)
    faces, verdict = wait_until(read_revealed_faces)
    assert len(faces) == visible_count and f"{visible_count} frames showed a face that matched" in verdict
    for face in faces:
        left, top, right, bottom = face["region"]
        assert face["person"] == "creator" and 0 < face["distance"] < 0.9
        assert 50 < right - left < bottom - top < 250

    dlib_config_path = cluster.directory / "dlib.toml"
    dlib_config_path.write_text(cluster.config_path.read_text().replace("sface", "dlib"))
    assert register_photographs(cluster, "--config", dlib_config_path, PHOTOGRAPH_PATH).returncode == 0
    assert_only_creator_is_visible(cluster, clip_path)
