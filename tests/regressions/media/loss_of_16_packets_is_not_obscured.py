"""The decoder of `publish` does not obscure some H.264 pictures that lose 16 MPEG-TS packets.

The continuity counter has 4 bits, so it hides such a loss. The script tries 230 offsets inside the frames of
one clip, and fails at the first that yields a damaged picture that `strangers` would show.
--control loses 15 packets at each offset.
"""

from harness.case import run_main
from harness.codec import classify_live_pictures, decode_intact_clip, encode_detailed_clip
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]

PACKET_BYTES, LOST_PACKET_COUNT = 188, 15 if IS_CONTROL else 16
KEY_INTERVAL, LOSS_COUNT = 10, 230
VIDEO_PID = 0x100  # With no flag, so the packet starts no frame.


def list_loss_offsets(content):
    """Return the offsets at which LOST_PACKET_COUNT packets in a row continue one frame."""
    offsets, run_length = [], 0
    for offset in range(0, len(content), PACKET_BYTES):
        is_continuation = int.from_bytes(content[offset + 1:offset + 3], "big") == VIDEO_PID
        run_length = run_length + 1 if is_continuation else 0
        if run_length > LOST_PACKET_COUNT:
            offsets.append(offset - LOST_PACKET_COUNT * PACKET_BYTES)
    return offsets


def main():
    content = encode_detailed_clip(KEY_INTERVAL + 3, "-crf", 22, "-g", KEY_INTERVAL)
    intact_pictures, offsets = decode_intact_clip(content), list_loss_offsets(content)[:LOSS_COUNT]
    require_condition(len(offsets) == LOSS_COUNT, f"the clip has only {len(offsets)} offsets for a loss")
    for offset in reversed(offsets):
        damaged_content = content[:offset] + content[offset + LOST_PACKET_COUNT * PACKET_BYTES:]
        classes = classify_live_pictures(damaged_content, intact_pictures)
        require_condition(classes.endswith("i"), f"the next key frame does not end the damage: {classes}")
        if "!" in classes:
            print(f"after the loss at byte {offset}, {classes.count('!')} damaged pictures are not obscured")
            return True
    return False


if __name__ == "__main__":
    run_main(main)
