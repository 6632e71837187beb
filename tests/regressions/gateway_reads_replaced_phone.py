"""The gateway shows the scene of a `creator_only` phone, under the policy of the creator's next connection.

An SRT phone is admitted and stalls before it sends video. The creator connects again over RTMPS with the
policy `strangers`, and that stream's decoder is slow to start. The SRT phone continues and takes the media
server's path, which the decoder then reads. No picture of the SRT phone may show the scene.
--control does not suspend the SRT phone.
"""

import contextlib
import hashlib
import os
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import numpy

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.environment import BINARY, IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY
from harness.outcome import require_condition, skip_unless
from harness.pictures import FFMPEG
from harness.processes import list_child_ids, run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster

VARIANTS = [Variant(seconds=50, core_count=4, min_core_count=4)]
MEDIAMTX = SOURCE_DIRECTORY / "build/video/bin/mediamtx"
SRT_LUMA, RTMP_LUMA = 180, 90


def write_checkerboard(name, luma):
    pattern = f"{luma}+50*(2*mod(floor(X/8)+floor(Y/8),2)-1)"
    source = f"nullsrc=s=320x180:r=30:d=20,geq=lum='{pattern}':cb=128:cr=128"
    run_program(*FFMPEG, "-f", "lavfi", "-i", source, "-preset", "ultrafast", "-tune", "zerolatency",
                "-c:v", "libx264", "-g", 2, "-pix_fmt", "yuv420p", WORK_DIRECTORY / name)
    return WORK_DIRECTORY / name


def start_phone(path, container, url):
    return start_program(*FFMPEG, "-re", "-i", path, "-c", "copy", "-f", container, url,
                         stderr=subprocess.DEVNULL)


def record_scene_lumas(url, lumas):
    """Append the mean luma of each picture in which the checkerboard is visible."""
    while True:
        viewer = start_program(*FFMPEG, "-analyzeduration", 200_000, "-i", url, "-fps_mode", "passthrough",
                               "-s", "320x180", "-pix_fmt", "gray", "-f", "rawvideo", "-",
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        while len(content := viewer.stdout.read(320 * 180)) == 320 * 180:
            luma = numpy.frombuffer(content, numpy.uint8).reshape(180, 320).astype(int)
            if numpy.abs(numpy.diff(luma)).mean() > 4:
                lumas.append(luma.mean())
        time.sleep(0.3)


def find_decoders(parent_id):
    process_ids = []
    with contextlib.suppress(OSError):
        for child_id in list_child_ids(parent_id):
            is_decoder = b"gateway-decode" in Path(f"/proc/{child_id}/cmdline").read_bytes()
            process_ids += [child_id] if is_decoder else find_decoders(child_id)
    return process_ids


def poll_until(predicate, timeout):
    """wait_until() polls too rarely for this race."""
    deadline = get_time() + timeout
    while not (result := predicate()) and get_time() < deadline:
        time.sleep(0.001)
    return result


def count_log_lines(name, text):
    return (WORK_DIRECTORY / f"cluster/logs/{name}.log").read_text().count(text)


def main():
    skip_unless(MEDIAMTX.exists(), "`make build/video`")
    start_video_cluster(
        "strangers", "sface", up_options=("--cores", 24, "--gateway"),
        extra_settings=f'video.detection_height = 180\nworker.slot_count = 2\n[gateway]\n'
        f'mediamtx_path = "{MEDIAMTX}"',
    )
    ports = tomllib.loads((WORK_DIRECTORY / "cluster/privacy-relay.toml").read_text())["gateway"]
    publish_token, subscribe_token = (
        run_program(BINARY, "token", "--action", action, "--creator", 1).decode().strip()
        for action in ("publish", "subscribe")
    )
    digest = hashlib.sha256(publish_token.encode()).hexdigest()
    srt_phone_arguments = (
        write_checkerboard("srt.ts", SRT_LUMA), "mpegts",
        f"srt://127.0.0.1:{ports['phone_srt_port']}?passphrase={digest[32:]}"
        f"&streamid=live/1:{publish_token.rpartition('.')[0]}.{digest[:32]}",
    )
    rtmp_phone_arguments = (
        write_checkerboard("rtmp.flv", RTMP_LUMA), "flv",
        f"rtmps://127.0.0.1:{ports['phone_rtmps_port']}/live/1?token={publish_token}",
    )
    lumas, phone = [], start_phone(*rtmp_phone_arguments)
    watch_url = f"rtmps://127.0.0.1:{ports['viewer_rtmps_port']}/live/1?token={subscribe_token}"
    threading.Thread(target=record_scene_lumas, args=(watch_url, lumas), daemon=True).start()
    wait_until(lambda: lumas, 30, "a picture with the scene of the RTMPS phone")
    phone.kill()
    for _ in range(4):  # The SRT phone may send video before it is suspended.
        wait_until(lambda: not find_decoders(os.getpid()), 20, "the exit of every decoder")
        admission_count = count_log_lines("gateway-0", "admitted stream")
        srt_phone = start_phone(*srt_phone_arguments)
        require_condition(
            poll_until(lambda: count_log_lines("gateway-0", "admitted stream") > admission_count, 15),
            "the SRT phone was not admitted",
        )
        if not IS_CONTROL:
            srt_phone.send_signal(signal.SIGSTOP)
        rtmp_phone = start_phone(*rtmp_phone_arguments)
        decoder_ids = poll_until(lambda: find_decoders(os.getpid()), 10)
        require_condition(decoder_ids, "no decoder started")
        os.kill(decoder_ids[0], signal.SIGSTOP)
        publisher_count = count_log_lines("phones-0", "is publishing")
        srt_phone.send_signal(signal.SIGCONT)
        poll_until(lambda: count_log_lines("phones-0", "is publishing") > publisher_count, 1)
        with contextlib.suppress(ProcessLookupError):
            os.kill(decoder_ids[0], signal.SIGCONT)
        time.sleep(3)
        srt_phone.kill()
        rtmp_phone.kill()
    leak_count = sum(luma > (SRT_LUMA + RTMP_LUMA) / 2 for luma in lumas)
    print(f"pictures with the scene: {leak_count} of the SRT phone, {len(lumas) - leak_count} of the other")
    return leak_count > 0


if __name__ == "__main__":
    run_main(main)
