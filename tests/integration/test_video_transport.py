"""privacy-relay-codec takes the losses of RTP and SRT from their sequence numbers."""
import re
import select
import socket
import subprocess
import time

import pytest

from cluster import start_child
from rtsp_camera import (AUDIO_CHANNEL, AUDIO_RTCP_CHANNEL, VIDEO_RTCP_CHANNEL, Camera, Packet,
                         create_packets, encode_packet, encode_sender_report)
from test_video_codec import CODEC, decode_pictures, get_codec_error, parse_pictures, run_codec
from test_video_damage import (ENCODERS, FRAME_COUNT, KEY_FRAME_INTERVAL, TS_PACKET_BYTES, classify_pictures,
                               write_detailed_clip)
from test_video_network import find_free_ports, wait_for_listener
from video_support import MEDIAMTX, probe_video, run_ffmpeg

RECORD_HEADER_SIZE = 32  # See codec_record.h.


class Clip:
    def __init__(self, directory, encoder, **options):
        self.is_h265 = encoder.startswith("h265")
        self.path = directory / ("clip.hevc" if self.is_h265 else "clip.h264")
        write_detailed_clip(self.path, encoder, **options)
        # RTP has the presentation times, which a raw stream lacks.
        positions = [int(position) for position in subprocess.check_output(
            ["ffprobe", "-v", "error", "-show_entries", "frame=pkt_pos", "-of", "default=nk=1:nw=1",
             self.path]).split()]
        times = [3000 * positions.index(position) for position in sorted(positions)]
        self.packets = create_packets(self.path.read_bytes(), self.is_h265, times.__getitem__)
        self.intact_pictures = decode_pictures(self.path)

    def receive_pictures(self, datagrams, transport="tcp", is_restriction_allowed=False):
        with Camera(datagrams, self.is_h265, transport) as camera:
            pictures = parse_pictures(run_codec("decode", camera.url, 720, 1000))
        assert is_restriction_allowed or not any(picture.is_creator_only for picture in pictures)
        return pictures

    def classify_reception(self, datagrams, transport="tcp", **options):
        return classify_pictures(self.receive_pictures(datagrams, transport, **options), self.intact_pictures)


@pytest.mark.parametrize("encoder", ENCODERS)
@pytest.mark.parametrize("transport", ["tcp", "udp"])
def test_lost_rtp_packet_is_obscured_until_the_next_key_frame(tmp_path, encoder, transport):
    clip = Clip(tmp_path, encoder)
    assert clip.classify_reception(clip.packets, transport) == "i" * FRAME_COUNT
    candidates = [packet for packet in clip.packets if packet.frame_index in (4, 5, 12)]
    for lost_packet in candidates[::1 if transport == "tcp" else 9]:
        classes = clip.classify_reception([each for each in clip.packets if each != lost_packet], transport,
                                          is_restriction_allowed=encoder.endswith("reordered"))
        assert re.fullmatch(f"i[io]*i{{{KEY_FRAME_INTERVAL}}}", classes), (lost_packet[:2], classes)


@pytest.mark.parametrize("first_index, last_index", [(17, 17), (3, 19), (18, 33)])
def test_lost_frames_that_the_frame_numbers_hide_are_obscured(tmp_path, first_index, last_index):
    """They are a key frame, a whole key interval and 16 frames. The timestamps have no gap either."""
    clip = Clip(tmp_path, "h264", key_frame_interval=17 if last_index < 20 else 40)
    lost_count = last_index + 1 - first_index
    packets = [packet._replace(timestamp=3000 * (packet.frame_index
                                                 - lost_count * (packet.frame_index > last_index)))
               for packet in clip.packets if not first_index <= packet.frame_index <= last_index]
    assert re.fullmatch(f"i{{{first_index}}}o+i+", clip.classify_reception(packets))


@pytest.mark.parametrize("encoder", ["h264", "h265", "h265_idr"])
def test_frame_that_is_lost_in_a_gap_of_one_packet_is_obscured(tmp_path, encoder):
    """A gap of that size can also be discarded padding."""
    clip = Clip(tmp_path, encoder)
    for index in range(2, 26):
        packets = [packet for packet in clip.packets if packet.frame_index != index]
        packets = [packet._replace(sequence_number=number + (packet.frame_index > index))
                   for number, packet in enumerate(packets)]
        classes = clip.classify_reception(packets)
        assert re.fullmatch(f"i{{{index}}}o*i{{12,}}", classes), (index, classes)


def test_reordered_and_repeated_packets_are_no_loss(tmp_path):
    clip = Clip(tmp_path, "h264")
    packets = clip.packets[:1] + [clip.packets[min(index + offset, len(clip.packets) - 1)]
                                  for index in range(1, len(clip.packets), 3) for offset in (2, 0, 1, 0)]
    assert clip.classify_reception(packets) == "i" * FRAME_COUNT


@pytest.mark.parametrize("encoder", ["h264", "h265_idr"])
def test_discarded_padding_between_frames_is_no_loss(tmp_path, encoder):
    """A frame number of 1 could also follow a lost key frame."""
    clip = Clip(tmp_path, encoder)
    for index, expected in (5, "i{60}"), (12, "i{60}"), (13, "i{13}o{11}i{36}"):
        packets = [packet._replace(sequence_number=packet.sequence_number + (packet.frame_index >= index))
                   for packet in clip.packets]
        assert re.fullmatch(expected, clip.classify_reception(packets))


def test_gateway_takes_a_discarded_probe_for_no_loss_unless_the_timestamps_leave_room_for_one(tmp_path):
    """Chromium probes the bandwidth with about 18 packets of padding every 5 s."""
    clip = Clip(tmp_path, "h264")
    for pause_frame_count, expected in (0, "i{60}"), (16, "i{8}o{4}i{48}"):
        packets = [packet._replace(sequence_number=packet.sequence_number + 18,
                                   timestamp=packet.timestamp + 3000 * pause_frame_count)
                   if packet.frame_index >= 8 else packet for packet in clip.packets]
        with Camera(packets) as camera:
            records = run_codec("gateway-decode", camera.url, "", 720, 1000)
        record_size = len(records) // FRAME_COUNT
        pictures = parse_pictures(b"".join(records[position + RECORD_HEADER_SIZE:position + record_size]
                                           for position in range(0, len(records), record_size)))
        assert re.fullmatch(expected, classify_pictures(pictures, clip.intact_pictures))


@pytest.mark.parametrize("encoder", ["h264", "h265"])
def test_frame_that_the_sender_abandons_is_obscured(tmp_path, encoder):
    """Chromium does that for a key frame, without a gap in the sequence numbers."""
    clip = Clip(tmp_path, encoder)
    for index in range(11, 48, KEY_FRAME_INTERVAL):
        packets = [each for each in clip.packets if (each.frame_index, each.has_marker) != (index, True)]
        packets = [packet._replace(sequence_number=number) for number, packet in enumerate(packets)]
        assert clip.classify_reception(packets) == "i" * index + "o" + "i" * (FRAME_COUNT - 1 - index)


def test_frame_that_the_end_of_a_session_truncates_is_obscured(tmp_path):
    clip = Clip(tmp_path, "h265")
    assert clip.classify_reception(clip.packets[:-1]) == "i" * (FRAME_COUNT - 1) + "o"


@pytest.mark.parametrize("has_marker, pattern", [
    (lambda payload: False, "i{59}o"),
    (lambda payload: payload[0] % 32 != 28 or payload[1] & 0x40 > 0, "o{0,13}i{47,}o?")
], ids=["none", "each"])
def test_camera_with_wrong_markers(tmp_path, has_marker, pattern):
    clip = Clip(tmp_path, "h264")
    packets = [packet._replace(has_marker=has_marker(packet.payload)) for packet in clip.packets]
    assert re.fullmatch(pattern, clip.classify_reception(packets))


def test_audio_loss_and_steps_of_the_wall_clock_do_not_affect_the_video(tmp_path):
    clip, datagrams = Clip(tmp_path, "h264"), []
    for packet in clip.packets:
        index = packet.frame_index
        if packet.has_marker:
            seconds = 1.8e9 + index / 30 + [0, 2, -1, 3600][index // 15]
            audio = Packet(index, 8000 * index // 30, False, bytes(266), index + index // 7)
            datagrams += [(VIDEO_RTCP_CHANNEL, encode_sender_report(seconds, packet.timestamp)),
                          (AUDIO_RTCP_CHANNEL, encode_sender_report(seconds, audio.timestamp)),
                          (AUDIO_CHANNEL, encode_packet(audio))]
        datagrams.append(packet)
    pictures = clip.receive_pictures(datagrams)
    assert classify_pictures(pictures, clip.intact_pictures) == "i" * FRAME_COUNT
    assert [picture.timestamp for picture in pictures] == pytest.approx(
        [index / 30e-6 for index in range(FRAME_COUNT)], abs=1)


def test_rtp_timestamps_may_wrap_and_slow_down(tmp_path):
    clip = Clip(tmp_path, "h264")
    times = [3000 * (index + max(0, 9 * (index - 20))) for index in range(FRAME_COUNT)]
    packets = create_packets(clip.path.read_bytes(), get_timestamp=lambda index: times[index] - 9000)
    pictures = clip.receive_pictures(packets, is_restriction_allowed=True)
    assert classify_pictures(pictures, clip.intact_pictures) == "i" * FRAME_COUNT
    assert [picture.timestamp for picture in pictures] == pytest.approx(
        [time / 0.09 for time in times], abs=1)


def test_frame_needs_no_later_packet_and_the_session_is_kept_alive(tmp_path):
    def send_first_frame():
        yield from (packet for packet in clip.packets if packet.frame_index == 0)
        has_picture.extend(select.select([codec.stdout], [], [], 8)[0])
        time.sleep(1.5)  # The session's timeout is 2 s.

    clip, has_picture = Clip(tmp_path, "h264"), []
    camera = Camera(send_first_frame())
    with start_child([CODEC, "decode", camera.url, 720, 30], stdout=subprocess.PIPE) as codec, camera:
        time.sleep(1)
        assert len(parse_pictures(codec.communicate(timeout=30)[0])) == 1
    assert has_picture
    assert re.fullmatch("OPTIONS DESCRIBE SETUP PLAY (OPTIONS )+TEARDOWN",
                        " ".join(request.split()[0] for request in camera.requests))


def test_rtsp_redirection_is_followed_without_the_credentials(tmp_path):
    clip, redirector = Clip(tmp_path, "h264"), Camera([])
    with Camera(clip.packets) as camera:
        redirector.create_response = lambda request: (
            (302, f"Location: {camera.url}\r\n", "") if "Basic dXNlcjpwQHNz" in request else
            (401, 'WWW-Authenticate: Basic realm="camera"\r\n', ""))
        with redirector:
            url = redirector.url.replace("//", "//user:p%40ss@")
            assert len(parse_pictures(run_codec("decode", url, 720, 30))) == FRAME_COUNT
    assert not re.search("Authorization|user:", "".join(camera.requests))


@pytest.mark.skipif(not MEDIAMTX.exists(), reason="run `make build/video`")
@pytest.mark.parametrize("encoder, method", [
    ("libx264", "digest"), ("libx265 -x265-params log-level=error:pools=1", "basic"), ("libvpx", "basic"),
    ("mpeg4", "basic"), ("mjpeg -huffman default -force_duplicated_matrix 1 -pix_fmt yuvj420p", "basic")])
def test_media_server_with_authentication(tmp_path, encoder, method):
    path, [port] = tmp_path / "clip.mkv", find_free_ports(1)
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30:duration=3,noise=alls=20:allf=t", "-f",
               "lavfi", "-i", "sine=duration=3", "-g", 10, "-q:v", 2, "-b:v", "4M", "-c:v", *encoder.split(),
               "-c:a", "aac", path)
    (tmp_path / "mediamtx.yml").write_text(
        f"{{rtspAddress: '127.0.0.1:{port}', rtspTransports: [tcp], rtspAuthMethods: [{method}], rtmp: false,"
        " srt: false, hls: false, webrtc: false, paths: {camera: {}}, authInternalUsers: [{user: user,"
        " pass: hunter2, permissions: [{action: read}, {action: publish}]}]}")
    url = f"rtsp://user:hunter2@127.0.0.1:{port}/camera"
    with start_child([MEDIAMTX], cwd=tmp_path, stdout=subprocess.PIPE, text=True) as server:
        try:
            wait_for_listener(port)
            with start_child(["ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, "-c", "copy",
                              "-rtsp_transport", "tcp", "-f", "rtsp", url]):
                assert any("is publishing" in line for line in server.stdout)
                pictures = parse_pictures(run_codec("decode", url, 720, 30))
            log = get_codec_error("decode", url.replace("hunter2", "hunter3"), 720, 30)
        finally:
            server.terminate()
    assert "check the user and the password" in log and "hunter" not in log
    assert re.fullmatch("o*i{20,}", classify_pictures(pictures, decode_pictures(path)))


def write_transport_stream(path):
    """Return the intact pictures, and the positions of 16 packets inside one frame of each key interval.

    With one slice, the decoder accepts about a tenth of these losses.
    """
    run_ffmpeg("-f", "lavfi", "-i", "testsrc2=size=256x144:rate=30,noise=alls=20:allf=t", "-frames:v", 240,
               *ENCODERS["h264"], "-slices", 1, "-preset", "veryfast", "-threads", 1, "-crf", 20, "-g", 4,
               path)
    offsets = [int(packet["pos"]) for packet in probe_video(path)["packets"]]
    ends = offsets[6:-8:4]
    starts = [end - (20 + index % 7) * TS_PACKET_BYTES for index, end in enumerate(ends)]
    assert all(start > frame_start for start, frame_start in zip(starts, offsets[5::4]))
    return decode_pictures(path), starts


def test_srt_shows_the_loss_of_16_packets(tmp_path):
    """A proxy discards each datagram of a loss, which holds one packet, and also its retransmissions."""
    path, [port] = tmp_path / "clip.ts", find_free_ports(1)
    intact_pictures, starts = write_transport_stream(path)
    lost_indexes = {start // TS_PACKET_BYTES + index for start in starts for index in range(16)}
    with (socket.socket(type=socket.SOCK_DGRAM) as proxy, (tmp_path / "pictures").open("wb") as output,
          start_child([CODEC, "decode", f"srt://127.0.0.1:{port}?mode=listener&listen_timeout=20000000", 720,
                       30], stdout=output) as codec):
        proxy.bind(("127.0.0.1", 0))
        wait_for_listener(port)
        with start_child(["ffmpeg", "-v", "error", "-f", "data", "-raw_packet_size", TS_PACKET_BYTES,
                          "-probesize", 32, "-i", "-", "-map", 0, "-c", "copy", "-flush_packets", 1,
                          "-f", "data", f"srt://127.0.0.1:{proxy.getsockname()[1]}"],
                         stdin=subprocess.PIPE) as sender:
            with start_child(["sh", "-c", 'split -b 18800 --filter "cat; sleep 0.03" "$0"; sleep 1', path],
                             stdout=sender.stdin):
                sender.stdin.close()
                sender_address = None
                while codec.poll() is None:
                    if select.select([proxy], [], [], 0.1)[0]:
                        datagram, address = proxy.recvfrom(2000)
                        sender_address = sender_address if address[1] == port else address
                        message_index = int.from_bytes(datagram[4:8], "big") % 2**26 - 1
                        if datagram[0] >= 0x80 or message_index not in lost_indexes:
                            proxy.sendto(datagram,
                                         sender_address if address[1] == port else ("127.0.0.1", port))
    pictures = parse_pictures((tmp_path / "pictures").read_bytes())
    classes = classify_pictures(pictures, intact_pictures)
    assert set(classes) == {"i", "o"} and classes.count("o") >= 3 * len(starts), classes
    assert not any(picture.is_creator_only for picture in pictures)


@pytest.mark.parametrize("scheme", ["rtp", "udp"])
def test_only_rtp_shows_the_loss_of_16_packets_over_udp(tmp_path, scheme):
    path, [port] = tmp_path / "clip.ts", find_free_ports(1)
    intact_pictures, starts = write_transport_stream(path)
    content = path.read_bytes()
    with (socket.socket(type=socket.SOCK_DGRAM) as sender, (tmp_path / "pictures").open("wb") as output,
          start_child([CODEC, "decode", f"{scheme}://127.0.0.1:{port}?localaddr=127.0.0.1", 720, 30],
                      stdout=output) as codec):
        wait_for_listener(port)
        time.sleep(0.2)
        for index, offset in enumerate(range(0, len(content), TS_PACKET_BYTES)):
            header = b"\x80\x21" + index.to_bytes(2, "big") + bytes(8) if scheme == "rtp" else b""
            if not any(0 <= offset - start < 16 * TS_PACKET_BYTES for start in starts):
                sender.sendto(header + content[offset:offset + TS_PACKET_BYTES], ("127.0.0.1", port))
            time.sleep(0.01 * (index % 32 == 0))
        time.sleep(1)
        codec.kill()
    pictures = parse_pictures((tmp_path / "pictures").read_bytes())
    assert set("io") <= set(classify_pictures(pictures, intact_pictures)) <= set("ioc")
    assert {picture.is_creator_only for picture in pictures} == {scheme == "udp"}
