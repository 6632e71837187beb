"""A short run of gateway_check.py, and violations that are planted in its input."""
import dataclasses

import pytest

from coded_clip import FLV_HEADER, CodedClip, decode_sounds
from gateway_check import Check, Options, start_gateway
from gateway_history import History, Interval, judge_history
from gateway_support import requires_mediamtx

FRAME_RATE = 10
# These depend on the speed of the host, so only a run of the program on dedicated cores judges them.
TIMED_VIOLATIONS = ("lost frame:", "recovery:", "P3:", "sound:")


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return CodedClip(tmp_path_factory.mktemp("clip"), FRAME_RATE)


@pytest.fixture(scope="module")
def leaked_history(clip, tmp_path_factory):
    """The viewer gets the phone's own frames."""
    tags = clip.header_tags + sorted(clip.tags, key=lambda tag: tag.seconds)
    tags = [dataclasses.replace(tag, arrival_time=tag.seconds + 0.05) for tag in tags]
    path = tmp_path_factory.mktemp("viewer") / "viewer.flv"
    path.write_bytes(FLV_HEADER + b"".join(tag.encode() for tag in tags))
    return History(FRAME_RATE, 0, {number: number / FRAME_RATE for number in range(clip.frame_count)}, [0],
                   clip.decode_pictures(path, tags), decode_sounds(path, tags))


def test_each_planted_violation_is_reported(leaked_history):
    pictures = [dataclasses.replace(picture, shows_stranger=False) for picture in leaked_history.pictures]
    history = dataclasses.replace(leaked_history, pictures=pictures)
    assert not judge_history(history).violations
    assert len(judge_history(leaked_history).violations) == len(pictures)

    late_sounds = [dataclasses.replace(sound, seconds=sound.seconds + 0.06) for sound in history.sounds]
    black_picture = dataclasses.replace(pictures[30], index=None, is_black=True)
    for text, changes in {
        "P2: frame 29 follows frame 29": {"pictures": pictures[:30] + pictures[29:]},
        "P2: 2 pictures lead": {"pictures": pictures[:30] + [black_picture] + pictures[30:]},
        "lost frame: blank": {"pictures": pictures[:30] + pictures[31:]},
        "lost frame: hidden": {"pictures": pictures[:-1] + [
            dataclasses.replace(pictures[-1], shows_creator=False)]},
        "P4": {"deleted_face": [Interval("", 3, 3.1)]},
        "is not black": {"forced_black": [Interval("", 3, 3.1)]},
        "later sound": {"forced_black": [Interval("", 3, 3.2)]},
        "ms after its picture": {"sounds": late_sounds},
        "recovery": {"restarts": [-1], "pictures": pictures[31:]},
    }.items():
        violations = judge_history(dataclasses.replace(history, **changes)).violations
        assert any(text in violation for violation in violations), text


@pytest.mark.cpu_intensive
@requires_mediamtx
def test_promises_hold_at_the_viewer_under_faults(start_cluster, tmp_path):
    gateway = start_gateway(start_cluster, frame_rate=5, stream_count=1)
    check = Check(gateway, CodedClip(tmp_path, frame_rate=5), Options(creator_count=1))
    violations, figures = check.run_faults(["lying_worker", "relay_pause", "gateway_kill", "face_deletion",
                                            "codec_pause", "gateway_partition"], idle_seconds=0)
    print(figures)
    assert not [text for text in violations if not any(kind in text for kind in TIMED_VIOLATIONS)]
