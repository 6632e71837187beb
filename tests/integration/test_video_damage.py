"""After any loss in its input, each picture of privacy-relay-codec is exact, obscured or creator_only."""
import fcntl
import random
import re
import socket
import struct
import subprocess
import termios

import numpy
import pytest

from cluster import start_child, wait_until
from network_link import NetworkLink, run_in_network_namespace
from test_video_codec import CODEC, DECODE_PIPE, decode_pictures, parse_pictures, run_codec
from test_video_network import wait_for_listener
from video_support import probe_video, run_ffmpeg

TS_PACKET_BYTES = 188
FRAME_COUNT, KEY_FRAME_INTERVAL = 60, 12
X264 = ["-c:v", "libx264", "-sc_threshold", 0]
X265 = ["-c:v", "libx265", "-x265-params", "log-level=error:scenecut=0:pools=1"]
ENCODERS = {"h264": [*X264, "-tune", "zerolatency", "-slices", 2], "h264_reordered": X264,
            "h264_intra_refresh": [*X264, "-tune", "zerolatency", "-intra-refresh", 1],
            "h265": [*X265, "-tune", "zerolatency"], "h265_reordered": X265}
# x265's key frames are otherwise CRA frames, which do not reset the order count.
ALL_ENCODERS = {**ENCODERS, "h265_idr": [*X265[:-1], f"{X265[-1]}:open-gop=0", "-tune", "zerolatency"]}


def write_detailed_clip(path, encoder, frame_count=FRAME_COUNT, key_frame_interval=KEY_FRAME_INTERVAL):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t", "-frames:v",
               frame_count, *ALL_ENCODERS[encoder], "-preset", "veryfast", "-threads", 1, "-crf", 24,
               "-g", key_frame_interval, path)


def classify_pictures(pictures, intact_pictures):
    """Return one character for each picture: "i" if it is intact, and "o" if it is obscured.

    A damaged one is "c" if it is marked as creator_only, and otherwise "!".
    """
    def is_obscured(picture):
        luma = picture.samples[:picture.width * picture.height].reshape(picture.height, -1)
        return numpy.abs(numpy.diff(luma, 2)).mean() < 1

    assert not any(map(is_obscured, intact_pictures))
    intact_samples = {picture.samples.tobytes() for picture in intact_pictures}
    return "".join("i" if picture.samples.tobytes() in intact_samples else
                   "o" if is_obscured(picture) else "c" if picture.is_creator_only else "!"
                   for picture in pictures)


@pytest.mark.parametrize("encoder", ENCODERS)
def test_lost_datagram(tmp_path, encoder):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, encoder)
    content, intact_pictures = path.read_bytes(), decode_pictures(path)
    offsets = [int(packet["pos"]) for packet in probe_video(path)["packets"]]
    generator = random.Random(1)
    for index in [0, *range(8, 15)]:
        offset = generator.randrange(offsets[index] + TS_PACKET_BYTES, offsets[index + 1], TS_PACKET_BYTES)
        path.write_bytes(content[:offset] + content[offset + 7 * TS_PACKET_BYTES:])
        classes = classify_pictures(decode_pictures(path), intact_pictures)
        assert re.fullmatch(f"[io]*i{{{KEY_FRAME_INTERVAL}}}", classes), (index, classes)


@pytest.mark.parametrize("encoder", ["h264", "h265", "h265_reordered"])
def test_loss_that_the_continuity_counter_does_not_show(tmp_path, encoder):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, encoder)
    content, intact_pictures = path.read_bytes(), decode_pictures(path)
    offsets = [int(packet["pos"]) for packet in probe_video(path)["packets"]]
    lost_bytes = 16 * TS_PACKET_BYTES
    loss_offsets = [offset for start, end in zip(offsets[:20], offsets[1:])
                    for offset in range(start + TS_PACKET_BYTES, end - lost_bytes, TS_PACKET_BYTES)]
    for offset in random.Random(1).sample(loss_offsets, 12):
        path.write_bytes(content[:offset] + content[offset + lost_bytes:])
        classes = classify_pictures(decode_pictures(path), intact_pictures)
        assert "!" not in classes and classes.endswith("i" * KEY_FRAME_INTERVAL), (offset, classes)


@pytest.mark.parametrize("pixel_format, parameters", [
    ("yuv420p", "wpp=0:ctu=16"), ("yuv420p", "slices=3:amp=1:rect=1:tskip=1:weightb=1"),
    ("yuv420p", "lossless=1"), ("yuv420p", "scaling-list=default:temporal-layers=1"),
    ("yuv420p10le", "open-gop=0"), ("yuv422p10le", "aq-mode=3"), ("yuv444p", "signhide=0"),
    ("gray", "sao=0")])
def test_intact_h265_passes_the_check_of_its_slices(tmp_path, pixel_format, parameters):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=330x202:rate=30,noise=alls=20:allf=t", "-frames:v", 20,
               "-pix_fmt", pixel_format, *X265[:-1], f"{X265[-1]}:crf=20:keyint=8:{parameters}",
               tmp_path / "clip.mp4")
    run_ffmpeg("-i", tmp_path / "clip.mp4", "-c", "copy", tmp_path / "clip.ts")
    pictures = decode_pictures(tmp_path / "clip.ts")
    assert classify_pictures(pictures, decode_pictures(tmp_path / "clip.mp4")) == "i" * 20


def test_frame_that_a_disconnection_may_have_truncated_is_obscured(tmp_path):
    """The last case truncates nothing."""
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, "h265")
    content, intact_pictures = path.read_bytes(), decode_pictures(path)
    start, end = (int(packet["pos"]) for packet in probe_video(path)["packets"][50:52])
    for byte_count in [*range(start + 4 * TS_PACKET_BYTES, end, 8 * TS_PACKET_BYTES), end]:
        with socket.create_server(("127.0.0.1", 0)) as server, (tmp_path / "pictures").open("wb") as output:
            server.settimeout(30)
            url = f"tcp://127.0.0.1:{server.getsockname()[1]}"
            with start_child([CODEC, "decode", url, 720, 30], stdout=output), server.accept()[0] as peer:
                peer.sendall(content[:byte_count])
                wait_until(lambda: fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) == bytes(4))
                peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Sends RST.
        classes = classify_pictures(parse_pictures((tmp_path / "pictures").read_bytes()), intact_pictures)
        assert re.fullmatch("i{51}" if byte_count == end else "i{48,51}o*", classes), (byte_count, classes)


def test_damaged_h265_metadata_does_not_mirror_later_pictures(tmp_path):
    """After a loss inside an SEI unit, arbitrary bytes can read as a display orientation message."""
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, "h265")
    content, intact_pictures = path.read_bytes(), decode_pictures(path)
    key_offset = int(probe_video(path)["packets"][KEY_FRAME_INTERVAL]["pos"])
    offset = content.index(bytes.fromhex("0000014e01"), key_offset) + 5
    loss_offset = key_offset + 3 * TS_PACKET_BYTES
    path.write_bytes(content[:offset] + bytes.fromhex("2f03400018") + content[offset + 5:loss_offset]
                     + content[loss_offset + 7 * TS_PACKET_BYTES:])
    classes = classify_pictures(decode_pictures(path), intact_pictures)
    assert re.fullmatch(f"[io]*i{{{3 * KEY_FRAME_INTERVAL}}}", classes), classes


@run_in_network_namespace
def test_srt_over_a_link_whose_retransmissions_are_too_late(request, tmp_path):
    path, url = tmp_path / "clip.ts", "srt://127.0.0.1:8890?pkt_size=1316&latency=20000"
    write_detailed_clip(path, "h265", frame_count=150)
    link = NetworkLink(round_trip=0.2, loss_ratio=0.02, uplink_bytes_per_second=250_000)
    with ((tmp_path / "pictures").open("wb") as output,
          start_child([CODEC, "decode", f"{url}&mode=listener&listen_timeout=20000000", 720, 30],
                      stdout=output)):
        wait_for_listener(8890)
        subprocess.run([*link.prefix, "ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, "-c", "copy",
                        "-f", "mpegts", url], check=True)
    classes = classify_pictures(parse_pictures((tmp_path / "pictures").read_bytes()), decode_pictures(path))
    assert set(classes) == {"i", "o"}, classes


def decode_without_frames(path, *index_ranges, container="mpegts"):
    """A media server drops an incomplete frame, and its own container then shows no loss."""
    expression = "+".join(f"between(n\\,{first}\\,{last})" for first, last in index_ranges) or "0"
    content = run_ffmpeg("-i", path, "-c", "copy", "-bsf:v", f"noise=amount=0:drop={expression}",
                         "-f", container, "-")
    return parse_pictures(run_codec(*DECODE_PIPE, input=content))


@pytest.mark.parametrize("encoder", ENCODERS)
@pytest.mark.parametrize("container", ["mpegts", "matroska"])
def test_lost_frames(tmp_path, encoder, container):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, encoder)
    intact_pictures = decode_pictures(path)
    pictures = decode_without_frames(path, container=container)
    assert classify_pictures(pictures, intact_pictures) == "i" * FRAME_COUNT
    # The frame numbers still fit after the last two: a whole key interval, and 16 frames.
    for indexes in (5, 5), (9, 9), (7, 10), (12, 12), (5, 16), (3, 18):
        pictures = decode_without_frames(path, indexes, container=container)
        classes = classify_pictures(pictures, intact_pictures)
        assert set(classes) <= set("ioc" if indexes[1] > 12 else "io"), (indexes, classes)
        assert classes.endswith("i" * KEY_FRAME_INTERVAL), (indexes, classes)


@pytest.mark.parametrize("encoder", ENCODERS)
def test_bitstream_of_a_recording_shows_each_lost_frame(tmp_path, encoder):
    path, damaged_path = tmp_path / "clip.mkv", tmp_path / "damaged.mkv"
    write_detailed_clip(path, encoder, frame_count=36)
    intact_pictures = decode_pictures(path)
    for index in range(5, 20):
        run_ffmpeg("-i", path, "-c", "copy", "-bsf:v", f"noise=amount=0:drop=eq(n\\,{index})", damaged_path)
        classes = classify_pictures(decode_pictures(damaged_path), intact_pictures)
        assert set(classes) <= set("io"), (index, classes)


@pytest.mark.parametrize("key_index, lost_range", [(57, (57, 57)), (59, (58, 60))])
def test_lost_key_frame_of_a_scene_cut(tmp_path, key_index, lost_range):
    path = tmp_path / "clip.ts"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t",
               "-fps_mode", "vfr", "-frames:v", 70, *ENCODERS["h264"], "-g", 40, "-force_key_frames",
               f"expr:eq(n,{key_index})", "-forced-idr", 1, path)
    pictures = decode_without_frames(path, lost_range)
    assert re.fullmatch("i{57,}[oc]+", classify_pictures(pictures, decode_pictures(path)))


def test_references_that_the_rate_limit_drops_are_no_loss(tmp_path):
    path = tmp_path / "clip.mkv"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=60,noise=alls=20:allf=t", "-frames:v", 57,
               *X264, "-bf", 3, "-b_strategy", 0, path)
    pictures = parse_pictures(run_codec(*DECODE_PIPE, input=path.read_bytes()))
    assert re.fullmatch("i{28,30}", classify_pictures(pictures, decode_pictures(path, max_frame_rate=60)))


def test_lost_key_frame_after_an_earlier_one(tmp_path):
    """With an interval of 17 the frame numbers fit, and the uneven steps hide the gap."""
    path = tmp_path / "clip.ts"
    run_ffmpeg("-f", "lavfi", "-i", r"testsrc2=size=256x144:rate=30,noise=alls=20:allf=t,select=mod(n+1\,6)",
               "-fps_mode", "vfr", "-frames:v", 130, *ENCODERS["h264"], "-g", 17, path)
    pictures = decode_without_frames(path, (34, 34), (68, 68), (102, 102))
    classes = classify_pictures(pictures, decode_pictures(path))
    assert "!" not in classes and classes.endswith("i"), classes


@pytest.mark.parametrize("lost_index", [17, 34, 51, 68])
def test_lost_key_frame_with_uneven_timestamps(tmp_path, lost_index):
    path = tmp_path / "clip.ts"
    run_ffmpeg("-f", "lavfi", "-i", r"testsrc2=size=256x144:rate=30,noise=alls=20:allf=t,select=mod(n+1\,6)",
               "-fps_mode", "vfr", "-frames:v", 90, *ENCODERS["h264"], "-g", 17, path)
    intact_pictures = decode_pictures(path)
    assert classify_pictures(decode_without_frames(path), intact_pictures)[17:].count("i") >= 70
    classes = classify_pictures(decode_without_frames(path, (lost_index, lost_index)), intact_pictures)
    assert "!" not in classes and classes.endswith("i")


def test_lost_key_frame_that_leaves_no_gap_in_the_frame_numbers(tmp_path):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, "h264", key_frame_interval=18)
    classes = classify_pictures(decode_without_frames(path, (36, 36)), decode_pictures(path))
    assert classes == "i" * 36 + "o" * 17 + "i" * 6


@pytest.mark.parametrize("index_ranges", [[(1, 16)], [(10, 39), (42, 57)]])
def test_loss_directly_after_the_first_frame_or_after_an_outage(tmp_path, index_ranges):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, "h264", frame_count=90, key_frame_interval=40)
    classes = classify_pictures(decode_without_frames(path, *index_ranges), decode_pictures(path))
    assert "!" not in classes and classes.endswith("i" * 10), classes


def test_first_decoding_times_that_are_1_ms_apart_are_no_loss(tmp_path):
    path = tmp_path / "clip.ts"
    write_detailed_clip(path, "h264_reordered")
    content = run_ffmpeg("-i", path, "-c", "copy", "-bsf:v", "setts=pts=PTS:dts=DTS+max(2-N\\,0)*2910",
                         "-f", "mpegts", "-")
    pictures = parse_pictures(run_codec(*DECODE_PIPE, input=content))
    assert classify_pictures(pictures, decode_pictures(path)) == "i" * FRAME_COUNT


def test_frames_that_the_camera_skips_are_no_loss(tmp_path):
    path = tmp_path / "clip.flv"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=2,noise=alls=20,select=not(between(n\\,15\\,17))",
               *ENCODERS["h264"], "-g", KEY_FRAME_INTERVAL, path)
    pictures = parse_pictures(run_codec(*DECODE_PIPE, input=path.read_bytes()))
    assert classify_pictures(pictures, decode_pictures(path)) == "i" * 47


@pytest.mark.parametrize("encoder", ENCODERS)
@pytest.mark.parametrize("container", ["mpegts", "matroska"])
def test_falling_frame_rate_is_no_loss(tmp_path, encoder, container):
    """The steps grow from 33 ms to over 500 ms."""
    path = tmp_path / "clip.mkv"
    run_ffmpeg("-f", "lavfi", "-i",
               "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t,setpts=N+pow(N/9\\,3)",
               "-fps_mode", "vfr", "-frames:v", FRAME_COUNT, *ENCODERS[encoder], "-g", KEY_FRAME_INTERVAL,
               path)
    pictures = decode_without_frames(path, container=container)
    assert classify_pictures(pictures, decode_pictures(path)) == "i" * FRAME_COUNT


@pytest.mark.parametrize("fault", ["constant_table_counter", "lost_audio", "lost_table"])
def test_other_pids_do_not_damage_the_video(tmp_path, fault):
    path = tmp_path / "clip.ts"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t", "-f", "lavfi", "-i",
               "sine", "-t", 2, *ENCODERS["h264"], "-c:a", "aac", "-muxdelay", 0, path)
    content, damaged_content = path.read_bytes(), b""
    for index in range(len(content) // TS_PACKET_BYTES):
        packet = bytearray(content[index * TS_PACKET_BYTES:(index + 1) * TS_PACKET_BYTES])
        pid = int.from_bytes(packet[1:3], "big") % 0x2000
        if fault == "constant_table_counter" and pid in (0, 0x1000):
            packet[3] &= 0xf0
        if index < 10 or index % 3 or pid not in {"lost_audio": [0x101], "lost_table": [0]}.get(fault, []):
            damaged_content += packet
    assert damaged_content != content
    pictures = parse_pictures(run_codec(*DECODE_PIPE, input=damaged_content))
    assert classify_pictures(pictures, decode_pictures(path)) == "i" * FRAME_COUNT


@pytest.mark.parametrize("name, options, is_file_creator_only, is_pipe_creator_only", [
    ("clip.mp4", "-movflags faststart", False, False), ("clip.mkv", "", False, False),
    ("clip.flv", "-c:v libx264", False, False), ("live.mkv", "-live 1", False, True),
    ("live.flv", "-c:v libx264 -flvflags no_duration_filesize", False, True),
    ("live.mp4", "-movflags frag_keyframe+empty_moov", False, True), ("clip.ts", "", True, True),
    ("clip.m2ts", "", True, True), ("clip.h264", "", True, True), ("clip.y4m", "", False, False),
    ("clip.mjpeg", "", False, False)])
def test_input_that_can_hide_a_loss_is_creator_only(tmp_path, name, options, is_file_creator_only,
                                                    is_pipe_creator_only):
    path = tmp_path / name
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144", "-frames:v", 5, *options.split(), path)
    assert [picture.is_creator_only for picture in decode_pictures(path)] == [is_file_creator_only] * 5
    pictures = parse_pictures(run_codec(*DECODE_PIPE, input=path.read_bytes()))
    assert [picture.is_creator_only for picture in pictures] == [is_pipe_creator_only] * 5
    pictures = parse_pictures(run_codec("decode", f"file:{path}", 720, 30, "", "creator-only"))
    assert [picture.is_creator_only for picture in pictures] == [True] * 5


def test_overwritten_slice_that_runs_into_the_next_one_is_obscured(tmp_path):
    """The next slice writes the remaining blocks, so only the decoder's error flags show the damage."""
    path, damaged_path = tmp_path / "clip.mp4", tmp_path / "damaged.mp4"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t", "-frames:v", 3,
               *X264, "-bf", 0, "-slices", 4, "-threads", 1, "-x264-params", "cpu-independent=1", path)
    content, intact_pictures, generator = path.read_bytes(), decode_pictures(path), random.Random(1)
    start = int(probe_video(path)["packets"][1]["pos"])
    slice_bytes, visible_count = int.from_bytes(content[start:start + 4], "big"), 0
    for _ in range(40):
        offset = start + generator.randrange(20, slice_bytes - 20)
        damaged_path.write_bytes(content[:offset] + generator.randbytes(16) + content[offset + 16:])
        visible_count += "!" in classify_pictures(decode_pictures(damaged_path), intact_pictures)
    assert visible_count <= 2  # Random bytes can end a slice at its last block.


def test_file_that_is_trimmed_after_a_key_frame_is_intact(tmp_path):
    write_detailed_clip(tmp_path / "clip.mp4", "h264_reordered")
    run_ffmpeg("-ss", 0.5, "-i", tmp_path / "clip.mp4", "-c", "copy", tmp_path / "trimmed.mp4")
    pictures = decode_pictures(tmp_path / "trimmed.mp4")
    assert classify_pictures(pictures, decode_pictures(tmp_path / "clip.mp4")) == "i" * 45
