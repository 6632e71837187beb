"""Real pictures through a cluster with each detector, judged by where the clip has its faces."""
import json
import os
import subprocess
import time

import pytest

from cluster import Cluster, wait_until
from controller_support import get_worker_states
from video_support import (IMAGE_DIRECTORY, MODEL_DIRECTORY, YUNET_DIRECTORY, get_video_options, probe_video,
                           record_stream, requires_model, requires_yunet, run_ffmpeg)

import clip
from exposure import measure_exposure

pytestmark = pytest.mark.cpu_intensive
FRAME_RATE = 4
FRAME_COUNT = 12
OBSCURED_FRAME_COUNT = 10  # With `strangers`, the first frames of a stream do not show the scene.


@pytest.fixture(scope="module")
def clip_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("clip") / "clip.mp4"
    clip.write_clip(path, "close", FRAME_COUNT, FRAME_RATE, height=360)
    return path


def measure_recording(cluster, clip_path, on_first_frame=None):
    wait_until(lambda: set(get_worker_states(cluster.controllers[0]).values()) == {"healthy"})
    record_stream(cluster, 42, clip_path, cluster.directory / "output.mp4", on_first_frame)
    exposure = measure_exposure(clip_path, cluster.directory / "output.mp4", "close", FRAME_RATE)
    print(exposure)
    return exposure


def assert_creator_is_visible(cluster, exposure, frame_count):
    """Only a frame whose recognition missed its deadline may hide the creator."""
    verified_count = frame_count - exposure.black_count
    late_count = cluster.relays[0].get_metric("late_releases_total")
    min_count = max(verified_count - late_count, frame_count - FRAME_COUNT / 2)
    assert min_count <= exposure.faces["creator"].exposed_count <= verified_count


def test_measurement_finds_every_face_in_an_unmasked_recording(clip_path, tmp_path):
    run_ffmpeg("-i", clip_path, "-crf", 35, tmp_path / "copy.mp4")
    faces = measure_exposure(clip_path, tmp_path / "copy.mp4", "close", FRAME_RATE).faces
    assert all(count.exposed_count == count.frame_count > 0 for count in faces.values()), faces


@requires_model
def test_only_the_creator_is_visible_also_while_two_of_three_workers_fail(start_cluster, clip_path, tmp_path):
    cluster = start_cluster(**get_video_options(model_directory=MODEL_DIRECTORY))
    run_ffmpeg("-i", clip_path, "-frames:v", 1, "-s", "1280x720", tmp_path / "crowd.png")
    (tmp_path / "text.jpg").write_text("not a photograph")
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-vf", "scale=48:-1,scale=400:-1", tmp_path / "blur.png")
    for path, expected in [(tmp_path / "crowd.png", "shows 3 faces"),
                           (tmp_path / "blur.png", "too small or blurred"),
                           (IMAGE_DIRECTORY / "profile.jpg", "shows 0 faces"),
                           (tmp_path / "text.jpg", "cannot decode the photograph")]:
        assert expected in cluster.run_command("face", "register", "--creator", 42, path, check=False).stderr
    result = cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")
    assert json.loads(result.stdout)["reference_bytes"] == 12 + 128 * 4

    exposure = measure_recording(cluster, clip_path)
    assert exposure.count_exposed_strangers() == 0
    assert_creator_is_visible(cluster, exposure, FRAME_COUNT)
    description = probe_video(cluster.directory / "output.mp4")
    assert [stream["codec_name"] for stream in description["streams"]] == ["h264"]
    assert "private title" in json.dumps(probe_video(clip_path)) and "private" not in json.dumps(description)
    assert [float(packet["pts_time"]) for packet in description["packets"]] == pytest.approx(
        [index / FRAME_RATE for index in range(FRAME_COUNT)])

    def inject_faults():
        for worker, mode in zip(cluster.workers, ["stale", "skip_face"]):
            worker.set_fault(mode)
    assert measure_recording(cluster, clip_path, inject_faults).count_exposed_strangers() == 0
    assert [worker.get_metric("worker_face_loads_total") for worker in cluster.workers] == [0, 0, 0]


def test_strangers_policy_is_refused_with_a_detector_that_misses_faces(tmp_path):
    (tmp_path / "settings.toml").write_text(get_video_options("strangers")["settings"])
    result = Cluster(tmp_path).run_command("up", "--directory", tmp_path / "cluster", "--settings",
                                           tmp_path / "settings.toml", check=False)
    assert result.returncode == 1 and "misses small, tilted or profile faces" in result.stderr


@requires_yunet
def test_strangers_policy_hides_every_face_while_one_worker_skips_them(start_cluster, tmp_path):
    clip_path, frame_count = tmp_path / "clip.mp4", OBSCURED_FRAME_COUNT + FRAME_COUNT
    clip.write_clip(clip_path, "close", frame_count, FRAME_RATE, height=360)
    cluster = start_cluster(**get_video_options("strangers", YUNET_DIRECTORY, "yunet"))
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-vf", "scale=120:-2", tmp_path / "small.png")
    result = cluster.run_command("face", "register", "--creator", 42, tmp_path / "small.png", check=False)
    assert "too small or blurred" in result.stderr
    cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")

    def inject_fault():
        time.sleep(OBSCURED_FRAME_COUNT / FRAME_RATE)
        cluster.workers[0].set_fault("skip_face")
    exposure = measure_recording(cluster, clip_path, inject_fault)
    assert exposure.count_exposed_strangers() == 0
    assert_creator_is_visible(cluster, exposure, frame_count)


def test_everyone_is_hidden_without_the_recognition_model(start_cluster, clip_path):
    cluster = start_cluster(**get_video_options())
    result = cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg",
                                 check=False)
    assert result.returncode == 1 and "set video.model_directory" in result.stderr
    result = cluster.run_command("publish", "--creator", 1, "--synthetic", check=False)
    assert result.returncode == 1 and "picture" in result.stderr

    exposure = measure_recording(cluster, clip_path)
    assert exposure.black_count <= FRAME_COUNT / 2
    assert not any(count.exposed_count for count in exposure.faces.values())

    for mode in ["no_model", "echo", "stale", "skip_face"]:
        worker = cluster.workers[0]
        wait_until(lambda: get_worker_states(cluster.controllers[0])[worker.name] == "healthy")
        start_time = time.monotonic()
        worker.set_fault(mode)
        wait_until(lambda: get_worker_states(cluster.controllers[0])[worker.name] == "quarantined")
        assert time.monotonic() - start_time < 2, mode
        worker.set_fault("none")


def test_workers_of_a_local_cluster_have_a_core_for_each_slot(start_cluster):
    """With more slots than cores, the time of a canary predicts a capacity that the pool does not have."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    try:
        cluster = start_cluster(**{**get_video_options(), "workers": 2})
    finally:
        os.sched_setaffinity(0, cores)
    assert [worker.get_metric("worker_slots") for worker in cluster.workers] == [1, 1]


def test_two_default_relays_admit_six_streams_of_720p30(start_cluster, tmp_path):
    """The streams declare the byte rate of 720p30, and send few pictures so that the pool is no limit."""
    cluster = start_cluster(**{**get_video_options(), "relays": 2})
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=64x48:rate=1:duration=60", tmp_path / "in.mp4")
    lines = [cluster.start_command("publish", "--creator", creator, "--input", tmp_path / "in.mp4",
                                   "--bytes-per-second", 30 * (24 + 1280 * 720 * 3 // 2),
                                   stderr=subprocess.PIPE, text=True).stderr.readline()
             for creator in range(7)]
    assert all(line.startswith("publishing stream") for line in lines[:6]), lines
    assert "no primary and standby relay have capacity" in lines[6]


def test_stand_in_refuses_pictures(start_cluster, clip_path):
    cluster = start_cluster(relays=1, workers=1, controllers=1)
    result = cluster.run_command("publish", "--creator", 1, "--input", clip_path, check=False)
    assert result.returncode == 1 and "synthetic" in result.stderr
    for node in cluster.relays + cluster.workers:
        with open(f"/proc/{node.pid}/maps") as maps:
            assert not [line for line in maps if "libavcodec" in line or "dlib" in line]


@pytest.mark.parametrize("arguments",
                         [[], pytest.param(["--model-directory", MODEL_DIRECTORY], marks=requires_model)])
def test_dlib_passes_conformance(tmp_path, arguments):
    result = Cluster(tmp_path).run_command("conformance", "detector", "dlib", *arguments)
    assert result.stdout.count("PASS") == (3 if arguments else 2)


@requires_yunet
def test_yunet_passes_conformance_for_the_strangers_policy(tmp_path):
    result = Cluster(tmp_path).run_command("conformance", "detector", "yunet", "--policy", "strangers",
                                           "--model-directory", YUNET_DIRECTORY)
    assert result.stdout.count("PASS") == 4


def test_yunet_refuses_missing_or_different_weights(tmp_path):
    for expected in ["No such file", "expected 104ee26c"]:
        result = Cluster(tmp_path).run_command("conformance", "detector", "yunet", "--model-directory",
                                               tmp_path, check=False)
        assert result.returncode == 1 and expected in result.stderr
        (tmp_path / "yunet_n_dynamic.onnx").write_text("other weights")
