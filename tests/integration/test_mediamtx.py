"""The configurations in examples/mediamtx, on loopback ports of their own."""
import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, start_child, wait_until
from network_link import NetworkLink, run_in_network_namespace
from test_video_network import find_free_ports
from video_support import MEDIAMTX, get_video_options, probe_video, run_ffmpeg

import clip
import exposure

pytestmark = [pytest.mark.cpu_intensive,
              pytest.mark.skipif(not MEDIAMTX.exists(), reason="run `make build/video`")]
FRAME_RATE = 5


@contextlib.contextmanager
def run_mediamtx(cluster, name, ports, passwords):
    """`ports` maps each port of the example to its replacement."""
    text = (SOURCE_DIRECTORY / f"examples/mediamtx/{name}.yml").read_text()
    text = text.replace("privacy-relay publish", f"privacy-relay publish --fps {FRAME_RATE}")
    for example_port, port in ports.items():
        text = re.sub(rf"(127\.0\.0\.1)?:{example_port}\b", f"127.0.0.1:{port}", text)
    if name == "ingest":
        subprocess.run("openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout ingest.key "
                       "-out ingest.crt".split(), cwd=cluster.directory, check=True, capture_output=True)
    path, log_path = cluster.directory / f"{name}.yml", cluster.directory / f"{name}.log"
    path.write_text(text)
    environment = {**os.environ, "PRIVACY_RELAY_CONFIG": str(cluster.config_path),
                   "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
                   **{f"MTX_AUTHINTERNALUSERS_{index}_PASS": value for index, value in enumerate(passwords)}}
    with log_path.open("w") as log:
        server = start_child([MEDIAMTX, path], env=environment, cwd=cluster.directory, stdout=log, stderr=log)
    try:
        wait_until(lambda: log_path.read_text().count("listener opened") == text.count("Address:"),
                   description=name)
        yield server
    finally:
        server.send_signal(signal.SIGINT)
        server.wait(20)


def start_ffmpeg(cluster, *arguments, prefix=(), **options):
    process = start_child([*prefix, "ffmpeg", "-nostdin", "-v", "error", "-y", *arguments], **options)
    cluster.processes.append(process)
    return process


def start_viewer(cluster, url, name, prefix=()):
    return start_ffmpeg(cluster, "-analyzeduration", 500_000, "-i", url, "-c", "copy",
                        "-frames:v", FRAME_RATE, cluster.directory / name, prefix=prefix)


@pytest.mark.parametrize("protocol, encoder", [("rtmp", "copy"), ("srt", "copy"), ("srt", "libx265")])
def test_push_reaches_a_viewer_only_through_the_cluster(start_cluster, tmp_path, protocol, encoder):
    cluster = start_cluster(**get_video_options())
    clip.write_clip(tmp_path / "h264.mp4", "close", 3 * FRAME_RATE, FRAME_RATE, height=360)
    run_ffmpeg("-i", tmp_path / "h264.mp4", "-c:v", encoder, "-tune", "zerolatency", tmp_path / "clip.mp4")
    rtmp_port, rtmps_port, srt_port, rtsp_port, viewer_port, hls_port = find_free_ports(6)
    ingest_ports = {1935: rtmp_port, 1937: rtmps_port, 8890: srt_port, 8554: rtsp_port}
    with (run_mediamtx(cluster, "ingest", ingest_ports, ["first", "phone"]) as server,
          run_mediamtx(cluster, "viewers", {1936: viewer_port, 8888: hls_port}, ["second"])):
        ingest_url = f"rtmp://127.0.0.1:{rtmp_port}/in/42"
        viewer_url = f"rtmp://127.0.0.1:{viewer_port}/live/42"
        srt_url = f"srt://127.0.0.1:{srt_port}?pkt_size=1316&streamid="
        sender = ["-re", "-stream_loop", -1, "-i", tmp_path / "clip.mp4", "-c", "copy", "-f"]
        destinations = {"rtmp": ["flv", f"{ingest_url}?user=creator-42&pass=phone"],
                        "srt": ["mpegts", f"{srt_url}publish:in/42:creator-42:phone"]}
        start_ffmpeg(cluster, *sender, *destinations[protocol])
        wait_until(lambda: "publishing stream" in (cluster.directory / "ingest.log").read_text())
        assert ("\0creator-only\0" in "".join(list_command_lines(server.pid))) == (protocol == "srt")

        refused = [start_viewer(cluster, ingest_url, "anonymous.flv"),
                   start_viewer(cluster, f"{ingest_url}?user=creator-42&pass=phone", "creator.flv"),
                   start_viewer(cluster, f"{srt_url}read:in/42", "srt.ts"),
                   start_viewer(cluster, f"rtsp://127.0.0.1:{rtsp_port}/in/42", "rtsp.ts"),
                   start_viewer(cluster, viewer_url.replace("live", "in"), "input.flv"),
                   start_viewer(cluster, viewer_url.replace("/42", "/042"), "alias.flv"),
                   start_ffmpeg(cluster, *sender, "flv", viewer_url.replace("/42", "/43"))]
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


@contextlib.contextmanager
def run_phone_setup(cluster, protocol, encoder="libx264"):
    """Yield the ingest server, a phone's link and a function that starts the phone. It needs a namespace."""
    clip_path = cluster.directory / "clip.mp4"
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=rate={FRAME_RATE}:duration=120", "-tune", "zerolatency",
               "-c:v", encoder, "-preset", "ultrafast", "-g", FRAME_RATE, "-b:v", "400k", clip_path)
    link = NetworkLink(round_trip=0.08, loss_ratio=0.01, uplink_bytes_per_second=250_000)
    destination = {"rtmp": ["flv", "rtmp://127.0.0.1:1935/in/42?user=creator-42&pass=phone"],
                   "srt": ["mpegts", "srt://127.0.0.1:8890?latency=400000&pkt_size=1316"
                                     "&streamid=publish:in/42:creator-42:phone"]}[protocol]
    with run_mediamtx(cluster, "ingest", {1935: 1935, 1937: 1937, 8890: 8890}, ["first", "phone"]) as server:
        yield server, link, lambda: start_ffmpeg(cluster, "-re", "-i", clip_path, "-c", "copy", "-f",
                                                 *destination, prefix=link.prefix)


class Viewer:
    """`frames` has one character for each decoded frame: "b" if it is black, and otherwise "v"."""

    def __init__(self, cluster):
        self.frames = ""
        self.process = start_ffmpeg(
            cluster, "-probesize", 32, "-threads", 1, "-i", "rtmp://127.0.0.1:1936/live/42", "-vf",
            "scale=1:1,format=gray", "-fps_mode", "passthrough", "-threads", 1, "-flush_packets", 1,
            "-f", "rawvideo", "-", stdout=subprocess.PIPE)
        threading.Thread(target=self.read_frames, daemon=True).start()

    def read_frames(self):
        while luma := self.process.stdout.read(1):
            self.frames += "v" if luma[0] > exposure.MAX_BLACK_LUMA else "b"

    def wait_for_frames(self, expected):
        offset = len(self.frames)
        wait_until(lambda: expected in self.frames[offset:], description=f"the frames {expected}")


def find_descendant(pid, name):
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, path.read_text().split()):
            is_match = Path(f"/proc/{child}/comm").read_text().strip() == name
            return child if is_match else find_descendant(child, name)


@pytest.mark.parametrize("protocol", ["rtmp", "srt"])
@run_in_network_namespace
def test_viewer_outlasts_a_stall_a_reconnection_and_a_killed_publisher(request, start_cluster, protocol):
    def wait_for_stream(count):
        wait_until(lambda: (cluster.directory / "viewers.log").read_text().count("receiving stream") >= count)
        viewer.wait_for_frames("v" * FRAME_RATE)

    cluster = start_cluster(**get_video_options())
    with (run_phone_setup(cluster, protocol) as (server, link, start_phone),
          run_mediamtx(cluster, "viewers", {1936: 1936, 8888: 8888}, ["second"])):
        phone = start_phone()
        wait_until(lambda: "publishing stream" in (cluster.directory / "ingest.log").read_text())
        viewer = Viewer(cluster)
        wait_for_stream(1)

        offset = len(viewer.frames)
        link.stall_end_time = time.monotonic() + 3
        viewer.wait_for_frames("v" * 4 * FRAME_RATE)
        assert "b" not in viewer.frames[offset:]

        phone.send_signal(signal.SIGSTOP)  # The connection stays open, as after a change of network.
        viewer.wait_for_frames("bb")
        start_phone()
        wait_for_stream(2)

        os.kill(find_descendant(server.pid, "privacy-relay"), signal.SIGKILL)
        wait_for_stream(3)


@run_in_network_namespace
def test_h265_reaches_viewers_over_a_lossy_link_with_one_encoder(request, start_cluster):
    cluster = start_cluster(**get_video_options())
    with (run_phone_setup(cluster, "srt", "libx265") as (_, link, start_phone),
          run_mediamtx(cluster, "viewers", {1936: 1936, 8888: 8888}, ["second"])):
        start_phone()
        wait_until(lambda: "publishing stream" in (cluster.directory / "ingest.log").read_text())
        viewers = [start_viewer(cluster, f"rtmp://127.0.0.1:1936/live/{name}", f"{index}.flv", link.prefix)
                   for index, name in enumerate(["42", "42", "042"])]
        assert [viewer.wait(30) == 0 for viewer in viewers] == [True, True, False]
    assert (cluster.directory / "viewers.log").read_text().count("runOnDemand command started") == 1
    frames = exposure.read_luma_frames(cluster.directory / "0.flv")
    assert any(frame.getextrema()[1] > exposure.MAX_BLACK_LUMA for frame in frames)


@pytest.mark.parametrize("protocol", ["rtmp", "srt"])
@run_in_network_namespace
def test_phone_is_disconnected_if_the_cluster_is_full(request, start_cluster, protocol):
    options = get_video_options()
    options["settings"] += "relay.max_ingress_bytes_per_second = 1e6"
    cluster = start_cluster(**options)
    with run_phone_setup(cluster, protocol) as (_, _, start_phone):
        assert start_phone().wait(20) != 0
    assert "NO_CAPACITY" in (cluster.directory / "ingest.log").read_text()


def list_command_lines(pid):
    """Return those of the process and of its descendants."""
    command_lines = [Path(f"/proc/{pid}/cmdline").read_text()]
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in path.read_text().split():
            command_lines += list_command_lines(child)
    return command_lines


@run_in_network_namespace
def test_unchanged_example_exposes_no_input_and_no_password(request, start_cluster):
    cluster = start_cluster(**get_video_options())
    with run_mediamtx(cluster, "ingest", {}, ["secret-1", "secret-2"]) as ingest_server:
        sockets = subprocess.check_output(["ss", "-Hlntu"], text=True).splitlines()
        assert [line.split()[4] for line in sockets if " 127.0.0.1:" not in line] == ["*:1937"]
        sender = ["-re", "-f", "lavfi", "-i", f"testsrc2=rate={FRAME_RATE}", "-c:v", "libx264", "-tune",
                  "zerolatency", "-g", FRAME_RATE, "-f", "flv", "-rw_timeout", 2_000_000]
        location = "localhost:1937/in/42?user=creator-42&pass=secret-2"
        assert start_ffmpeg(cluster, *sender, f"rtmp://{location}").wait(30) != 0
        start_ffmpeg(cluster, *sender, "-tls_verify", 1, "-ca_file", cluster.directory / "ingest.crt",
                     f"rtmps://{location}")
        wait_until(lambda: "publishing stream" in (cluster.directory / "ingest.log").read_text())
        with run_mediamtx(cluster, "viewers", {}, ["secret-3"]) as viewer_server:
            Viewer(cluster).wait_for_frames("v" * FRAME_RATE)
            for server in (ingest_server, viewer_server):
                command_lines = "".join(list_command_lines(server.pid))
                assert "privacy-relay-codec" in command_lines and "secret-" not in command_lines


def test_output_is_black_for_the_grace_period_and_then_ends(start_cluster, tmp_path):
    cluster = start_cluster(**get_video_options())
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=rate={FRAME_RATE}:duration=1", tmp_path / "in.mp4")
    subscriber = cluster.start_command("subscribe", "--creator", 42, "--from", 0, "--grace", 3,
                                       "--output", tmp_path / "out.mp4")
    cluster.run_command("publish", "--creator", 42, "--input", tmp_path / "in.mp4")
    assert subscriber.wait(20) == 0
    fillers = list(exposure.read_luma_frames(tmp_path / "out.mp4"))[FRAME_RATE:]
    assert 2 * FRAME_RATE <= len(fillers) <= 3 * FRAME_RATE
    assert all(frame.getextrema()[1] <= exposure.MAX_BLACK_LUMA for frame in fillers)
