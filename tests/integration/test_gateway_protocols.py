"""H.265, SRT, HLS and plain RTMP with ffmpeg, and WHIP and WebRTC with Chromium."""
import http.server
import json
import os
import socketserver
import subprocess
import threading
import time
import types

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select

from cluster import start_child, wait_until
from coded_clip import CYCLE_SECONDS
from gateway_browser import start_browser
from gateway_clients import Phone
from gateway_support import (FRAME_RATE, Gateway, encode_h265_tags, read_loud_times, read_pictures,
                             requires_mediamtx, write_scene_clip)
from video_support import IMAGE_DIRECTORY, MEDIAMTX, MODEL_DIRECTORY, run_ffmpeg

pytestmark = [pytest.mark.cpu_intensive, requires_mediamtx]
TS_PACKET_BYTES = 188
# Calls back with the peak of the page's sound over 1.5 s, and the number of pictures decoded so far.
MEASURE_PLAYBACK = """
    const [done] = arguments, video = document.querySelector("video"), context = new AudioContext();
    const analyser = context.createAnalyser(), samples = new Float32Array(analyser.fftSize);
    context.createMediaStreamSource(video.srcObject).connect(analyser);
    let peak = 0;
    setInterval(() => { analyser.getFloatTimeDomainData(samples); peak = Math.max(peak, ...samples); }, 20);
    setTimeout(() => done([peak, video.getVideoPlaybackQuality().totalVideoFrames]), 1500);
"""


def start_gateway(start_cluster, settings):
    gateway = Gateway(start_cluster, f"sound = true\n{settings}", model_directory=MODEL_DIRECTORY)
    gateway.cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")
    return gateway


def assert_viewer_gets_creator_and_sound(gateway, protocol):
    gateway.wait_for_frames(FRAME_RATE)
    viewer = gateway.start_viewer("viewer.ts", gateway.format_watch_url(protocol=protocol))
    gateway.wait_for_frames(2 * FRAME_RATE)
    viewer.wait_for_creator(FRAME_RATE)
    viewer.stop()
    pictures = read_pictures(viewer.path)
    assert not any(picture.shows_stranger for picture in pictures)
    assert sum(picture.shows_creator for picture in pictures) >= FRAME_RATE
    assert len(read_loud_times(viewer.path)) > 1000


def test_srt_with_h265_reaches_hls_and_outlasts_a_phone_without_the_passphrase(start_cluster, tmp_path):
    write_scene_clip(tmp_path / "clip.mp4", "libx265")
    gateway = start_gateway(start_cluster, "")
    gateway.start_phone(tmp_path / "clip.mp4", gateway.format_srt_url(), "mpegts")
    gateway.wait_for_frames(1)
    # libsrt rejects this connection after the gateway has permitted its handshake.
    url = gateway.format_srt_url(passphrase="")
    assert gateway.offer_phone(tmp_path / "clip.mp4", url, "mpegts").wait(20) != 0
    assert_viewer_gets_creator_and_sound(gateway, "hls")


def test_decoder_sees_a_loss_that_only_the_sequence_numbers_of_srt_show(start_cluster, tmp_path):
    """A proxy discards 16 datagrams of padding, which could have been video, and their retransmissions."""
    write_scene_clip(tmp_path / "clip.mp4")
    content = run_ffmpeg("-i", tmp_path / "clip.mp4", "-an", "-c", "copy", "-f", "mpegts", "-")
    lost_indexes = range(index := len(content) // TS_PACKET_BYTES // 2, index + 16)
    padding = b"\x47\x1f\xff\x10".ljust(TS_PACKET_BYTES, b"\xff") * len(lost_indexes)
    content = content[:index * TS_PACKET_BYTES] + padding + content[index * TS_PACKET_BYTES:]
    gateway = Gateway(start_cluster)
    port, phone_address = gateway.config["phone_srt_port"], None

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            nonlocal phone_address
            datagram, proxy = self.request
            if self.client_address[1] == port:
                proxy.sendto(datagram, phone_address)
            elif datagram[0] >= 0x80 or int.from_bytes(datagram[4:8], "big") % 2**26 - 1 not in lost_indexes:
                phone_address = self.client_address
                proxy.sendto(datagram, ("127.0.0.1", port))

    def start_phone():
        """libav opens the output after its first read."""
        url = gateway.format_srt_url().replace(f":{port}?", f":{server.server_address[1]}?")
        phone = gateway.start_ffmpeg("-f", "data", "-raw_packet_size", TS_PACKET_BYTES, "-probesize", 32,
                                     "-i", "-", "-map", 0, "-c", "copy", "-flush_packets", 1, "-f", "data",
                                     url, stdin=subprocess.PIPE, bufsize=0)
        phone.stdin.write(content[:TS_PACKET_BYTES])
        return phone

    with socketserver.UDPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        phone = gateway.admit_phone(start_phone)
        for position in range(TS_PACKET_BYTES, len(content), TS_PACKET_BYTES):
            phone.stdin.write(content[position:position + TS_PACKET_BYTES])
            time.sleep(0.001)  # A burst would overflow the proxy's socket.
        gateway.wait_for_log("the input is damaged")
        server.shutdown()


def test_rtmps_with_h265_reaches_a_public_rtmp_viewer_from_its_first_key_frame(start_cluster, tmp_path):
    header_tag, *tags = encode_h265_tags(tmp_path, CYCLE_SECONDS)
    gateway = start_gateway(start_cluster, "public_streams = true\nviewer_rtmp_port = 1")
    clip = types.SimpleNamespace(frame_rate=FRAME_RATE, key_frame_seconds=CYCLE_SECONDS,
                                 header_tags=[header_tag], tags=tags)
    phone = Phone(clip, gateway.format_push_url(), time.monotonic(), tmp_path / "phone.log")
    try:
        wait_until(lambda: "is live" in gateway.node.log_path.read_text(), 120, "an admission")
        assert time.monotonic() < phone.connection_times[-1] + CYCLE_SECONDS, "it awaited another key frame"
        viewer = gateway.start_viewer("viewer.ts", gateway.format_watch_url(token="", protocol="rtmp"))
        viewer.wait_for_creator(FRAME_RATE)
        viewer.stop()
    finally:
        phone.stop()
    pictures = read_pictures(viewer.path)
    assert not any(picture.shows_stranger for picture in pictures)
    assert sum(picture.shows_creator for picture in pictures) >= FRAME_RATE


def test_browser_publishes_with_whip_and_watches_with_webrtc(start_cluster, tmp_path):
    write_scene_clip(tmp_path / "clip.mp4")
    run_ffmpeg("-i", tmp_path / "clip.mp4", tmp_path / "camera.y4m", tmp_path / "microphone.wav")
    gateway = start_gateway(start_cluster, "")
    with start_browser(tmp_path / "profile", f"--use-file-for-fake-video-capture={tmp_path / 'camera.y4m'}",
                       f"--use-file-for-fake-audio-capture={tmp_path / 'microphone.wav'}") as browser:
        def start_phone():
            browser.get(gateway.format_page_url("phone", "publish"))
            wait_until(browser.find_element(By.ID, "publish-button").is_displayed)
            Select(browser.find_element(By.ID, "video-codec")).select_by_value("h264/90000")
            browser.find_element(By.ID, "audio-voice").click()  # Noise suppression would remove the tone.
            browser.find_element(By.ID, "publish-button").click()
            return browser
        gateway.admit_phone(start_phone)
        assert_viewer_gets_creator_and_sound(gateway, "rtmps")

        browser.switch_to.new_window()
        browser.get(gateway.format_page_url("viewer"))
        wait_until(lambda: browser.execute_script("return document.querySelector('video').videoWidth"))
        peak, picture_count = browser.execute_async_script(MEASURE_PLAYBACK)
        assert peak > 0.03 and picture_count >= FRAME_RATE

        browser.get(gateway.format_watch_url(protocol="hls").replace("index.m3u8", ""))
        wait_until(lambda: browser.execute_script("return document.querySelector('video').videoWidth"), 60)


def test_decoder_that_may_read_another_whip_phone_shows_nothing(start_cluster, tmp_path, monkeypatch):
    """A decoder reads whichever phone has the server's path, and that one may have a narrower policy.

    The phones' server is replaced by one without authorization, and its API by one that names the phone.
    """
    write_scene_clip(tmp_path / "clip.mp4")
    gateway = Gateway(start_cluster)
    gateway.cluster.get_node("phones-0").kill()
    port = gateway.config["loopback_port"]
    (tmp_path / "server.yml").write_text(json.dumps({
        **dict.fromkeys(["rtmp", "hls", "webrtc", "srt"], False), "rtspAddress": f"127.0.0.1:{port}",
        "rtspTransports": ["tcp"], "paths": {"all_others": {}}}))
    with (tmp_path / "server.log").open("w") as log:
        gateway.cluster.processes.append(start_child([MEDIAMTX, tmp_path / "server.yml"], stdout=log))
    wait_until(lambda: "listener opened" in (tmp_path / "server.log").read_text())
    gateway.start_ffmpeg("-re", "-stream_loop", -1, "-i", tmp_path / "clip.mp4", "-c", "copy",
                         "-rtsp_transport", "tcp", "-f", "rtsp", f"rtsp://127.0.0.1:{port}/live/42")
    wait_until(lambda: "is publishing" in (tmp_path / "server.log").read_text())
    source_ids = {False: "first", True: "second"}  # By whether a decoder runs.

    class PathList(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            source = {"id": source_ids[bool(gateway.list_codec_pids("gateway-decode"))]}
            body = json.dumps({"items": [{"name": "live/42", "ready": True, "source": source}]})
            self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())

        do_POST = do_GET

    def admit_first_phone():
        request = {"action": "publish", "path": "live/42", "protocol": "webrtc", "id": "first",
                   "token": gateway.cluster.issue_token("publish", 42)}
        wait_until(lambda: gateway.cluster.send_request(
            f"127.0.0.1:{port + 2}", "POST", "/v1/authorize", request).status == 200)

    monkeypatch.chdir(gateway.cluster.directory / "data/gateway")  # The whole path is too long for a socket.
    os.unlink("phones.sock")
    with socketserver.UnixStreamServer("phones.sock", PathList) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        admit_first_phone()
        gateway.wait_for_log("another connection has replaced it")
        assert gateway.count_frames("verified") + gateway.count_frames("black") == 0
        source_ids[True] = "first"
        admit_first_phone()
        gateway.wait_for_frames(1)
        server.shutdown()
