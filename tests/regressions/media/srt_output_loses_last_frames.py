"""`subscribe --output srt://...` exits with 0 although the peer never gets the last frames.

--control sends the same MPEG-TS to a tcp:// peer.
"""

import socket
import subprocess
import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.media_servers import find_free_port
from harness.pictures import FFMPEG
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=20, core_count=3, min_core_count=3)]


FRAME_COUNT = 32


def check_output():
    input_path, output_path = WORK_DIRECTORY / "input.mp4", WORK_DIRECTORY / "output.ts"
    run_program(*FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=8", "-frames:v", FRAME_COUNT, input_path)
    start_video_cluster(extra_settings="video.detection_height = 180")
    has_fault = False
    for latency_microseconds in (120_000, 2_000_000):  # SRT's default, and a usual value for the Internet.
        if IS_CONTROL:
            url, query = f"tcp://127.0.0.1:{find_free_port()}", "listen=1"
        else:
            url, query = (
                f"srt://127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}",
                f"mode=listener&latency={latency_microseconds}",
            )
        receiver = start_program(
            *FFMPEG, "-f", "data", "-raw_packet_size", 188, "-i", f"{url}?{query}", "-map", 0, "-c", "copy",
            "-f", "data", output_path, stderr=subprocess.DEVNULL,
        )
        time.sleep(1)
        subscriber = start_program(BINARY, "subscribe", "--creator", 42, "--from", 0, "--output", url)
        run_program(BINARY, "publish", "--creator", 42, "--input", input_path)
        exit_code = subscriber.wait(30)
        receiver.wait(30)
        received_count = int(
            run_program(
                "ffprobe", "-v", "quiet", "-count_frames", "-show_entries", "stream=nb_read_frames",
                "-of", "csv=p=0", output_path,
            ).split()[0]
        )
        print(f"{query}: exit code {exit_code}, the peer received {received_count} of {FRAME_COUNT} frames")
        has_fault |= exit_code == 0 and received_count < FRAME_COUNT
    return has_fault


if __name__ == "__main__":
    run_main(check_output)
