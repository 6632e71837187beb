"""`publish` exits with 0 for an MP4 or Matroska file that has only half of the bytes that its header
declares.

--control publishes the complete files.
"""

import subprocess

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.pictures import FFMPEG
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=20, core_count=3, min_core_count=3)]


def check_truncated_files():
    start_video_cluster(extra_settings="video.detection_height = 180")
    has_fault = False
    for extension in ("mp4", "mkv"):
        path = WORK_DIRECTORY / f"input.{extension}"
        run_program(
            *FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=8:d=4", "-c:v", "libx264",
            "-preset", "ultrafast", "-movflags", "faststart", path,
        )
        if not IS_CONTROL:
            path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
        for location in (path, "pipe:0"):
            result = subprocess.run(
                [BINARY, "publish", "--creator", "42", "--fps", "8", "--input", location],
                input=path.read_bytes(), capture_output=True, timeout=60,
            )
            print(
                f"{extension} from {location}: exit code {result.returncode}, "
                f"{result.stderr.decode().splitlines()[-1]}"
            )
            if b"NO_CAPACITY" in result.stderr or (IS_CONTROL and result.returncode):
                raise RuntimeError("publish failed for a cause other than the truncation")
            has_fault |= result.returncode == 0 and b"published 32 frames" not in result.stderr
    return has_fault


if __name__ == "__main__":
    run_main(check_truncated_files)
