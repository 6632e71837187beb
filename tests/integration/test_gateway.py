"""From a phone through MediaMTX and the gateway to a viewer, whose recording is decoded and judged."""
import contextlib
import json
import os
import re
import signal
import socket
import time
from pathlib import Path

import numpy
import pytest

from cluster import wait_until
from gateway_support import (FRAME_RATE, Gateway, list_uris, read_loud_times, read_pictures,
                             requires_mediamtx, write_scene_clip)
from video_support import (IMAGE_DIRECTORY, MODEL_DIRECTORY, YUNET_DIRECTORY, probe_video, requires_yunet,
                           run_ffmpeg)

pytestmark = [pytest.mark.cpu_intensive, requires_mediamtx]
HISTORY_FRAME_COUNT = 10


@pytest.fixture(scope="module")
def clip_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("clip") / "clip.mp4"
    write_scene_clip(path)
    return path


def count_seccomp_filters(pid):
    """Return the lowest count among the threads of the process."""
    counts = []
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A connection's thread may exit.
            counts.append(int(re.search(r"Seccomp_filters:\s*(\d+)", path.read_text())[1]))
    return min(counts)


def start_broadcast(gateway, clip_path, *destination):
    """Return a phone, and a viewer whose recording starts after the creator has been found."""
    gateway.cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")
    phone = gateway.start_phone(clip_path, *destination)
    gateway.wait_for_frames(3)
    return phone, gateway.start_viewer("viewer.ts")


def test_only_the_creator_is_shown_while_a_relay_dies_and_workers_lie(start_cluster, clip_path):
    gateway = Gateway(start_cluster, relays=2, model_directory=MODEL_DIRECTORY)
    _, viewer = start_broadcast(gateway, clip_path)
    hls_viewer = gateway.start_viewer("hls.ts", gateway.format_watch_url(protocol="hls"))
    result = gateway.cluster.run_command("subscribe", "--creator", 42, "--format", "json", check=False)
    assert result.returncode == 1 and "comes through a gateway" in result.stderr
    # It is refused at the first verified frame.
    assert all(json.loads(line)["outcome"] == "black" for line in result.stdout.splitlines())

    max(gateway.cluster.relays, key=lambda relay: relay.get_metric("verified_frames_total")).kill()
    gateway.wait_for_frames(HISTORY_FRAME_COUNT)
    healthy_count = viewer.get_position()
    for worker, mode in zip(gateway.cluster.workers, ["stale", "no_model"]):
        worker.set_fault(mode)
    gateway.wait_for_frames(FRAME_RATE, "black")
    for recording in (viewer, hls_viewer):
        recording.stop()
        assert [stream["codec_name"] for stream in probe_video(recording.path)["streams"]] == ["h264"]

    pictures, hls_pictures = read_pictures(viewer.path), read_pictures(hls_viewer.path)
    assert not any(picture.shows_stranger or picture.shows_scene for picture in pictures + hls_pictures)
    assert healthy_count > HISTORY_FRAME_COUNT
    assert all(picture.shows_creator for picture in pictures[:healthy_count])
    assert any(picture.shows_creator for picture in hls_pictures) and pictures[-1].is_black


@requires_yunet
def test_policy_is_chosen_for_each_stream(start_cluster, clip_path):
    gateway = Gateway(start_cluster, policy="strangers", model_directory=YUNET_DIRECTORY, detector="sface")
    phone, viewer = start_broadcast(gateway, clip_path, gateway.format_srt_url(), "mpegts")
    gateway.wait_for_frames(HISTORY_FRAME_COUNT)
    gateway.cluster.workers[0].set_fault("skip_face")
    position = viewer.get_position()
    viewer.wait_for_pictures(
        lambda pictures: sum(item.shows_creator and item.shows_scene
                             for item in pictures[position:]) >= HISTORY_FRAME_COUNT, "the scene")

    def has_only_the_creator(pictures):
        """With `strangers`, a black picture hides the scene for HISTORY_FRAME_COUNT more."""
        return len(pictures) > position and all(
            item.shows_creator and not item.shows_scene for item in pictures[-HISTORY_FRAME_COUNT - 2:])
    # The first phone is still connected, as after a change of network.
    position = viewer.get_position() + HISTORY_FRAME_COUNT + 2
    gateway.start_phone(clip_path, gateway.format_push_url(query="&policy=creator_only"))
    phone.wait(20)
    viewer.wait_for_pictures(has_only_the_creator, "the creator without the scene")
    viewer.stop()
    assert not any(picture.shows_stranger for picture in read_pictures(viewer.path))


@pytest.mark.parametrize("protocol", ["rtmps", "srt"])
def test_sound_is_in_sync_and_stops_with_the_masks(start_cluster, tmp_path, protocol):
    # Each second starts with one white picture and 100 ms of a tone.
    run_ffmpeg("-f", "lavfi", "-i", f"color=gray:320x180:rate={FRAME_RATE}:duration=120,"
               f"drawbox=color=white:thickness=fill:enable='not(mod(n,{FRAME_RATE}))'",
               "-f", "lavfi", "-i", "aevalsrc='0.5*sin(2*PI*880*t)*lt(mod(t,1),0.1)':duration=120",
               "-tune", "zerolatency", "-g", FRAME_RATE, tmp_path / "flashes.mp4")
    gateway = Gateway(start_cluster, "sound = true")
    destination = (gateway.format_srt_url(), "mpegts") if protocol == "srt" else ()
    phone = gateway.start_phone(tmp_path / "flashes.mp4", *destination)
    gateway.wait_for_frames(3 * FRAME_RATE)
    viewer = gateway.start_viewer("viewer.ts")
    gateway.wait_for_frames(2 * FRAME_RATE)
    phone.send_signal(signal.SIGSTOP)
    time.sleep(1)
    phone.send_signal(signal.SIGCONT)
    gateway.wait_for_frames(3 * FRAME_RATE)

    gateway.cluster.run_command("admin", "force-black", 42)
    gateway.wait_for_frames(2 * FRAME_RATE, "black")
    gateway.cluster.run_command("admin", "force-black", 42, "--undo")
    gateway.wait_for_frames(2 * FRAME_RATE)
    gateway.node.set_partitioned(True)
    gateway.wait_for_frames(3 * FRAME_RATE, "black")
    viewer.stop()

    assert sorted(stream["codec_name"] for stream in probe_video(viewer.path)["streams"]) == ["aac", "h264"]
    pictures, loud_times = read_pictures(viewer.path), read_loud_times(viewer.path)
    tone_times = loud_times[numpy.diff(loud_times, prepend=-1) > 0.5]
    # A black picture discards the sound that arrived with it.
    flash_times = [picture.seconds for before, picture, after in zip(pictures, pictures[1:], pictures[2:])
                   if picture.mean_luma > 200 and not before.is_black and not after.is_black]
    offsets = [min(tone_times - seconds, key=abs) for seconds in flash_times]
    print("sound after picture:", offsets)
    assert len(offsets) >= 5 and max(map(abs, offsets)) <= 0.045
    silent_spans = [(first.seconds, second.seconds)
                    for first, second, third in zip(pictures, pictures[1:], pictures[2:])
                    if first.is_black and second.is_black and third.is_black]
    assert len(silent_spans) >= 3 * FRAME_RATE
    assert not any(((start <= loud_times) & (loud_times <= end)).any() for start, end in silent_spans)


def test_clients_without_permission_or_capacity_are_refused(start_cluster, clip_path):
    gateway = Gateway(start_cluster, "max_stream_count = 1")
    cluster = gateway.cluster
    assert "push: rtmps://127.0.0.1:" in (cluster.directory / "up.log").read_text()
    gateway.start_phone(clip_path)
    gateway.wait_for_frames(1)
    publish_token, subscribe_token = (cluster.issue_token(action, 42) for action in ("publish", "subscribe"))
    refusal_count = gateway.node.get_metric("gateway_refused_phones_total")
    for cause, url in {"max_stream_count = 1 streams": gateway.format_push_url(43),
                       "not valid for creator 44": gateway.format_push_url(44, publish_token),
                       "key for the action publish": gateway.format_push_url(42, subscribe_token),
                       "is not permitted": gateway.format_push_url(query="&policy=strangers")}.items():
        assert cause in gateway.read_refusal(clip_path, url)
        gateway.wait_for_log(cause)
    for url in (gateway.format_srt_url(43), gateway.format_srt_url(passphrase=""),
                gateway.format_srt_url(passphrase="another-passphrase")):
        gateway.read_refusal(clip_path, url, "mpegts")
    assert gateway.node.get_metric("gateway_refused_phones_total") == refusal_count + 2
    assert gateway.node.send_request("GET", "/v1/admission").status == 503

    phones_url, viewers_url = (f"rtsp://127.0.0.1:{gateway.config['loopback_port'] + offset}/live/42?token="
                               for offset in (0, 1))
    read_urls = {"only the gateway may read": phones_url + subscribe_token,
                 "key for the action subscribe": viewers_url + publish_token,
                 "the token is missing": gateway.format_watch_url(token="")}
    refusals = {cause: gateway.start_ffmpeg("-i", url, "-f", "null", "-") for cause, url in read_urls.items()}
    refusals["only the gateway may publish"] = gateway.offer_phone(
        clip_path, gateway.format_watch_url(42, publish_token))
    for cause, client in refusals.items():
        assert client.wait(30) != 0, cause
        gateway.wait_for_log(cause, "gateway-0" if "may read" in cause else "viewer-authorizer-0")
    log = gateway.node.log_path.read_text() + cluster.get_node("viewer-authorizer-0").log_path.read_text()
    assert log.count("admitted stream") == 1 and publish_token not in log and subscribe_token not in log
    assert " has ended" not in log and " has failed" not in log
    # The oldest of many idle connections are closed, long before their timeout of 10 s.
    with contextlib.ExitStack() as stack:
        idle_sockets = [stack.enter_context(socket.create_connection(
            ("127.0.0.1", gateway.config["phone_rtmps_port"]), timeout=8)) for _ in range(150)]
        assert idle_sockets[0].recv(1 << 10)[:1] in (b"", b"\x15")  # OpenSSL may send an alert.
        assert "max_stream_count" in gateway.read_refusal(clip_path, gateway.format_push_url(43))
    for command in ("privacy-relay-ingest", "gateway-decode", "gateway-encode"):
        assert count_seccomp_filters(gateway.list_codec_pids(command)[0]) > count_seccomp_filters("self")
    gateway.wait_for_frames(1)

    # Codecs that hang do not keep the gateway's only stream.
    for command in ("gateway-decode", "gateway-encode"):
        os.kill(gateway.list_codec_pids(command)[0], signal.SIGSTOP)
    gateway.wait_for_log("the decoder has written no picture for 15 s")
    wait_until(lambda: not gateway.list_codec_pids("gateway-"), description="the exit of both codecs")
    gateway.start_phone(clip_path, gateway.format_push_url(43))
    gateway.wait_for_frames(1)


def test_viewers_outlast_failures_of_codecs_and_of_the_gateway(start_cluster, clip_path):
    gateway = Gateway(start_cluster, "drain_seconds = 0\ncore_count = 64", model_directory=MODEL_DIRECTORY)
    phone, viewer = start_broadcast(gateway, clip_path)
    other_phone = gateway.start_phone(clip_path, gateway.format_push_url(43))
    wait_until(lambda: len(gateway.list_codec_pids("gateway-decode")) == 2)

    os.kill(gateway.find_codec_pid(43, "gateway-decode"), signal.SIGKILL)
    gateway.wait_for_log("of creator 43 has failed: the decoder was ended by signal 9")
    assert other_phone.wait(20) != 0 and phone.poll() is None
    gateway.wait_for_frames(FRAME_RATE)

    # The pictures that wait for a paused encoder expire.
    encoder_pid, = gateway.list_codec_pids("gateway-encode")
    os.kill(encoder_pid, signal.SIGSTOP)
    gateway.wait_for_frames(FRAME_RATE + 1)
    paused_count = viewer.get_position()
    os.kill(encoder_pid, signal.SIGCONT)
    gateway.wait_for_frames(FRAME_RATE)
    resumed_count = viewer.get_position()

    os.kill(encoder_pid, signal.SIGKILL)
    gateway.wait_for_log("of creator 42 has failed: the encoder was ended by signal 9")
    assert phone.wait(20) != 0
    phone = gateway.start_phone(clip_path)
    gateway.wait_for_frames(FRAME_RATE)
    # The next stream continues the encoder, which is black in between.
    encoder_pids, position = gateway.list_codec_pids("gateway-encode"), viewer.get_position()
    phone.terminate()
    viewer.wait_for_pictures(lambda pictures: len(pictures) > position and pictures[-1].is_black, "a filler")
    phone = gateway.start_phone(clip_path)
    gateway.wait_for_frames(FRAME_RATE)
    assert gateway.list_codec_pids("gateway-encode") == encoder_pids
    gateway.node.kill()
    assert phone.wait(20) != 0
    gateway.start_viewer("hls.ts", gateway.format_watch_url(protocol="hls")).stop()
    gateway.node.start()
    gateway.node.wait_until_ready()
    phone = gateway.start_phone(clip_path)
    gateway.wait_for_frames(2 * FRAME_RATE)
    viewer.stop()
    assert gateway.node.drain() == 0 and phone.wait(20) != 0

    pictures = read_pictures(viewer.path)
    assert not any(picture.shows_stranger for picture in pictures)
    assert sum(picture.is_black for picture in pictures[paused_count:resumed_count]) >= FRAME_RATE - 1
    assert all(picture.shows_creator for picture in pictures[-3:])


def test_full_gateway_drains_to_a_second_one(start_cluster, clip_path):
    gateway = Gateway(start_cluster, "core_count = 0.01\ndrain_seconds = 600")
    second_gateway = gateway.start_second_gateway()
    assert gateway.node.send_request("GET", "/v1/admission").status == 200
    phone = gateway.start_phone(clip_path)
    gateway.wait_for_frames(1)
    assert "% of its 0.01 cores" in gateway.read_refusal(clip_path, gateway.format_push_url(43))

    gateway.node.send_signal(signal.SIGTERM)
    wait_until(lambda: not gateway.node.is_ready())
    assert "the gateway is draining" in gateway.read_refusal(clip_path, gateway.format_push_url())
    gateway.wait_for_frames(FRAME_RATE)
    assert phone.poll() is None

    second_gateway.start_phone(clip_path)
    second_gateway.wait_for_frames(FRAME_RATE)
    assert gateway.node.wait_for_exit() == 0 and phone.wait(20) != 0
    assert "has failed" not in gateway.node.log_path.read_text()
    second_gateway.start_viewer("viewer.ts").stop()


def download_hls_track(gateway, playlist_uri, path):
    """Write every segment that the playlist has now."""
    responses = [gateway.request_hls(uri) for uri in list_uris(gateway.request_hls(playlist_uri).body)]
    assert len(responses) >= 3 and responses[0].status == responses[-1].status == 200
    path.write_bytes(b"".join(response.body for response in responses if response.status == 200))
    return path


def test_new_hls_viewer_gets_nothing_from_before_its_connection(start_cluster, clip_path, tmp_path):
    gateway = Gateway(start_cluster, "sound = true", model_directory=MODEL_DIRECTORY)
    gateway.cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")
    # Without -re the phone sends as fast as it can.
    start_time = time.monotonic()
    phone = gateway.admit_phone(lambda: gateway.start_ffmpeg(
        "-stream_loop", -1, "-i", clip_path, "-c", "copy", "-f", "flv", gateway.format_push_url()))
    gateway.wait_for_frames(1)
    viewer = gateway.start_viewer("viewer.ts")
    old_sound_uri, *_, old_video_uri = gateway.start_hls_session()
    wait_until(lambda: any(picture.shows_creator for picture in read_pictures(
        download_hls_track(gateway, old_video_uri, tmp_path / "old.mp4"))), 60, "the creator")
    assert len(read_loud_times(download_hls_track(gateway, old_sound_uri, tmp_path / "old.m4a"))) > 1000
    old_name = list_uris(gateway.request_hls(old_video_uri).body)[-1].partition("?")[0]

    # The gateway cannot learn of this force-black, nor of a deleted face or a revoked guest.
    gateway.node.set_partitioned(True)
    gateway.cluster.run_command("admin", "force-black", 42)
    sound_uri, *_, video_uri = gateway.start_hls_session()
    assert all(picture.is_black
               for picture in read_pictures(download_hls_track(gateway, video_uri, tmp_path / "new.mp4")))
    assert len(read_loud_times(download_hls_track(gateway, sound_uri, tmp_path / "new.m4a"))) == 0
    query = video_uri.partition("?")[2]
    response = gateway.request_hls(f"{old_name}?{query}")
    assert response.status == 404 and b"not part of this session" in response.body
    assert gateway.request_hls(f"{old_name}?{query.partition('&')[2]}").status == 403
    assert gateway.request_hls(video_uri.partition("&")[0]).status == 401
    viewer.stop()
    # A phone may be 15 s ahead of real time.
    assert float(probe_video(viewer.path)["format"]["duration"]) < time.monotonic() - start_time + 16

    gateway.node.set_partitioned(False)
    gateway.cluster.run_command("stream", "end", "--creator", 42)
    assert phone.wait(20) != 0
    assert gateway.node.get_metric("gateway_failed_streams_total") == 0
