"""privacy-relay-codec alone: files, orientation, sizes, colors and timestamps."""
import fcntl
import os
import select
import struct
import subprocess
import zlib
from collections import namedtuple

import numpy
import pytest
from PIL import Image, ImageOps

from cluster import BINARY, start_child
from video_support import IMAGE_DIRECTORY, probe_video, run_ffmpeg

CODEC = BINARY.parents[1] / "lib/privacy-relay/privacy-relay-codec"
DECODE_PIPE = ["decode", "pipe:0", 720, 30]
HEADER = struct.Struct("<4sIHHIQ")
Picture = namedtuple("Picture", "width height duration timestamp samples is_creator_only")


def run_codec(*arguments, **options):
    return subprocess.run([CODEC, *map(str, arguments)], check=True, stdout=subprocess.PIPE, **options).stdout


def get_codec_error(*arguments, **options):
    result = subprocess.run([CODEC, *map(str, arguments)], capture_output=True, timeout=30, **options)
    assert result.returncode == 1, arguments
    return result.stderr.decode()


def decode_pictures(path, max_height=720, max_frame_rate=30):
    return parse_pictures(run_codec("decode", f"file:{path}", max_height, max_frame_rate))


def parse_pictures(content):
    content, pictures = memoryview(content), []
    while content:
        _, _, width, height, duration, timestamp = HEADER.unpack_from(content)
        end = HEADER.size + width * height * 3 // 2
        samples = numpy.frombuffer(content[HEADER.size:end], numpy.uint8).astype(int)
        pictures.append(Picture(width, height, duration, timestamp % 2**63, samples, timestamp >= 2**63))
        content = content[end:]
    return pictures


def assert_matches_ffmpeg(picture, path):
    """ffmpeg applies the orientation of its input, and here also converts the colors."""
    expected = run_ffmpeg("-i", path, "-frames:v", 1, "-vf",
                          "format=rgb24,scale=out_color_matrix=bt709:out_range=tv,format=yuv420p",
                          "-f", "rawvideo", "-")
    assert numpy.abs(picture.samples - numpy.frombuffer(expected, numpy.uint8)).mean() < 2.5


@pytest.mark.parametrize("degrees", [0, 90, 180, 270])
def test_rotation_of_the_container_is_applied(tmp_path, degrees):
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-s", "128x96", "-vf", "setsar=1", "-aspect", "4:3",
               "-pix_fmt", "yuv420p", tmp_path / "upright.mp4")
    run_ffmpeg("-i", tmp_path / "upright.mp4", "-c", "copy", "-metadata:s:v", f"rotate={degrees}",
               tmp_path / "rotated.mp4")
    [picture] = decode_pictures(tmp_path / "rotated.mp4")
    assert (picture.width, picture.height) == ((96, 128) if degrees % 180 else (128, 96))
    assert_matches_ffmpeg(picture, tmp_path / "rotated.mp4")


@pytest.mark.parametrize("flip", ["0", "horizontal", "vertical", "horizontal+vertical"])
def test_h264_orientation_message_is_applied(tmp_path, flip):
    path = tmp_path / "rotated.ts"
    for degrees in [0, 90, 180, 270]:
        run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-vf", "scale=128:96,setsar=1", "-pix_fmt",
                   "yuv420p", "-c:v", "libx264", "-bsf:v",
                   f"h264_metadata=display_orientation=insert:rotate={degrees}:flip={flip}", path)
        [picture] = decode_pictures(path)
        assert_matches_ffmpeg(picture, path)


@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation_of_a_photograph_is_applied(tmp_path, orientation):
    exif = b"Exif\0\0II*\0" + struct.pack("<IHHHIII", 8, 1, 0x0112, 3, 1, orientation, 0)
    jpeg = (IMAGE_DIRECTORY / "hopper.jpg").read_bytes()
    path = tmp_path / "photograph.jpg"
    path.write_bytes(jpeg[:2] + b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif + jpeg[2:])
    [picture] = decode_pictures(path)
    assert (picture.width, picture.height) == ((600, 512) if orientation > 4 else (512, 600))
    assert_matches_ffmpeg(picture, path)


@pytest.mark.parametrize("name, options", [("a.png", {}), ("a.webp", {"lossless": True}), ("b.webp", {})])
def test_exif_orientation_of_png_and_webp_is_applied(tmp_path, name, options):
    for orientation in range(1, 9):
        exif = Image.Exif()
        exif[0x0112] = orientation
        Image.open(IMAGE_DIRECTORY / "hopper.jpg").save(tmp_path / name, exif=exif, **options)
        expected = numpy.array(ImageOps.exif_transpose(Image.open(tmp_path / name)).convert("L"))
        [picture] = decode_pictures(tmp_path / name)
        assert (picture.height, picture.width) == expected.shape
        assert numpy.corrcoef(picture.samples[:expected.size], expected.ravel())[0, 1] > 0.99


@pytest.mark.parametrize("options", [[], ["--avif"]])
def test_heif_photograph_is_decoded_from_a_file_or_a_pipe(tmp_path, options):
    path = tmp_path / "photograph"
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", "-vf", "crop=128:192", tmp_path / "original.png")
    subprocess.run(["heif-enc", *options, "-q", "90", "-o", path, tmp_path / "original.png"], check=True)
    content = path.read_bytes()
    for [picture] in decode_pictures(path), parse_pictures(run_codec(*DECODE_PIPE, input=content)):
        assert_matches_ffmpeg(picture, tmp_path / "original.png")
    assert "cannot decode the HEIF photograph" in get_codec_error(*DECODE_PIPE, input=content[:100])


@pytest.mark.parametrize("extension", ["jpg", "png", "webp"])
def test_photograph_is_decoded_from_a_pipe(tmp_path, extension):
    path = tmp_path / f"photograph.{extension}"
    run_ffmpeg("-i", IMAGE_DIRECTORY / "hopper.jpg", path)
    [picture] = parse_pictures(run_codec(*DECODE_PIPE, input=path.read_bytes()))
    assert_matches_ffmpeg(picture, path)


def test_percent_in_a_file_name_is_literal(tmp_path):
    path = tmp_path / "jane%20doe.jpg"
    path.write_bytes((IMAGE_DIRECTORY / "hopper.jpg").read_bytes())
    [picture] = decode_pictures(path)
    assert_matches_ffmpeg(picture, IMAGE_DIRECTORY / "hopper.jpg")


def test_photograph_with_large_metadata_and_an_appended_video_is_decoded(tmp_path):
    """Phones store a thumbnail and a depth map before the pixels, and a short video after them."""
    jpeg = (IMAGE_DIRECTORY / "hopper.jpg").read_bytes()
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=duration=1", tmp_path / "motion.mp4")
    segment = b"\xff\xe4\xff\xff" + (IMAGE_DIRECTORY / "profile.jpg").read_bytes().ljust(65533)
    for segment_count in 1, 30:
        (tmp_path / "in.jpg").write_bytes(jpeg[:2] + segment * segment_count + jpeg[2:]
                                          + (tmp_path / "motion.mp4").read_bytes())
        assert_matches_ffmpeg(decode_pictures(tmp_path / "in.jpg")[0], IMAGE_DIRECTORY / "hopper.jpg")


@pytest.mark.parametrize("name", ["me.jpg", "clip.mp4", "list.m3u8"])
@pytest.mark.parametrize("playlist", ["#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n{}\n#EXT-X-ENDLIST\n",
                                      "ffconcat version 1.0\nfile other.ts\n"], ids=["hls", "concat"])
def test_playlist_is_refused(tmp_path, name, playlist):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=duration=1", tmp_path / "other.ts")
    (tmp_path / name).write_text(playlist.format(tmp_path / "other.ts"))
    assert "not a playlist" in get_codec_error("decode", f"file:{tmp_path / name}", 720, 30, cwd=tmp_path)


@pytest.mark.parametrize("extension", ["mp4", "mkv"])
def test_aspect_ratio_of_the_container_is_applied(tmp_path, extension):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=180x144", "-frames:v", 1, tmp_path / "square.mp4")
    run_ffmpeg("-i", tmp_path / "square.mp4", "-c", "copy", "-aspect", "16:9", tmp_path / f"wide.{extension}")
    assert [picture[:2] for picture in decode_pictures(tmp_path / f"wide.{extension}")] == [(256, 144)]


@pytest.mark.parametrize("conversion, encoder, tolerance", [
    ("r=pc,format=yuv420p", "libvpx-vp9", 2), ("r=pc,format=yuv420p10", "libx265", 2),
    ("r=pc:m=170m,format=yuv420p", "libvpx-vp9", 3),
    ("p=2020:m=2020_ncl,format=yuv420p10", "libx265", 2), ("p=smpte432,format=yuv420p10", "libx265", 3),
    ("p=2020:m=2020_ncl:t=arib-std-b67:npl=203,format=yuv420p10", "libx265", 6),
    ("p=2020:m=2020_ncl:t=smpte2084:npl=203,format=yuv420p10", "libx265", 6)])
def test_colors_are_converted_to_limited_range_bt709(tmp_path, conversion, encoder, tolerance):
    """The colors are dark gray, skin and green."""
    for color in (30, 128, 128), (160, 111, 152), (110, 105, 95):
        samples = numpy.repeat(color, [4096, 1024, 1024])
        samples.astype(numpy.uint8).tofile(tmp_path / "in.yuv")
        run_ffmpeg("-s", "64x64", "-i", tmp_path / "in.yuv", "-vf",
                   f"setparams=range=tv:color_primaries=bt709:color_trc=bt709:colorspace=bt709,"
                   f"zscale={conversion}", "-c:v", encoder, "-crf", 4, tmp_path / "in.mkv")
        [picture] = decode_pictures(tmp_path / "in.mkv")
        assert numpy.abs(picture.samples - samples).max() <= tolerance


def test_interlaced_frame_shows_one_field(tmp_path):
    """A white bar has another position in each field."""
    run_ffmpeg("-f", "lavfi", "-i", "color=size=64x64,geq='16+219*eq(floor(X/16),2*mod(Y,2))':128:128",
               "-frames:v", 1, "-flags", "+ildct+ilme", tmp_path / "in.mp4")
    [picture] = decode_pictures(tmp_path / "in.mp4")
    assert ((picture.samples[:4096].reshape(64, 64) > 128) == (numpy.arange(64) < 16)).all()


def test_live_input_may_start_with_audio():
    content = run_ffmpeg("-f", "lavfi", "-i", "sine=duration=3", "-itsoffset", 2, "-f", "lavfi", "-i",
                         "testsrc=rate=10:duration=1", "-c:a", "aac", "-f", "flv", "-")
    assert len(parse_pictures(run_codec(*DECODE_PIPE, input=content))) == 10
    audio = run_ffmpeg("-f", "lavfi", "-i", "sine=duration=3", "-c:a", "aac", "-f", "flv", "-")
    assert "cannot find video" in get_codec_error(*DECODE_PIPE, input=audio)


def test_first_picture_of_a_live_input_needs_no_later_one():
    content = run_ffmpeg("-f", "lavfi", "-i", "testsrc2", "-frames:v", 1, "-c:v", "libx264", "-tune",
                         "zerolatency", "-f", "flv", "-")
    with start_child([CODEC, *DECODE_PIPE], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as codec:
        codec.stdin.write(content)
        codec.stdin.flush()
        assert select.select([codec.stdout], [], [], 10)[0] and codec.stdout.read(4) == b"PIC1"


def test_key_frames_follow_the_timestamps_of_a_slow_live_input(tmp_path):
    content = run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=64x48:rate=5:duration=8", "-f", "flv", "-")
    run_codec("encode", f"file:{tmp_path}/out.flv", input=run_codec(*DECODE_PIPE, input=content))
    packets = probe_video(tmp_path / "out.flv")["packets"]
    assert [float(packet["pts_time"]) for packet in packets if "K" in packet["flags"]] == list(range(8))


def test_large_odd_and_fast_input_is_reduced(tmp_path):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=641x361:rate=60:duration=1", "-c:v", "ffv1",
               tmp_path / "in.mkv")
    pictures = decode_pictures(tmp_path / "in.mkv", max_height=180)
    assert {picture[:3] for picture in pictures} == {(318, 180, 33_333)}
    assert 30 <= len(pictures) <= 31 and pictures[-1].timestamp > 950_000


def test_size_and_rotation_change_in_mid_stream(tmp_path):
    """The third part is rotated by an H.264 display orientation message."""
    rotation = ["-bsf:v", "h264_metadata=display_orientation=insert:rotate=90"]
    parts = [("160x90", []), ("320x180", []), ("320x180", rotation), ("90x160", [])]
    (tmp_path / "in.ts").write_bytes(b"".join(
        run_ffmpeg("-f", "lavfi", "-i", f"color=white:size={size}:rate=10:duration=0.3", "-c:v", "libx264",
                   "-bf", 0, *options, "-output_ts_offset", 0.3 * index, "-f", "mpegts", "-")
        for index, (size, options) in enumerate(parts)))
    pictures = decode_pictures(tmp_path / "in.ts")
    assert [picture[:2] for picture in pictures] == [
        size for size in [(160, 90), (320, 180), (180, 320), (90, 160)] for _ in range(3)]

    run_codec("encode", f"file:{tmp_path}/out.mp4", input=run_codec("decode", f"file:{tmp_path}/in.ts", 720,
                                                                    30))
    outputs = decode_pictures(tmp_path / "out.mp4")
    assert [picture.timestamp for picture in outputs] == list(range(0, 1_200_000, 100_000))
    # The portrait pictures take 50 of the 160 columns.
    white_column_counts = [int((picture.samples[:160] > 128).sum()) for picture in outputs]
    assert white_column_counts == [160] * 6 + [50] * 6


@pytest.mark.parametrize("extension", ["mp4", "mkv", "ts", "flv"])
def test_variable_frame_rate_keeps_its_timestamps(tmp_path, extension):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc=size=64x48:rate=25:duration=2", "-vf",
               "select=lt(n\\,20)+gt(n\\,44)", "-fps_mode", "passthrough", "-pix_fmt", "yuv420p",
               tmp_path / "in.mkv")
    output_path = tmp_path / f"out.{extension}"
    run_codec("encode", f"file:{output_path}", input=run_codec("decode", f"file:{tmp_path}/in.mkv", 720, 30))
    times = [float(packet["pts_time"]) for packet in probe_video(output_path)["packets"]]
    assert [time - times[0] for time in times] == pytest.approx(
        [index / 25 for index in [*range(20), *range(45, 50)]], abs=0.001)


@pytest.mark.parametrize("extension", ["mp4", "mkv", "ts", "flv"])
def test_file_is_declared_with_its_highest_rate(tmp_path, extension):
    path = tmp_path / f"in.{extension}"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=64x48:rate=30:duration=12", "-vf",
               "select='gte(t,8)+not(mod(n,2))'", "-fps_mode", "vfr", "-c:v", "libx264", "-bf", 0, path)
    assert [picture.duration for picture in decode_pictures(path)] == [33_333] * 240


def write_clip_with_audio(path, options):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=rate=25:duration=0.8", "-f", "lavfi", "-i",
               "sine=duration=0.8:sample_rate=48000", *options.split(), path)
    return path.read_bytes(), [(packet["codec_type"], int(packet["pos"]))
                               for packet in probe_video(path)["packets"] if "pos" in packet]


def decode_as_file_and_pipe(path, content):
    path.write_bytes(content)
    return [subprocess.run([CODEC, "decode", url, "720", "30"], input=content, capture_output=True,
                           timeout=30) for url in (f"file:{path}", "pipe:0")]


@pytest.mark.parametrize("name, options", [
    ("in.mp4", "-movflags faststart"), ("in.mov", "-movflags faststart"), ("in.mkv", ""),
    ("in.avi", "-c:a pcm_s16le"), ("in.flv", "-c:v libx264 -c:a aac"), ("in.wmv", ""), ("in.mxf", "")])
def test_truncated_file_is_an_error(tmp_path, name, options):
    content, packets = write_clip_with_audio(tmp_path / name, options)
    for result in decode_as_file_and_pipe(tmp_path / name, content):
        assert (result.returncode, len(parse_pictures(result.stdout)), result.stderr) == (0, 20, b"")
    for kind in "video", "audio":
        offset = [offset for packet_kind, offset in packets if packet_kind == kind][10]
        for length in offset, offset + 30:
            for result in decode_as_file_and_pipe(tmp_path / name, content[:length]):
                assert result.returncode == 1 and b"which is truncated" in result.stderr, (kind, length)


@pytest.mark.parametrize("name, options, boundary", [
    ("in.mp4", "-g 10 -movflags frag_keyframe+empty_moov+skip_trailer",
     lambda data: data.rindex(b"moof") - 4),
    ("in.mkv", "-g 10 -live 1", lambda data: data.rindex(bytes.fromhex("1f43b675"))),
    ("in.flv", "-an -flvflags no_duration_filesize", lambda data: -4 - int.from_bytes(data[-4:], "big")),
    ("in.y4m", "-an", lambda data: data.rindex(b"FRAME"))])
def test_container_without_a_length_has_unknown_completeness(tmp_path, name, options, boundary):
    """Each element still declares its own length."""
    content, _ = write_clip_with_audio(tmp_path / name, options)
    for length in len(content), boundary(content):
        for result in decode_as_file_and_pipe(tmp_path / name, content[:length]):
            assert result.returncode == 0 and b"unknown whether it is complete" in result.stderr
    for result in decode_as_file_and_pipe(tmp_path / name, content[:boundary(content) + 40]):
        assert result.returncode == 1 and b"which is truncated" in result.stderr


def test_mp4_with_its_index_at_the_end_needs_a_file(tmp_path):
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=1,noise=alls=40:allf=t", "-crf", 10,
               tmp_path / "in.mp4")
    assert len(decode_pictures(tmp_path / "in.mp4")) == 25
    assert "pass the file's path" in get_codec_error(*DECODE_PIPE, input=(tmp_path / "in.mp4").read_bytes())


def test_truncated_photograph_is_an_error():
    content = (IMAGE_DIRECTORY / "hopper.jpg").read_bytes()
    assert "must be intact" in get_codec_error(*DECODE_PIPE, input=content[:len(content) // 2])


def test_data_that_a_phone_appends_to_a_file_is_no_truncation(tmp_path):
    content, _ = write_clip_with_audio(tmp_path / "in.mp4", "-movflags faststart")
    for result in decode_as_file_and_pipe(tmp_path / "in.mp4", content + b"\0\x10\0\0Camera_Mode_Info" * 4):
        assert (result.returncode, len(parse_pictures(result.stdout))) == (0, 20)


@pytest.mark.parametrize("extension", ["h264", "hevc"])
@pytest.mark.parametrize("frame_rate", [10, 60])
def test_raw_video_has_the_rate_of_its_bitstream(tmp_path, extension, frame_rate):
    path = tmp_path / f"in.{extension}"
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=size=64x64:rate={frame_rate}:duration=2", "-x265-params",
               "log-level=error:pools=1", path)
    for result in decode_as_file_and_pipe(path, path.read_bytes()):
        pictures = parse_pictures(result.stdout)
        assert len(pictures) == pytest.approx(2 * min(frame_rate, 30), abs=1)
        assert pictures[-1].timestamp == pytest.approx(2e6 - 1e6 / frame_rate, abs=20_000)


@pytest.mark.parametrize("extension", ["mp4", "mkv"])
def test_truncated_file_yields_each_complete_picture(tmp_path, extension):
    path = tmp_path / f"in.{extension}"
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=rate=10:duration=2", "-c:v", "libx264",
               "-movflags", "faststart", path)
    path.write_bytes(path.read_bytes()[:int(probe_video(path)["packets"][10]["pos"])])
    result = subprocess.run([CODEC, "decode", f"file:{path}", "720", "30"], capture_output=True, timeout=30)
    assert (result.returncode, len(parse_pictures(result.stdout))) == (1, 10)


def test_backlog_of_black_placeholders_is_encoded_once_a_second(tmp_path):
    def create_picture(side, index, luma):
        samples = bytes([luma]) * side**2 + b"\x80" * (side**2 // 2)
        body = HEADER.pack(b"PIC1", 0, side, side, 40_000, 40_000 * index)[8:] + samples
        return b"PIC1" + struct.pack("<I", zlib.crc32(body)) + body

    black_pictures = [create_picture(2, index, 16) for index in range(1, 102)]
    content = b"".join([create_picture(32, 0, 200), *black_pictures, create_picture(32, 102, 200)])
    (tmp_path / "in").write_bytes(content)
    with (tmp_path / "in").open("rb") as pictures:
        run_codec("encode", f"file:{tmp_path}/out.mkv", stdin=pictures)
    outputs = decode_pictures(tmp_path / "out.mkv")
    assert [picture.timestamp // 40_000 for picture in outputs] == [*range(27), 51, 76, 101, 102]
    assert [picture.samples[:32 * 32].max() > 100 for picture in outputs] == [True, *[False] * 29, True]


@pytest.mark.parametrize("options, duration", [
    (["-mpegts_start_pid", 512], 1), (["-mpegts_start_pid", 512], 8),
    (["-c:v", "mpeg2video"], 2), (["-c:v", "libx265", "-x265-params", "log-level=error:pools=1"], 1)])
def test_replaced_video_of_a_transport_stream_is_an_error(tmp_path, options, duration):
    source = ["-f", "lavfi", "-i", f"testsrc2=rate=25:duration={duration}", "-c:v", "libx264", "-f", "mpegts"]
    content = run_ffmpeg(*source, "-") + run_ffmpeg(*source, *options, "-")
    (tmp_path / "in.ts").write_bytes(content)
    assert "video has changed" in get_codec_error("decode", f"file:{tmp_path}/in.ts", 720, 30)
    assert "video has changed" in get_codec_error(*DECODE_PIPE, input=content)


def test_full_log_pipe_does_not_block_the_decoder():
    content = run_ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=2", "-c:v", "libx264", "-f", "mpegts", "-")
    content = content[:188 * 100] + content[188 * 105:]
    reader, writer = os.pipe()
    with open(reader, "rb") as log, open(writer, "wb", buffering=0) as log_input:
        expected_output = run_codec(*DECODE_PIPE, input=content, stderr=log_input)
        assert b"damaged" in log.read1(65536)
        log_input.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        assert run_codec(*DECODE_PIPE, input=content, stderr=log_input, timeout=20) == expected_output
