"""The MediaMTX example disconnects a phone whose H.264 has intra refresh, and viewers never get a picture.

`publish` connects after the stream's only IDR frame, and MediaMTX sends an RTMP reader nothing before the
next one. The script fails if the phone is disconnected, or no frame is published, within 16 s. --control has
an IDR frame every 2 s instead.
"""

import subprocess
import time

from harness.case import run_main
from harness.environment import IS_CONTROL
from harness.media_servers import MediaServers
from harness.pictures import FFMPEG
from harness.processes import start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=30, core_count=4, min_core_count=4)]


def check_phone():
    start_video_cluster(detector="yunet", extra_settings="video.detection_height = 180")
    servers = MediaServers()
    phone = start_program(
        *FFMPEG, "-re", "-f", "lavfi", "-i", "testsrc2=s=640x360:r=10", "-c:v", "libx264",
        "-preset", "veryfast", "-tune", "zerolatency", "-g", 20, "-intra-refresh", int(not IS_CONTROL),
        "-f", "flv", servers.rtmp_url, stderr=subprocess.DEVNULL,
    )
    time.sleep(16)
    log = servers.read_log("ingest")
    if "is publishing to path" not in log or "NO_CAPACITY" in log:
        raise RuntimeError(f"the push did not start or was refused: {log}")
    is_connected, is_published = phone.poll() is None, "publishing stream" in log
    print(
        f"phone connected: {is_connected}; stream published: {is_published}",
        *(line for line in log.splitlines() if line.startswith("privacy-relay")),
        sep="\n",
    )
    return not (is_connected and is_published)


if __name__ == "__main__":
    run_main(check_phone)
