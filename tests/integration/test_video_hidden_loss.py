"""A loss that no sequence number shows leaves each damaged picture obscured or creator_only."""
import random
import re

import pytest

from rtsp_camera import create_packets
from test_video_codec import decode_pictures
from test_video_damage import ENCODERS, X264, classify_pictures, write_detailed_clip
from test_video_transport import Clip
from video_support import probe_video, run_ffmpeg


def list_restricted_indexes(pictures):
    return [index for index, picture in enumerate(pictures) if picture.is_creator_only]


@pytest.mark.parametrize("encoder, key_frame_interval, first_index, last_index", [
    ("h264", 17, 17, 17), ("h264", 17, 3, 19), ("h264", 40, 18, 33), ("h264", 40, 1, 16),
    ("h264_intra_refresh", 12, 14, 29), ("h265_idr", 12, 5, 16), ("h265_idr", 12, 1, 12)])
def test_frames_that_the_sender_discards_before_it_numbers_its_packets(
        tmp_path, encoder, key_frame_interval, first_index, last_index):
    """They are a key frame after a wrap of the frame numbers, a whole key interval, or 16 frames."""
    clip = Clip(tmp_path, encoder, key_frame_interval=key_frame_interval)
    packets = [packet for packet in clip.packets if not first_index <= packet.frame_index <= last_index]
    packets = [packet._replace(sequence_number=number) for number, packet in enumerate(packets)]
    pictures = clip.receive_pictures(packets, is_restriction_allowed=True)
    # The first step is judged with the second. The relay shows no scene in a stream's first 10 pictures.
    classes = classify_pictures(pictures[2:], clip.intact_pictures)
    assert re.fullmatch("i*c+[ci]*i{8}", classes), classes
    assert not pictures[-1].is_creator_only


@pytest.mark.parametrize("encoder", ["h264_reordered", "h265_reordered"])
def test_recording_with_b_frames_that_lacks_a_key_interval(tmp_path, encoder):
    path, damaged_path = tmp_path / "clip.mkv", tmp_path / "damaged.mkv"
    write_detailed_clip(path, encoder)
    intact_pictures = decode_pictures(path)
    assert not list_restricted_indexes(intact_pictures)
    for index in range(13, 25):
        run_ffmpeg("-i", path, "-c", "copy", "-bsf:v",
                   f"noise=amount=0:drop=between(n\\,{index}\\,{index + 11})", damaged_path)
        classes = classify_pictures(decode_pictures(damaged_path), intact_pictures)
        assert re.fullmatch("i[ioc]*i{8}", classes), (index, classes)


@pytest.mark.parametrize("encoder", ["h264", "h265"])
def test_pause_is_restricted_only_if_it_could_hide_a_loss(tmp_path, encoder):
    """Each timestamp has up to 4 ms of jitter. No picture is obscured."""
    clip, generator = Clip(tmp_path, encoder, key_frame_interval=20), random.Random(1)
    cases = (30, 0, []), (30, 3, []), (40, 30, []), (30, 30, range(30, 40))
    for pause_index, skipped_count, expected in cases:
        times = [3000 * (index + skipped_count * (index >= pause_index)) + generator.randint(-360, 360)
                 for index in range(len(clip.intact_pictures))]
        packets = create_packets(clip.path.read_bytes(), clip.is_h265, times.__getitem__)
        pictures = clip.receive_pictures(packets, is_restriction_allowed=True)
        assert classify_pictures(pictures, clip.intact_pictures) == "i" * len(times)
        assert list_restricted_indexes(pictures) == list(expected)


@pytest.mark.parametrize("encoder", ["h264", "h265"])
def test_zeroed_bytes_of_a_recording(tmp_path, encoder):
    """Every fourth run reaches the end of its frame."""
    path, damaged_path = tmp_path / "clip.mp4", tmp_path / "damaged.mp4"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t", "-frames:v", 8,
               *(X264 if encoder == "h264" else ENCODERS[encoder]), "-bf", 0, "-threads", 1, "-g", 6, path)
    content, intact_pictures, generator = path.read_bytes(), decode_pictures(path), random.Random(1)
    packet = probe_video(path)["packets"][2]
    start, end = int(packet["pos"]), int(packet["pos"]) + int(packet["size"])
    for index in range(20):
        offset = end - 32 if index % 4 == 0 else generator.randrange(start + 20, end - 40)
        damaged_path.write_bytes(content[:offset] + bytes(32) + content[offset + 32:])
        classes = classify_pictures(decode_pictures(damaged_path), intact_pictures)
        assert re.fullmatch("ii[oc]*ii" if index % 4 == 0 else "iio*ii", classes), (offset, classes)
