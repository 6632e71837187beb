"""`publish` drops the last pictures of a live input that once had a long run of B-frames.

The codec delays every picture by the longest run, and writes them at once at the end, which `publish` takes
for a backlog. The input is Matroska over SRT: 3 s with runs of 16 B-frames, then key frames with
short runs. The script fails if over 3 pictures are missing at the end. --control has no B-frames.
"""

import socket
import subprocess
import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY, get_option
from harness.media_servers import find_free_port
from harness.outcome import require_condition
from harness.pictures import FFMPEG, parse_pictures
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=25, core_count=3, min_core_count=3)]
FRAME_RATE, SECONDS = get_option("frame_rate", 15), 8


def main():
    input_path, output_path = WORK_DIRECTORY / "input.mkv", WORK_DIRECTORY / "output.frames"
    run_program(
        *FFMPEG, "-f", "lavfi", "-i", f"testsrc=s=320x180:r={FRAME_RATE}:d={SECONDS}", "-pix_fmt", "yuv420p",
        "-c:v", "libx264", "-preset", "veryfast", "-bf", 0 if IS_CONTROL else 16, "-b_strategy", 0,
        "-force_key_frames", "expr:gte(t,3)*not(mod(n,3))", input_path,
    )
    start_video_cluster(detector="yunet", extra_settings="video.detection_height = 180")
    url = f"srt://127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
    subscriber = start_program(
        BINARY, "subscribe", "--creator", 42, "--from", 0, "--format", "frames", "--output", output_path,
        stderr=subprocess.DEVNULL,
    )
    publisher = start_program(
        BINARY, "publish", "--creator", 42, "--fps", FRAME_RATE, "--input", f"{url}?mode=listener",
        stderr=subprocess.PIPE, text=True,
    )
    time.sleep(1)
    sender = start_program(
        *FFMPEG, "-probesize", 32, "-f", "data", "-raw_packet_size", 188, "-i", "pipe:0", "-map", 0,
        "-c", "copy", "-flush_packets", 1, "-f", "data", url, stdin=subprocess.PIPE,
    )
    start_program(
        *FFMPEG, "-re", "-i", input_path, "-c", "copy", "-cluster_time_limit", 0, "-flush_packets", 1,
        "-f", "matroska", "-", stdout=sender.stdin,
    ).wait(30)
    time.sleep(1)
    sender.stdin.close()
    log = publisher.communicate(timeout=30)[1]
    require_condition(publisher.returncode == 0 and subscriber.wait(30) == 0, log)
    pictures = parse_pictures(output_path.read_bytes())
    indexes = [round(picture.timestamp_us * FRAME_RATE / 1e6) for picture in pictures]
    print(f"received {len(pictures)} pictures; missing: {sorted(set(range(indexes[-1])) - set(indexes))}")
    return indexes[-1] - indexes[-21] > 23


if __name__ == "__main__":
    run_main(main)
