"""Clusters that carry pictures, and the clips and measurements of bench/video."""
import json
import os
import subprocess
import sys

import pytest

from cluster import SOURCE_DIRECTORY

sys.path.append(str(SOURCE_DIRECTORY / "bench/video"))

# `make build/video` installs these from conda-forge.
MODEL_DIRECTORY = SOURCE_DIRECTORY / "build/video/face_recognition_models/models"
MEDIAMTX = SOURCE_DIRECTORY / "build/video/bin/mediamtx"
IMAGE_DIRECTORY = SOURCE_DIRECTORY / "bench/video/images"

requires_model = pytest.mark.skipif(not MODEL_DIRECTORY.exists(), reason="run `make build/video`")
# A directory with the models of every detector. docs/guides/video.md has their sources.
YUNET_DIRECTORY = os.environ.get("PRIVACY_RELAY_MODEL_DIRECTORY", "")
requires_yunet = pytest.mark.skipif(not YUNET_DIRECTORY, reason="set PRIVACY_RELAY_MODEL_DIRECTORY")


def get_video_options(policy="creator_only", model_directory="", detector="dlib"):
    """Return the options of a cluster with three workers of two slots and the smallest detection size."""
    settings = f"""
        verifier = "regions"
        transforms = ["{detector}"]
        worker.slot_count = 2
        video = {{policy = "{policy}", model_directory = "{model_directory}", detection_height = 180}}
    """
    return {"relays": 1, "controllers": 1, "workers": 3, "failure_domains": 3, "settings": settings}


def run_ffmpeg(*arguments):
    return subprocess.run(["ffmpeg", "-v", "error", "-y", *map(str, arguments)], check=True,
                          stdout=subprocess.PIPE).stdout


def probe_video(path):
    """Return ffprobe's description of the container, its streams and its packets."""
    return json.loads(
        subprocess.run(
            ["ffprobe", "-v", "error", "-of", "json", "-show_format", "-show_streams", "-show_packets", path],
            check=True, stdout=subprocess.PIPE).stdout)


def record_stream(cluster, creator, input_path, output_path, on_first_frame=None):
    """Publish `input_path` and record all of it."""
    subscriber = cluster.start_command("subscribe", "--creator", creator, "--from", 0, "--wait", 60,
                                       "--output", output_path)
    publisher = cluster.start_command("publish", "--creator", creator, "--input", input_path,
                                      "--max-height", 360, stderr=subprocess.PIPE, text=True)
    line = publisher.stderr.readline()
    assert line.startswith("publishing stream"), line
    if on_first_frame:
        on_first_frame()
    assert publisher.wait(60) == 0, publisher.stderr.read()
    assert subscriber.wait(30) == 0
