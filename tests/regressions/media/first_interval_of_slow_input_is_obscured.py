"""The decoder of `publish` obscures an intact live input of 2 frames/s until its second key frame.

Its first step is over 8 frames at --fps, which counts as a loss. The script fails if a picture is obscured.
--control has 10 frames/s.
"""

from harness.case import run_main
from harness.codec import classify_live_pictures, decode_intact_clip, encode_detailed_clip
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=1)]


def main():
    content = encode_detailed_clip(12, "-g", 6, selection=rf"not(mod(n\,{3 if IS_CONTROL else 15}))")
    classes = classify_live_pictures(content, decode_intact_clip(content))
    print(f"{classes.count('o')} of {len(classes)} pictures are obscured")
    return "o" in classes


if __name__ == "__main__":
    run_main(main)
