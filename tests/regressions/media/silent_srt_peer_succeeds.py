"""`publish --input srt://...` exits with 0 when its peer becomes silent in mid-stream (SIGSTOP).

--control uses RTMP, for which the same silence is an error.
"""

import signal
import socket
import subprocess
import time

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL
from harness.media_servers import find_free_port
from harness.pictures import FFMPEG
from harness.processes import start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=25, core_count=3, min_core_count=3)]


def check_silence():
    start_video_cluster(extra_settings="video.detection_height = 180")
    if IS_CONTROL:
        url = f"rtmp://127.0.0.1:{find_free_port()}/in/42"
        output_options = ["-f", "flv", "-listen", 1, url]
    else:
        url = f"srt://127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
        output_options = ["-f", "mpegts", f"{url}?mode=listener"]
    sender = start_program(
        *FFMPEG, "-re", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=8", "-c:v", "libx264",
        "-tune", "zerolatency", "-g", 8, *output_options,
    )
    time.sleep(1)
    publisher = start_program(
        BINARY, "publish", "--creator", 42, "--fps", 8, "--input", url, stderr=subprocess.PIPE, text=True
    )
    if "publishing stream" not in (line := publisher.stderr.readline()):
        raise RuntimeError(f"publish printed {line!r}, expected 'publishing stream'")
    time.sleep(2)
    sender.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    exit_code = publisher.wait(40)
    print(
        f"exit code {exit_code} after {time.monotonic() - start_time:.1f} s of silence: "
        f"{publisher.stderr.read()!r}"
    )
    sender.kill()
    return exit_code == 0


if __name__ == "__main__":
    run_main(check_silence)
