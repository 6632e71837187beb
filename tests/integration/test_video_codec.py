"""privacy-relay-codec alone: orientation, sizes, colors and timestamps."""
import struct
import subprocess
from collections import namedtuple

import numpy
import pytest

from cluster import BINARY
from video_support import IMAGE_DIRECTORY, probe_video, run_ffmpeg

CODEC = BINARY.parents[1] / "lib/privacy-relay/privacy-relay-codec"
HEADER = struct.Struct("<4sIHHIQ")
Picture = namedtuple("Picture", "width height duration timestamp samples")


def run_codec(*arguments, **options):
    return subprocess.run([CODEC, *map(str, arguments)], check=True, stdout=subprocess.PIPE, **options).stdout


def decode_pictures(path, max_height=720, max_frame_rate=30):
    content, pictures = run_codec("decode", f"file:{path}", max_height, max_frame_rate), []
    while content:
        _, _, width, height, duration, timestamp = HEADER.unpack_from(content)
        end = HEADER.size + width * height * 3 // 2
        samples = numpy.frombuffer(content[HEADER.size:end], numpy.uint8).astype(int)
        pictures.append(Picture(width, height, duration, timestamp, samples))
        content = content[end:]
    return pictures


def assert_matches_ffmpeg(picture, path):
    """ffmpeg applies the orientation of its input, and here also converts the colors."""
    expected = run_ffmpeg("-i", path, "-frames:v", 1, "-vf",
                          "format=rgb24,scale=out_color_matrix=bt709:out_range=tv,format=yuv420p",
                          "-f", "rawvideo", "-")
    assert numpy.abs(picture.samples - numpy.frombuffer(expected, numpy.uint8)).mean() < 2.5


@pytest.mark.parametrize("degrees", [0, 90, 180, 270])
def test_rotation_of_the_container_is_applied(tmp_path, degrees):
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-s", "128x96", "-vf", "setsar=1", "-aspect", "4:3",
               "-pix_fmt", "yuv420p", tmp_path / "upright.mp4")
    run_ffmpeg("-i", tmp_path / "upright.mp4", "-c", "copy", "-metadata:s:v", f"rotate={degrees}",
               tmp_path / "rotated.mp4")
    [picture] = decode_pictures(tmp_path / "rotated.mp4")
    assert (picture.width, picture.height) == ((96, 128) if degrees % 180 else (128, 96))
    assert_matches_ffmpeg(picture, tmp_path / "rotated.mp4")


@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation_of_a_photograph_is_applied(tmp_path, orientation):
    exif = b"Exif\0\0II*\0" + struct.pack("<IHHHIII", 8, 1, 0x0112, 3, 1, orientation, 0)
    jpeg = (IMAGE_DIRECTORY / "hopper.jpg").read_bytes()
    path = tmp_path / "photograph.jpg"
    path.write_bytes(jpeg[:2] + b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif + jpeg[2:])
    [picture] = decode_pictures(path)
    assert (picture.width, picture.height) == ((600, 512) if orientation > 4 else (512, 600))
    assert_matches_ffmpeg(picture, path)


def test_large_odd_and_fast_input_is_reduced(tmp_path):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=641x361:rate=60:duration=1", "-c:v", "ffv1",
               tmp_path / "in.mkv")
    pictures = decode_pictures(tmp_path / "in.mkv", max_height=180)
    assert {picture[:3] for picture in pictures} == {(318, 180, 33_333)}
    assert 30 <= len(pictures) <= 31 and pictures[-1].timestamp > 950_000


def test_size_and_rotation_change_in_mid_stream(tmp_path):
    """The third part is rotated by an H.264 display orientation message."""
    rotation = ["-bsf:v", "h264_metadata=display_orientation=insert:rotate=90"]
    parts = [("160x90", []), ("320x180", []), ("320x180", rotation), ("90x160", [])]
    (tmp_path / "in.ts").write_bytes(b"".join(
        run_ffmpeg("-f", "lavfi", "-i", f"color=white:size={size}:rate=10:duration=0.3", "-c:v", "libx264",
                   "-bf", 0, *options, "-output_ts_offset", 0.3 * index, "-f", "mpegts", "-")
        for index, (size, options) in enumerate(parts)))
    pictures = decode_pictures(tmp_path / "in.ts")
    assert [picture[:2] for picture in pictures] == [
        size for size in [(160, 90), (320, 180), (180, 320), (90, 160)] for _ in range(3)]

    run_codec("encode", f"file:{tmp_path}/out.mp4", input=run_codec("decode", f"file:{tmp_path}/in.ts", 720,
                                                                    30))
    outputs = decode_pictures(tmp_path / "out.mp4")
    assert [picture.timestamp for picture in outputs] == list(range(0, 1_200_000, 100_000))
    # The portrait pictures take 50 of the 160 columns.
    white_column_counts = [int((picture.samples[:160] > 128).sum()) for picture in outputs]
    assert white_column_counts == [160] * 6 + [50] * 6


@pytest.mark.parametrize("extension", ["mp4", "mkv", "ts", "flv"])
def test_variable_frame_rate_keeps_its_timestamps(tmp_path, extension):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=64x48:rate=25:duration=2", "-vf",
               "select=lt(n\\,20)+gt(n\\,44)", "-fps_mode", "passthrough", "-pix_fmt", "yuv420p",
               tmp_path / "in.mkv")
    output_path = tmp_path / f"out.{extension}"
    run_codec("encode", f"file:{output_path}", input=run_codec("decode", f"file:{tmp_path}/in.mkv", 720, 30))
    times = [float(packet["pts_time"]) for packet in probe_video(output_path)["packets"]]
    assert [time - times[0] for time in times] == pytest.approx(
        [index / 25 for index in [*range(20), *range(45, 50)]], abs=0.001)
