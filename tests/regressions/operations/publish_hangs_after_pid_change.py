"""`publish` publishes nothing, without an error, once the video of an MPEG-TS input moves to another PID.

An encoder sends 3 s over UDP and is replaced by one that sends 15 s with another video PID. The script fails
if `publish` has neither published the later frames nor failed. --control keeps the PID.
"""

import socket
import subprocess
import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.media_servers import find_free_port
from harness.outcome import require_condition
from harness.pictures import FFMPEG
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=35, core_count=4, min_core_count=4)]


FRAME_RATE = 8


def check_pid_change():
    clip_path, output_path = WORK_DIRECTORY / "clip.ts", WORK_DIRECTORY / "output.json"
    run_program(
        *FFMPEG, "-f", "lavfi", "-i", f"testsrc2=s=320x180:r={FRAME_RATE}:d=3", "-c:v", "libx264",
        "-g", FRAME_RATE, "-bf", 0, clip_path,
    )
    start_video_cluster(detector="yunet", extra_settings="video.detection_height = 180")
    url = f"udp://127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
    start_program(
        BINARY, "subscribe", "--creator", 42, "--format", "json", "--output", output_path,
        stderr=subprocess.DEVNULL,
    )
    publisher = start_program(BINARY, "publish", "--creator", 42, "--fps", FRAME_RATE, "--input", url)
    time.sleep(1)
    for repeat_count, video_pid in ((0, 256), (4, 256 if IS_CONTROL else 512)):
        run_program(
            *FFMPEG, "-re", "-stream_loop", repeat_count, "-i", clip_path, "-c", "copy",
            "-mpegts_start_pid", video_pid, "-f", "mpegts", f"{url}?pkt_size=1316",
        )
    frame_count = len(output_path.read_text().splitlines())
    print(
        f"the subscriber has {frame_count} of {18 * FRAME_RATE} frames; "
        f"the exit code of publish is {publisher.poll()}"
    )
    require_condition(frame_count, "no frame of the first encoder was published")
    return frame_count <= 4 * FRAME_RATE and publisher.poll() != 1


if __name__ == "__main__":
    run_main(check_pid_change)
