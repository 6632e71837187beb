"""Clips with lost data, and what the decoder of `publish` makes of them."""

import subprocess
from pathlib import Path

import numpy

from .environment import BINARY, WORK_DIRECTORY
from .outcome import require_condition
from .pictures import FFMPEG, parse_pictures
from .processes import run_program

CODEC = Path(BINARY).parents[1] / "lib/privacy-relay/privacy-relay-codec"


def encode_detailed_clip(frame_count, *options, selection="1"):
    """Return H.264 in MPEG-TS, which is the same on every CPU. `selection` is ffmpeg's filter `select`."""
    source = f"testsrc2=size=256x144:rate=30,noise=alls=20:allf=t,select={selection}"
    return run_program(
        *FFMPEG, "-f", "lavfi", "-i", source, "-fps_mode", "vfr", "-frames:v", frame_count,
        "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-threads", 1,
        "-x264-params", "scenecut=0:cpu-independent=1", *options, "-f", "mpegts", "-",
    )


def add_container(raw_path):
    """Return an MP4 file with the same packets. The policy `strangers` shows no raw H.264 or H.265."""
    path = raw_path.with_suffix(".mp4")
    run_program(*FFMPEG, "-i", raw_path, "-c", "copy", path)
    return path


def run_decoder(url, content=b""):
    result = subprocess.run([CODEC, "decode", url, "720", "30"], input=content, capture_output=True)
    require_condition(result.returncode == 0, result.stderr.decode())
    return parse_pictures(result.stdout)


def decode_intact_clip(content):
    path = WORK_DIRECTORY / "intact.ts"
    path.write_bytes(content)
    pictures = run_decoder(f"file:{path}")
    require_condition(pictures and not any(map(is_obscured, pictures)), "the intact clip is obscured")
    return pictures


def is_obscured(picture):
    return numpy.abs(numpy.diff(picture.luma.astype(int), 2)).mean() < 1


def classify_live_pictures(content, intact_pictures):
    """Return a character for each picture of `content`: "i" if it is intact, and "o" if it is obscured.

    A damaged one is "c" if it is marked as creator_only, and otherwise "!".
    """
    intact_lumas = {picture.luma.tobytes() for picture in intact_pictures}
    return "".join(
        "i" if picture.luma.tobytes() in intact_lumas else "o" if is_obscured(picture)
        else "c" if picture.is_creator_only else "!"
        for picture in run_decoder("pipe:0", content)
    )
