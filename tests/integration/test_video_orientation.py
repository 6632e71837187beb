"""privacy-relay-codec applies each display orientation message of H.264 and H.265 to exactly its frames."""
import re

import pytest

from test_video_codec import decode_pictures
from video_support import run_ffmpeg

FRAME_RATE, KEY_FRAME_INTERVAL = 16, 4
ENCODERS = {
    "h264": ["-c:v", "libx264", "-x264-params"],
    "hevc": ["-c:v", "libx265", "-x265-params"],
}
# With this parameter, only the first key frame is an IDR frame.
OPEN_GOP_PARAMETERS = {"h264": "intra-refresh", "hevc": "open-gop"}
SLICE_PATTERNS = {"h264": rb"\0\0\x01[\x01\x21\x41\x61\x65]", "hevc": rb"\0\0\x01[\x00-\x2a]\x01"}
SEI_PREFIXES = {"h264": "00000106", "hevc": "0000014e01"}
# Each rotation is by 180 degrees.
MESSAGES = {
    "h264": {"persistent": "2f03100009", "single": "2f03100014", "cancel": "2f01c0"},
    "hevc": {"persistent": "2f03100018", "single": "2f03100008", "cancel": "2f01c0"},
}
pytestmark = pytest.mark.parametrize("codec", ENCODERS)


def write_clip(path, codec, messages, is_gop_open=False):
    """Write 12 frames with a white top half. `messages` maps a frame index to a key of MESSAGES."""
    content = run_ffmpeg(
        "-f", "lavfi", "-i", f"color=white:size=64x32:rate={FRAME_RATE},pad=64:64", "-frames:v", 12,
        *ENCODERS[codec],
        f"keyint={KEY_FRAME_INTERVAL}:bframes=0:{OPEN_GOP_PARAMETERS[codec]}={is_gop_open:d}:log-level=0",
        "-f", codec, "-")
    offsets = [match.start() for match in re.finditer(SLICE_PATTERNS[codec], content)]
    assert len(offsets) == 12
    for index, name in sorted(messages.items(), reverse=True):
        unit = bytes.fromhex(SEI_PREFIXES[codec] + MESSAGES[codec][name] + "80")
        content = content[:offsets[index]] + unit + content[offsets[index]:]
    stream_path = path.with_suffix(f".{codec}")
    stream_path.write_bytes(content)
    run_ffmpeg("-r", FRAME_RATE, "-i", stream_path, "-c", "copy", path)


def classify_orientations(path, max_frame_rate=30):
    """Return one character for each picture: "r" if it is rotated, otherwise "-"."""
    return "".join("r" if picture.samples[0] < 128 else "-"
                   for picture in decode_pictures(path, max_frame_rate=max_frame_rate))


def test_message_of_a_frame_that_exceeds_the_frame_rate_is_applied(tmp_path, codec):
    write_clip(tmp_path / "clip.mp4", codec, {4: "persistent"})
    assert re.fullmatch("-{2,3}rr-{2,3}", classify_orientations(tmp_path / "clip.mp4", FRAME_RATE // 2))


def test_message_of_a_frame_that_an_edit_list_trims_is_applied(tmp_path, codec):
    write_clip(tmp_path / "clip.mp4", codec, {4: "persistent"})
    run_ffmpeg("-ss", 6 / FRAME_RATE, "-i", tmp_path / "clip.mp4", "-c", "copy", tmp_path / "trimmed.mp4")
    assert classify_orientations(tmp_path / "trimmed.mp4") == "rr----"


@pytest.mark.parametrize("extension", ["mp4", "ts"])
def test_rotation_ends_where_the_standard_ends_it(tmp_path, codec, extension):
    path = tmp_path / f"clip.{extension}"
    for messages, is_gop_open, expected in [({0: "persistent"}, False, "rrrr--------"),
                                            ({4: "persistent", 6: "cancel"}, False, "----rr------"),
                                            ({1: "single", 2: "single"}, False, "-rr---------"),
                                            ({2: "persistent"}, True, "--rrrrrrrrrr")]:
        write_clip(path, codec, messages, is_gop_open)
        assert classify_orientations(path) == expected, messages
