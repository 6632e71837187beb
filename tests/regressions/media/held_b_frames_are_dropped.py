"""The MediaMTX example drops intact pictures of a phone that sends long runs of B-frames.

The codec releases each run of B-frames at once, and `publish` takes that burst for a backlog. The script
fails if over 5% of the pictures between the first and the last output are missing. --control has no B-frames.
"""

import subprocess

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY, get_option
from harness.media_servers import MediaServers
from harness.outcome import require_condition
from harness.pictures import FFMPEG, parse_pictures
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=30, core_count=4, min_core_count=4)]

FRAME_RATE, B_FRAME_COUNT = get_option("frame_rate", 30), 0 if IS_CONTROL else get_option("b_frame_count", 16)


def main():
    input_path, output_path = WORK_DIRECTORY / "input.flv", WORK_DIRECTORY / "output.frames"
    run_program(
        *FFMPEG, "-f", "lavfi", "-i", f"testsrc=s=320x180:r={FRAME_RATE}:d=14", "-pix_fmt", "yuv420p",
        "-c:v", "libx264", "-preset", "veryfast", "-g", 2 * FRAME_RATE, "-bf", B_FRAME_COUNT, input_path,
    )
    start_video_cluster(detector="yunet", extra_settings="video.detection_height = 180")
    servers = MediaServers()
    subscriber = start_program(
        BINARY, "subscribe", "--creator", 42, "--from", 0, "--format", "frames", "--output", output_path,
        stderr=subprocess.DEVNULL,
    )
    run_program(*FFMPEG, "-re", "-i", input_path, "-c", "copy", "-f", "flv", servers.rtmp_url)
    require_condition(subscriber.wait(30) == 0, servers.read_log("ingest"))
    # Admission can delay the pictures of the first second.
    pictures = parse_pictures(output_path.read_bytes())[FRAME_RATE:]
    expected_count = 1 + round((pictures[-1].timestamp_us - pictures[0].timestamp_us) * FRAME_RATE / 1e6)
    print(f"the subscriber received {len(pictures)} of {expected_count} pictures")
    return len(pictures) < 0.95 * expected_count


if __name__ == "__main__":
    run_main(main)
