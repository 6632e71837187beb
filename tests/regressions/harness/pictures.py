"""Clips, and what the pictures of an output show."""

import collections
import struct
import subprocess

import numpy
from PIL import Image

from .environment import WORK_DIRECTORY
from .video_inputs import get_photograph_path

FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-y"]
PICTURE_HEADER = struct.Struct("<4sIHHIQ")
Picture = collections.namedtuple("Picture", "timestamp_us luma is_creator_only", defaults=[False])


def load_image(name):
    return Image.open(get_photograph_path(name)).convert("RGB")


def parse_pictures(content):
    pictures, offset = [], 0
    while offset + PICTURE_HEADER.size <= len(content):
        _, _, width, height, _, timestamp_us = PICTURE_HEADER.unpack_from(content, offset)
        luma = numpy.frombuffer(content, numpy.uint8, width * height, offset + PICTURE_HEADER.size).reshape(
            height, width
        )
        pictures.append(Picture(timestamp_us % 2**63, luma, timestamp_us >= 2**63))
        offset += PICTURE_HEADER.size + width * height * 3 // 2
    return pictures


def write_clip(name, images, frame_rate):
    """Encode images, which have one size, as an H.264 file in the work directory."""
    path = WORK_DIRECTORY / name
    width, height = images[0].size
    process = subprocess.Popen(
        [
            "ffmpeg", "-v", "error", "-y", "-f", "rawvideo", "-pix_fmt", "rgb24", "-s", f"{width}x{height}",
            "-r", str(frame_rate), "-i", "-", "-vf", "scale=out_color_matrix=bt709", "-colorspace", "bt709",
            "-pix_fmt", "yuv420p", "-crf", "18", "-preset", "veryfast", path,
        ],
        stdin=subprocess.PIPE,
    )
    for image in images:
        process.stdin.write(image.tobytes())
    process.stdin.close()
    if process.wait(120):
        raise RuntimeError(f"ffmpeg exited with {process.returncode}")
    return path


def is_black(picture):
    return picture.luma.max() <= 16


def is_region_visible(picture, image, box):
    """True if the vertical gradients of box (left, top, right, bottom) in picture correlate with those of
    image.
    """

    def compute_gradients(luma):
        reduced = numpy.asarray(Image.fromarray(luma).crop(box).resize((32, 32), Image.BOX), dtype=float)
        return numpy.diff(reduced, axis=0).ravel()

    actual = compute_gradients(picture.luma)
    expected = compute_gradients(numpy.asarray(image.convert("L")))
    return bool(actual.std() > 0 and numpy.corrcoef(actual, expected)[0, 1] > 0.8)
