"""`publish` reports a timeout when an SRT sender waits for a latency of 5 s and then closes normally.

media.md tells a sender to wait that long. This one keeps sending keep-alives meanwhile. The script
fails if `publish` does not exit with 0. --control has a latency of 2 s.
"""

import socket
import subprocess
import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL
from harness.media_servers import find_free_port
from harness.outcome import require_condition
from harness.pictures import FFMPEG
from harness.processes import start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=30, core_count=3, min_core_count=3)]
LATENCY_SECONDS = 2 if IS_CONTROL else 5


def main():
    start_video_cluster(extra_settings="video.detection_height = 180")
    url = f"srt://127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
    # The data format forwards each byte at once, so nothing is left to send at the close.
    sender = start_program(
        *FFMPEG, "-f", "data", "-raw_packet_size", 188, "-i", "pipe:0", "-map", 0, "-c", "copy",
        "-flush_packets", 1, "-f", "data", f"{url}?mode=listener&latency={LATENCY_SECONDS * 10**6}",
        stdin=subprocess.PIPE,
    )
    encoder = start_program(
        *FFMPEG, "-re", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=8:d=5", "-c:v", "libx264",
        "-tune", "zerolatency", "-g", 8, "-f", "mpegts", "-", stdout=sender.stdin,
    )
    time.sleep(2)
    publisher = start_program(
        BINARY, "publish", "--creator", 42, "--fps", 8, "--input", url, stderr=subprocess.PIPE, text=True
    )
    encoder.wait(20)
    time.sleep(LATENCY_SECONDS + 0.5)
    sender.stdin.close()
    error_output = publisher.communicate(timeout=30)[1]
    require_condition(sender.wait(10) == 0 and "publishing stream" in error_output, error_output)
    print(f"exit code {publisher.returncode}: {error_output!r}")
    return publisher.returncode != 0


if __name__ == "__main__":
    run_main(main)
