"""A cluster with a gateway, ffmpeg as its phones and viewers, and the analysis of what a viewer receives."""
import copy
import hashlib
import re
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

import numpy
import pytest
from PIL import Image

from cluster import Node, start_child, wait_until
from coded_clip import VIDEO_TAG, Tag
from video_support import MEDIAMTX, get_video_options, probe_video, run_ffmpeg

import clip
import exposure

requires_mediamtx = pytest.mark.skipif(not MEDIAMTX.exists(), reason="run `make build/video`")
FRAME_RATE = 5
SAMPLE_RATE = 48_000
# The clip alternates between these two moments of its scene, so that a mask of another frame exposes a face.
ACTORS, SCENE_SECONDS = clip.SCENES["close"], (0, 3)


class Gateway:
    """`settings` are the keys of [gateway], and `video_options` the arguments of get_video_options()."""

    def __init__(self, start_cluster, settings="", relays=1, frame_rate=FRAME_RATE, up_arguments=(),
                 **video_options):
        options = get_video_options(**video_options)
        options["settings"] += f"""
            [gateway]
            mediamtx_path = "{MEDIAMTX}"
            max_frames_per_second = {frame_rate}
            {settings}
        """
        self.cluster = start_cluster(**{**options, "relays": relays},
                                     up_arguments=["--gateway", *up_arguments])
        self.node = self.cluster.get_node("gateway-0")
        self.config = tomllib.loads(self.cluster.config_path.read_text())["gateway"]

    def start_second_gateway(self):
        """Return another Gateway of the cluster. Its ports are in the unused end of the cluster's block."""
        def shift_port(match):
            return f"{match[1]}{int(match[2]) + 16}"
        other, directory = copy.copy(self), self.cluster.directory / "second"
        directory.mkdir()
        text = re.sub(r"(_port = )([1-9]\d*)", shift_port, self.cluster.config_path.read_text())
        text = f'state_directory = "{directory}"\n' + re.sub(r"(?m)^state_directory = .*", "", text)
        (config_path := self.cluster.directory / "second.toml").write_text(text)
        other.config = tomllib.loads(text)["gateway"]
        address = re.sub(r"(:)(\d+)", shift_port, self.node.http_address)
        for arguments in (["media-server", "--side", "phones"], ["media-server", "--side", "viewers"],
                          ["viewer-authorizer"],
                          ["gateway", "--name", "gateway-1", "--http-listen", address]):
            with (log_path := directory / f"{arguments[0]}.log").open("a") as log:
                process = self.cluster.start_command(*arguments, "--config", config_path, stdout=log,
                                                     stderr=log, process_group=0)
        other.node = Node(self.cluster, {"name": "gateway-1", "role": "gateway", "pid": process.pid,
                                         "http_address": address, "log_path": log_path, "data_directory": ""})
        self.cluster.nodes.append(other.node)
        other.node.wait_until_ready()
        authorizer_address = f"127.0.0.1:{other.config['loopback_port'] + 3}"
        wait_until(lambda: self.cluster.send_request(authorizer_address, "GET", "/readyz").status == 200)
        return other

    def format_push_url(self, creator=42, token=None, query=""):
        token = self.cluster.issue_token("publish", creator) if token is None else token
        return f"rtmps://127.0.0.1:{self.config['phone_rtmps_port']}/live/{creator}?token={token}{query}"

    def format_watch_url(self, creator=42, token=None, protocol="rtmps"):
        token = self.cluster.issue_token("subscribe", creator) if token is None else token
        scheme, suffix = ("https", "/index.m3u8") if protocol == "hls" else (protocol, "")
        port = self.config[f"viewer_{protocol}_port"]
        return f"{scheme}://127.0.0.1:{port}/live/{creator}{suffix}?token={token}"

    def format_srt_url(self, creator=42, passphrase=None):
        token = self.cluster.issue_token("publish", creator)
        digest = hashlib.sha256(token.encode()).hexdigest()
        return (f"srt://127.0.0.1:{self.config['phone_srt_port']}?pkt_size=1316"
                f"&streamid=live/{creator}:{token.rpartition('.')[0]}.{digest[:32]}"
                f"&passphrase={digest[32:] if passphrase is None else passphrase}")

    def format_page_url(self, side, page="", creator=42):
        """`side` is phone or viewer. These are MediaMTX's own pages for WHIP and WebRTC."""
        port = self.config["phone_whip_port" if side == "phone" else "viewer_webrtc_port"]
        token = self.cluster.issue_token("publish" if side == "phone" else "subscribe", creator)
        return f"https://127.0.0.1:{port}/live/{creator}/{page}?token={token}"

    def start_ffmpeg(self, *arguments, **options):
        process = start_child(["ffmpeg", "-nostdin", "-v", "fatal", "-y", *arguments], **options)
        self.cluster.processes.append(process)
        return process

    def offer_phone(self, clip_path, url, container="flv", **options):
        return self.start_ffmpeg("-v", "error" if options else "fatal", "-re", "-stream_loop", -1, "-i",
                                 clip_path, "-c", "copy", "-f", container, url, **options)

    def start_phone(self, clip_path, url=None, container="flv"):
        """Return once the phone is admitted. The default is creator 42 over RTMPS."""
        return self.admit_phone(lambda: self.offer_phone(clip_path, url or self.format_push_url(), container))

    def admit_phone(self, start_phone):
        """Return the first admitted phone of `start_phone`. A busy host lowers the capacity of the pool."""
        def count_lines():
            log = self.node.log_path.read_text()
            return log.count("admitted stream"), log.count("refused the phone")

        def try_phone():
            previous_counts, phone = count_lines(), start_phone()
            wait_until(lambda: count_lines() != previous_counts, 30, "the decision on a phone")
            return phone if count_lines()[0] > previous_counts[0] else None
        return wait_until(try_phone, 90, "the admission of a phone")

    def read_refusal(self, clip_path, url, container="flv"):
        """Return what ffmpeg prints when it cannot open `url`."""
        phone = self.offer_phone(clip_path, url, container, stderr=subprocess.PIPE, text=True)
        message = phone.communicate(timeout=30)[1]
        assert phone.returncode != 0 and "av_interleaved_write_frame" not in message, message
        return message

    def start_viewer(self, name, url=None):
        """Return once the viewer records to the file `name` in the cluster's directory."""
        path = self.cluster.directory / name
        viewer = self.start_ffmpeg("-analyzeduration", 1_500_000, "-i", url or self.format_watch_url(),
                                   "-c", "copy", "-flush_packets", 1, "-f", "mpegts", path)
        wait_until(lambda: path.exists() and path.stat().st_size > 0, description=f"the recording {name}")
        return Viewer(viewer, path)

    def request_hls(self, file_name, creator=42):
        """`file_name` includes the query."""
        return self.cluster.send_request(f"127.0.0.1:{self.config['viewer_hls_port']}", "GET",
                                         f"/live/{creator}/{file_name}", timeout=60)

    def start_hls_session(self, creator=42):
        """Return the URIs of the media playlists. That of the video is last."""
        token = self.cluster.issue_token("subscribe", creator)
        response = self.request_hls(f"index.m3u8?token={token}", creator)
        assert response.status == 200, response
        return list_uris(response.body)

    def count_frames(self, outcome):
        return self.node.get_metric("gateway_frames_total", outcome=outcome)

    def wait_for_frames(self, count, outcome="verified"):
        expected_count = self.count_frames(outcome) + count
        wait_until(lambda: self.count_frames(outcome) >= expected_count, 30, f"{count} {outcome} frames")

    def wait_for_log(self, text, node_name=None):
        node = self.cluster.get_node(node_name) if node_name else self.node
        wait_until(lambda: text in node.log_path.read_text(), 30, f"{text!r} in the log")

    def find_codec_pid(self, creator, command):
        return next(pid for pid in self.list_codec_pids(command)
                    if f"=creator {creator}: ".encode() in Path(f"/proc/{pid}/environ").read_bytes())

    def list_codec_pids(self, command):
        """`command` is gateway-decode or gateway-encode. The oldest process is first."""
        output = subprocess.run(["ps", "--ppid", str(self.node.pid), "--sort=start_time", "-o", "pid=,args="],
                                stdout=subprocess.PIPE, text=True).stdout  # Without a child it exits with 1.
        return [int(line.split()[0]) for line in output.splitlines() if command in line]


@dataclass
class Viewer:
    process: subprocess.Popen
    path: object

    def get_position(self):
        """Return the number of pictures received so far."""
        return sum(packet["codec_type"] == "video" for packet in probe_video(self.path)["packets"])

    def wait_for_pictures(self, is_expected, description):
        """`is_expected` gets the pictures so far, without the last, which may be incomplete."""
        def check_pictures():
            time.sleep(1)  # Decoding the recording again competes with the cluster.
            return is_expected(read_pictures(self.path)[:-1])
        wait_until(check_pictures, 90, description)

    def wait_for_creator(self, picture_count):
        """A count of verified frames does not imply it, because a black frame hides the next 10."""
        self.wait_for_pictures(lambda pictures: sum(item.shows_creator for item in pictures) >= picture_count,
                               f"{picture_count} pictures of the creator")

    def stop(self):
        assert self.process.poll() is None, "the viewer was disconnected"
        self.process.terminate()
        self.process.wait(10)


def list_uris(playlist):
    return re.findall(r'(?m)(?:URI="|^)([^#"\n]+)', playlist.decode())


def write_scene_clip(path, encoder="libx264"):
    """Write 4 s of the scene, with a continuous tone."""
    stills = [clip.render_frame(ACTORS, seconds, 360).tobytes() for seconds in SCENE_SECONDS]
    raw_path = path.with_suffix(".rgb")
    raw_path.write_bytes(b"".join(stills[index // 2 % 2] for index in range(4 * FRAME_RATE)))
    run_ffmpeg("-f", "rawvideo", "-pixel_format", "rgb24", "-video_size", "640x360", "-framerate", FRAME_RATE,
               "-i", raw_path, "-f", "lavfi", "-i", "sine=duration=4", "-vf", "scale=out_color_matrix=bt709",
               "-pix_fmt", "yuv420p", "-colorspace", "bt709", "-c:v", encoder, "-tune", "zerolatency",
               "-crf", 18, "-g", FRAME_RATE, "-x265-params", "log-level=error", path)


@dataclass
class Picture:
    seconds: float
    mean_luma: float
    is_black: bool
    shows_creator: bool
    shows_stranger: bool
    shows_scene: bool


def read_pictures(path):
    """Judge each picture against both moments of the scene, without a face detector."""
    size = (clip.SCENE_WIDTH, clip.SCENE_HEIGHT)
    sources = {seconds: clip.render_frame(ACTORS, seconds, 360).convert("L").resize(size, Image.BICUBIC)
               for seconds in SCENE_SECONDS}
    times = [float(packet["pts_time"]) for packet in probe_video(path)["packets"]
             if packet["codec_type"] == "video"]
    pictures = []
    for pts_seconds, output in zip(times, exposure.read_luma_frames(path)):
        shows_creator = shows_stranger = False
        for seconds, source in sources.items():
            for index, actor in enumerate(ACTORS):
                quarters = exposure.find_exposed_quarters(source, output, actor, ACTORS[index + 1:], seconds)
                shows_creator |= actor.is_creator and all(quarters)
                shows_stranger |= not actor.is_creator and any(quarters)
        background = (10, 270, 90, 370)  # No cover reaches it.
        expected, actual = (exposure.extract_detail(image, background) for image in (sources[0], output))
        shows_scene = (expected * actual).sum() > 0.7 * (expected * expected).sum()
        is_black = output.getextrema()[1] <= exposure.MAX_BLACK_LUMA
        pictures.append(
            Picture(pts_seconds, numpy.mean(output), is_black, shows_creator, shows_stranger, shows_scene))
    return pictures


def encode_h265_tags(directory, seconds):
    """Return the scene as Enhanced RTMP, which FFmpeg 5.1 cannot write, with B-frames and one key frame."""
    mp4_path, h265_path = directory / "scene.mp4", directory / "h265.mp4"
    write_scene_clip(mp4_path)
    run_ffmpeg("-stream_loop", -1, "-i", mp4_path, "-t", seconds, "-an", "-c:v", "libx265", "-crf", 18,
               "-preset", "ultrafast", "-x265-params", "log-level=error:keyint=-1:scenecut=0",
               h265_path)
    content = h265_path.read_bytes()
    position = content.rindex(b"hvcC")
    configuration = content[position + 4:position - 4 + int.from_bytes(content[position - 4:position], "big")]
    tags = [Tag(VIDEO_TAG, 0, b"\x90hvc1" + configuration)]
    for index, packet in enumerate(probe_video(h265_path)["packets"]):
        offset = round(1000 * (float(packet["pts_time"]) - float(packet["dts_time"]))).to_bytes(3, "big")
        frame = content[int(packet["pos"]):][:int(packet["size"])]
        first_byte = b"\xa1" if index else b"\x91"
        tags.append(Tag(VIDEO_TAG, index / FRAME_RATE, first_byte + b"hvc1" + offset + frame))
    return tags


def read_loud_times(path):
    """Return the time of each loud sample, on the timeline of read_pictures()."""
    output = run_ffmpeg("-copyts", "-i", path, "-vn", "-ac", 1, "-ar", SAMPLE_RATE, "-f", "s16le",
                        "-af", "aresample=async=1:min_hard_comp=0.005:first_pts=0", "-")
    return numpy.flatnonzero(numpy.abs(numpy.frombuffer(output, numpy.int16)) > 1000) / SAMPLE_RATE
