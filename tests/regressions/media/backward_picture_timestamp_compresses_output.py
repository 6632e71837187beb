"""After a picture timestamp jumps backward, `subscribe` writes the following frames 1 ms apart.

The input is two concatenated picture files of 2 s, each starting at 0, like two recordings of `subscribe`.
--control continues the timestamps in the second one.
"""

import struct
import zlib

from harness.case import run_main
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [Variant(seconds=15, core_count=3, min_core_count=3)]


FRAME_RATE = 8


def encode_gray_picture(index):
    body = struct.pack("<HHIQ", 320, 180, 10**6 // FRAME_RATE, index * 10**6 // FRAME_RATE) + bytes([128]) * (
        320 * 180 * 3 // 2
    )
    return b"PIC1" + struct.pack("<I", zlib.crc32(body)) + body


def check_timestamps():
    input_path = WORK_DIRECTORY / "input.frames"
    input_path.write_bytes(
        b"".join(encode_gray_picture(index if IS_CONTROL else index % 16) for index in range(32))
    )
    start_video_cluster(extra_settings="video.detection_height = 180")
    timestamps = [picture.timestamp_us // 1000 for picture in start_video_stream(input_path, 42, "frames")()]
    print(f"timestamps in ms: {timestamps}; expected 3875 for the last")
    return timestamps[-1] < 3500


if __name__ == "__main__":
    run_main(check_timestamps)
