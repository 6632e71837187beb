"""The decoder of `publish` does not keep the frame rate that raw H.264 declares.

Such a stream has no timestamps, so each frame lasts as long as one at --fps. A clip of 2 s at 60 frames/s
then lasts 4 s. The script fails if its duration differs by over 10%. --control puts it into MPEG-TS.
"""

from harness.case import run_main
from harness.codec import run_decoder
from harness.environment import IS_CONTROL
from harness.pictures import FFMPEG
from harness.processes import run_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=1)]
CLIP_SECONDS = 2


def main():
    content = run_program(
        *FFMPEG, "-f", "lavfi", "-i", f"testsrc2=s=64x64:r=60:d={CLIP_SECONDS}", "-c:v", "libx264",
        "-f", "mpegts" if IS_CONTROL else "h264", "-",
    )
    seconds = run_decoder("pipe:0", content)[-1].timestamp_us / 1e6
    print(f"the last picture of {CLIP_SECONDS} s is at {seconds:.2f} s")
    return abs(seconds / CLIP_SECONDS - 1) > 0.1


if __name__ == "__main__":
    run_main(main)
