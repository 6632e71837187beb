"""The configurations in examples/mediamtx, on loopback ports of their own."""
import contextlib
import os
import signal
import socket

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, start_child, wait_until
from video_support import MEDIAMTX, get_video_options, probe_video

import clip
import exposure

pytestmark = pytest.mark.skipif(not MEDIAMTX.exists(), reason="run `make build/video`")
FRAME_RATE = 5


def find_free_ports(count):
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [server.getsockname()[1] for server in servers]


@contextlib.contextmanager
def run_mediamtx(cluster, name, ports, passwords):
    """`ports` maps each port of the example to its replacement."""
    text = (SOURCE_DIRECTORY / f"examples/mediamtx/{name}.yml").read_text()
    text = text.replace("privacy-relay publish", f"privacy-relay publish --fps {FRAME_RATE}")
    for example_port, port in ports.items():
        text = text.replace(f" :{example_port}", f" 127.0.0.1:{port}")
        text = text.replace(f":{example_port}/", f":{port}/")
    path, log_path = cluster.directory / f"{name}.yml", cluster.directory / f"{name}.log"
    path.write_text(text)
    environment = {**os.environ, "PRIVACY_RELAY_CONFIG": str(cluster.config_path),
                   "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
                   **{f"MTX_AUTHINTERNALUSERS_{index}_PASS": value for index, value in enumerate(passwords)}}
    with log_path.open("w") as log:
        server = start_child([MEDIAMTX, path], env=environment, stdout=log, stderr=log)
    try:
        wait_until(lambda: log_path.read_text().count("listener opened") == len(ports), description=name)
        yield log_path
    finally:
        server.send_signal(signal.SIGINT)
        server.wait(20)


def start_ffmpeg(cluster, *arguments):
    process = start_child(["ffmpeg", "-nostdin", "-v", "error", "-y", *arguments])
    cluster.processes.append(process)
    return process


def start_viewer(cluster, url, name):
    return start_ffmpeg(cluster, "-analyzeduration", 500_000, "-i", url, "-c", "copy",
                        "-frames:v", FRAME_RATE, cluster.directory / name)


@pytest.mark.parametrize("protocol", ["rtmp", "srt"])
def test_push_reaches_a_viewer_only_through_the_cluster(start_cluster, tmp_path, protocol):
    cluster = start_cluster(**get_video_options())
    clip.write_clip(tmp_path / "clip.mp4", "close", 3 * FRAME_RATE, FRAME_RATE, height=360)
    rtmp_port, srt_port, viewer_port, hls_port = find_free_ports(4)
    with (run_mediamtx(cluster, "ingest", {1935: rtmp_port, 8890: srt_port}, ["first", "phone"]) as log_path,
          run_mediamtx(cluster, "viewers", {1936: viewer_port, 8888: hls_port}, ["second"])):
        ingest_url = f"rtmp://127.0.0.1:{rtmp_port}/in/42"
        viewer_url = f"rtmp://127.0.0.1:{viewer_port}/live/42"
        srt_url = f"srt://127.0.0.1:{srt_port}?pkt_size=1316&streamid="
        sender = ["-re", "-stream_loop", -1, "-i", tmp_path / "clip.mp4", "-c", "copy", "-f"]
        destinations = {"rtmp": ["flv", f"{ingest_url}?user=creator-42&pass=phone"],
                        "srt": ["mpegts", f"{srt_url}publish:in/42:creator-42:phone"]}
        start_ffmpeg(cluster, *sender, *destinations[protocol])
        wait_until(lambda: "publishing stream" in log_path.read_text())

        refused = [start_viewer(cluster, ingest_url, "anonymous.flv"),
                   start_viewer(cluster, f"{ingest_url}?user=creator-42&pass=phone", "creator.flv"),
                   start_viewer(cluster, f"{srt_url}read:in/42", "srt.ts"),
                   start_viewer(cluster, viewer_url.replace("live", "in"), "input.flv"),
                   start_ffmpeg(cluster, *sender, "flv", viewer_url.replace("42", "43"))]
        assert start_viewer(cluster, viewer_url, "viewer.flv").wait(30) == 0
        assert all(process.wait(30) != 0 for process in refused)

    recording_path = cluster.directory / "viewer.flv"
    assert [stream["codec_name"] for stream in probe_video(recording_path)["streams"]] == ["h264"]
    frames = list(exposure.read_luma_frames(recording_path))
    assert len(frames) == FRAME_RATE
    assert any(frame.getextrema()[1] > exposure.MAX_BLACK_LUMA for frame in frames)
    # The viewer joined at an unknown frame, so each of its frames is compared with every frame of the clip.
    for index, source in enumerate(exposure.read_luma_frames(tmp_path / "clip.mp4")):
        for actor in clip.SCENES["close"]:
            for frame in frames:
                assert not any(exposure.find_exposed_quarters(source, frame, actor, [], index / FRAME_RATE))
