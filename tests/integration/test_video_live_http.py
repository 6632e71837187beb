"""A live HTTP input keeps its real time, and a download loses no picture."""
import contextlib
import socket
import subprocess
import threading
import time

import pytest

from test_video_codec import CODEC, parse_pictures, run_codec
from test_video_network import create_response, disable_proxy, serve_response  # noqa: F401
from video_support import run_ffmpeg

RECORDING, SCHEDULED, ARRIVAL = b"r", b"s", b"a"
SOURCE = ["-f", "lavfi", "-i", "testsrc2=size=128x96:rate=10:duration=1"]


@contextlib.contextmanager
def serve_camera(frame_rate, send_times):
    """Send MJPEG for 3 s, with neither a length nor chunks. Yield the URL."""
    def send_frames():
        with server.accept()[0] as connection:
            connection.recv(65536)
            connection.sendall(b"HTTP/1.0 200 OK\r\n"
                               b"Content-Type: multipart/x-mixed-replace;boundary=b\r\n\r\n")
            for index in range(3 * frame_rate):
                time.sleep(max(0, send_times[0] + index / frame_rate - time.monotonic()) if send_times else 0)
                send_times.append(time.monotonic())
                connection.sendall(b"--b\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n%b\r\n"
                                   % (len(image), image))

    image = run_ffmpeg(*SOURCE, "-frames:v", 1, "-f", "mjpeg", "-")
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(20)
        thread = threading.Thread(target=send_frames)
        thread.start()
        yield f"http://127.0.0.1:{server.getsockname()[1]}/"
        thread.join()


@pytest.mark.parametrize("frame_rate", [5, 60])
def test_mjpeg_has_the_times_of_its_arrival(frame_rate):
    """libav assumes 25 frames/s, which would give 0.6 s and 7.2 s."""
    send_times = []
    with serve_camera(frame_rate, send_times) as url:
        result = subprocess.run([CODEC, "decode", url, "720", "10"], capture_output=True, timeout=30)
    assert result.returncode == 0 and b"unknown whether it is complete" in result.stderr
    pictures = parse_pictures(result.stdout)
    assert pictures[-1].timestamp / 1e6 == pytest.approx(send_times[-1] - send_times[0], abs=1.2)
    assert len(pictures) == pytest.approx(3 * min(frame_rate, 10), rel=0.4)
    assert not any(picture.is_creator_only for picture in pictures)


@pytest.mark.parametrize("name, options, unknown_length_pacing", [
    ("live.flv", "-flvflags no_duration_filesize", SCHEDULED), ("live.ts", "", SCHEDULED),
    ("live.h264", "", SCHEDULED), ("live.mjpeg", "-f mpjpeg", ARRIVAL),
    ("clip.mp4", "-movflags faststart", RECORDING), ("clip.mkv", "", RECORDING)])
def test_only_a_response_of_unknown_length_is_live(tmp_path, name, options, unknown_length_pacing):
    """tests/unit/video/frame_pacer_test.cpp checks what `publish` does with each pacing."""
    run_ffmpeg(*SOURCE, *options.split(), tmp_path / name)
    content = (tmp_path / name).read_bytes()
    chunked = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n"
    for response, pacing in [(create_response(content), RECORDING),
                             (chunked % (len(content), content), unknown_length_pacing)]:
        with serve_response(response) as (port, _):
            output = run_codec("decode-paced", f"http://127.0.0.1:{port}/", 720, 30)
        assert output[:1] == pacing
        assert pacing == ARRIVAL or len(parse_pictures(output[1:])) == 10
