"""The decoder of `publish` does not obscure the loss of an early key frame if the timestamps are uneven.

Every fifth step is 67 ms instead of 33 ms. The lost key frame is 17 frames after the previous one, so the
frame numbers still fit. The script fails if a picture that depends on it is not obscured. --control has even
steps.
"""

import subprocess

from harness.case import run_main
from harness.codec import classify_live_pictures, decode_intact_clip, encode_detailed_clip
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.pictures import FFMPEG
from harness.variant import Variant

VARIANTS = [Variant(seconds=2)]

KEY_INTERVAL, LOST_INDEX = 40, 57


def main():
    content = encode_detailed_clip(
        70, "-g", KEY_INTERVAL, "-force_key_frames", f"expr:eq(n,{LOST_INDEX})", "-forced-idr", 1,
        selection="1" if IS_CONTROL else r"mod(n+1\,6)",
    )
    # As a media server does, this leaves no trace of the loss in the container.
    damaged_content = subprocess.run(
        [*FFMPEG, "-i", "-", "-c", "copy", "-bsf:v", rf"noise=drop=eq(n\,{LOST_INDEX})", "-f", "mpegts", "-"],
        input=content, stdout=subprocess.PIPE, check=True,
    ).stdout
    classes = classify_live_pictures(damaged_content, decode_intact_clip(content))
    require_condition(set(classes[KEY_INTERVAL:LOST_INDEX]) == {"i"}, f"intact input is obscured: {classes}")
    print(f"{classes.count('!')} damaged pictures are not obscured")
    return "!" in classes


if __name__ == "__main__":
    run_main(main)
