"""Optional inputs of the video cases. A case that asks for a missing one is skipped."""

import os
from pathlib import Path

from .environment import SOURCE_DIRECTORY
from .outcome import skip_unless

VIDEO_DIRECTORY = SOURCE_DIRECTORY / "build/video"


def get_photograph_path(name):
    directory = os.environ.get("PRIVACY_RELAY_PHOTOGRAPH_DIRECTORY")
    skip_unless(directory, "the photographs in PRIVACY_RELAY_PHOTOGRAPH_DIRECTORY")
    return Path(directory, name).resolve(strict=True)


def get_mediamtx_path():
    path = VIDEO_DIRECTORY / "bin/mediamtx"
    skip_unless(path.exists(), "MediaMTX: run `make build/video`")
    return path


def link_models(model_directory, detector):
    """Create `model_directory` with the recognition model and the weights of `detector`."""
    paths = list(VIDEO_DIRECTORY.glob("face_recognition_models/models/*.dat"))
    skip_unless(paths, "the recognition model: run `make build/video`")
    if detector in ("yunet", "sface"):
        directory = os.environ.get("PRIVACY_RELAY_MODEL_DIRECTORY")
        skip_unless(directory, "YuNet's weights in PRIVACY_RELAY_MODEL_DIRECTORY")
        paths.append(Path(directory, "yunet_n_dynamic.onnx").resolve(strict=True))
    if detector == "sface":
        paths.append(Path(directory, "face_recognition_sface_2021dec.onnx").resolve(strict=True))
    model_directory.mkdir()
    for path in paths:
        (model_directory / path.name).symlink_to(path)
