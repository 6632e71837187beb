"""The decoder of `publish` exits with 0 for an AVI file that is truncated inside an audio packet.

The container declares the file's length. The script fails if the decoder succeeds with only some of the
pictures. --control truncates a video packet.
"""

import json
import subprocess

from harness.case import run_main
from harness.codec import CODEC
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.pictures import FFMPEG, parse_pictures
from harness.processes import run_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=2)]
FRAME_COUNT = 40


def main():
    path = WORK_DIRECTORY / "input.avi"
    run_program(
        *FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=10", "-f", "lavfi", "-i", "sine",
        "-t", FRAME_COUNT / 10, "-c:v", "libx264", "-c:a", "mp3", path,
    )
    report = run_program(
        "ffprobe", "-v", "error", "-select_streams", "v" if IS_CONTROL else "a", "-show_packets",
        "-of", "json", path,
    )
    packets = json.loads(report)["packets"]
    packet = packets[len(packets) // 2]
    path.write_bytes(path.read_bytes()[:int(packet["pos"]) + int(packet["size"]) // 2])
    result = subprocess.run([CODEC, "decode", f"file:{path}", "720", "30"], capture_output=True, timeout=40)
    picture_count = len(parse_pictures(result.stdout))
    print(f"the decoder exited with {result.returncode} after {picture_count} of {FRAME_COUNT} pictures")
    require_condition(0 < picture_count < FRAME_COUNT, result.stderr.decode())
    return result.returncode == 0


if __name__ == "__main__":
    run_main(main)
