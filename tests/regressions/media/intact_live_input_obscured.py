"""`publish` takes an intact live input with B-frames for damaged, and hides the creator.

MediaMTX serves a moving picture of the registered creator over RTSP on TCP, so nothing is lost. The video is
H.265 with B-frames and an IDR frame each second. The script fails if the creator is visible in under 80% of
the verified frames after the first 3 s. --control has no B-frames.
"""

import subprocess
import time

import numpy

from harness.case import run_main
from harness.environment import BINARY, IS_CONTROL, WORK_DIRECTORY
from harness.media_servers import find_free_port
from harness.pictures import FFMPEG, is_black
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream
from harness.video_inputs import get_mediamtx_path, get_photograph_path

VARIANTS = [Variant(seconds=35, core_count=4, min_core_count=4)]


FRAME_RATE = 15


def check_live_input():
    clip_path, configuration_path, port = (
        WORK_DIRECTORY / "clip.mp4",
        WORK_DIRECTORY / "mediamtx.yml",
        find_free_port(),
    )
    run_program(
        *FFMPEG, "-loop", 1, "-framerate", FRAME_RATE, "-i", get_photograph_path("creator.jpg"), "-t", 20,
        "-vf", "crop=720:406:40+30*sin(t):120", "-pix_fmt", "yuv420p", "-c:v", "libx265",
        "-preset", "veryfast", "-x265-params",
        f"crf=20:keyint={FRAME_RATE}:open-gop=0:log-level=0" + (":bframes=0" if IS_CONTROL else ""),
        clip_path,
    )
    configuration_path.write_text(
        f"rtspAddress: 127.0.0.1:{port}\nrtspTransports: [tcp]\nrtmp: false\nsrt: false\nhls: false\n"
        "webrtc: false\npaths:\n  camera:\n"
    )
    start_program(get_mediamtx_path(), configuration_path, cwd=WORK_DIRECTORY, stdout=subprocess.DEVNULL)
    start_video_cluster()
    run_program(BINARY, "face", "register", "--creator", 42, get_photograph_path("creator.jpg"))
    url = f"rtsp://127.0.0.1:{port}/camera"
    start_program(*FFMPEG, "-re", "-i", clip_path, "-c", "copy", "-rtsp_transport", "tcp", "-f", "rtsp", url)
    time.sleep(1)
    pictures = start_video_stream(url, 42, "frames", ["--fps", FRAME_RATE, "--frames", 13 * FRAME_RATE])()
    pictures = [picture for picture in pictures[3 * FRAME_RATE:] if not is_black(picture)]
    if len(pictures) < 5 * FRAME_RATE:
        raise RuntimeError(f"only {len(pictures)} frames are not black")
    # An obscured picture has no edges.
    visible_count = sum(
        numpy.abs(numpy.diff(picture.luma.astype(int), axis=0)).max() > 12 for picture in pictures
    )
    print(f"the creator is visible in {visible_count} of {len(pictures)} verified frames")
    return visible_count < 0.8 * len(pictures)


if __name__ == "__main__":
    run_main(check_live_input)
