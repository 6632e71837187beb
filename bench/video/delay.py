#!/usr/bin/python3
"""Measures the delay from a phone's RTMP push of 720p30 to a viewer of examples/mediamtx.

Each line has the median delay from capture to one point of the path, before and after stalls of the phone.
"""
import argparse
import contextlib
import os
import signal
import socket
import statistics
import subprocess
import threading
import time
from pathlib import Path
from typing import IO, Any

import numpy

from clip import write_clip
from local_cluster import BINARY, SOURCE_DIRECTORY, LocalCluster, start_cluster

FRAME_RATE, WIDTH, HEIGHT = 30, 1280, 720
PICTURE_BYTES, HEADER_BYTES = WIDTH * HEIGHT * 3 // 2, 24
# The frame index, modulo this, sets the color of the top left corner, which every mask preserves.
INDEX_MODULUS = 48
FFMPEG = "ffmpeg -nostdin -v error -probesize 32 -analyzeduration 1 -flags low_delay -threads 1".split()
capture_times = [0.0] * INDEX_MODULUS


def start_process(cluster: LocalCluster, *arguments: object, **options: Any) -> "subprocess.Popen[bytes]":
    process = subprocess.Popen(list(map(str, arguments)), cwd=cluster.directory, env=cluster.environment,
                               stdout=options.pop("stdout", subprocess.PIPE), **options)
    cluster.stack.callback(process.wait)
    cluster.stack.callback(process.send_signal, signal.SIGKILL if process.stdout else signal.SIGINT)
    return process


def start_servers(cluster: LocalCluster) -> dict[int, int]:
    """Return the free port that replaces each port of the example."""
    with contextlib.ExitStack() as stack:
        ports = {port: stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                 for port in (1935, 1936, 1937, 8554, 8888, 8890)}
    cluster.environment["PATH"] = f"{BINARY.parent}:{os.environ['PATH']}"
    subprocess.run("openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout ingest.key "
                   "-out ingest.crt".split(), cwd=cluster.directory, check=True, capture_output=True)
    for index, name in enumerate(["viewers.yml", "ingest.yml"]):
        text = (SOURCE_DIRECTORY / "examples/mediamtx" / name).read_text().replace(": :", ": 127.0.0.1:")
        for example_port, port in ports.items():
            text = text.replace(f":{example_port}", f":{port}")
        (cluster.directory / name).write_text(text)
        cluster.environment[f"MTX_AUTHINTERNALUSERS_{index}_PASS"] = "password"
        start_process(cluster, SOURCE_DIRECTORY / "build/video/bin/mediamtx", name, stdout=subprocess.DEVNULL)
    time.sleep(1)
    return ports


def capture_frames(clip_path: Path, output: IO[bytes]) -> None:
    samples = subprocess.check_output(["ffmpeg", "-v", "error", "-i", str(clip_path), "-f", "rawvideo", "-"])
    frames = numpy.frombuffer(bytearray(samples), numpy.uint8).reshape(-1, PICTURE_BYTES)
    start_time = time.monotonic()
    with contextlib.suppress(BrokenPipeError):
        for index in range(3600 * FRAME_RATE):
            frame, code = frames[index % len(frames)], index % INDEX_MODULUS
            frame[WIDTH * HEIGHT:].reshape(-1, WIDTH // 2)[:HEIGHT // 8, :WIDTH // 12] = 32 + 4 * code
            time.sleep(max(0, start_time + index / FRAME_RATE - time.monotonic()))
            capture_times[code] = start_time + index / FRAME_RATE
            output.write(frame.data)
            output.flush()


def record_delays(source: IO[bytes], header_bytes: int, delays: list[float]) -> None:
    while frame := source.read(header_bytes + PICTURE_BYTES):
        if len(frame) == header_bytes + PICTURE_BYTES and max(frame[header_bytes:WIDTH * HEIGHT:9973]) > 20:
            code = round((frame[header_bytes + WIDTH * HEIGHT] - 32) / 4) % INDEX_MODULUS
            delays.append(1000 * (time.monotonic() - capture_times[code]))


def measure_delays(cluster: LocalCluster, has_stages: bool) -> None:
    cluster.register_creator(42)
    write_clip(cluster.directory / "clip.mp4", "close", 2 * FRAME_RATE, FRAME_RATE)
    ports = start_servers(cluster)
    ingest_url = f"rtmp://127.0.0.1:{ports[1935]}/in/42?pass=password&user="
    phone = start_process(
        cluster, *FFMPEG, *f"-f rawvideo -s {WIDTH}x{HEIGHT} -r {FRAME_RATE} -i - -c:v libx264 -g 60 -preset "
        "ultrafast -tune zerolatency -threads 1 -b:v 2500k -flush_packets 1 -tcp_nodelay 1 -f flv".split(),
        ingest_url + "creator-42", stdin=subprocess.PIPE)
    threading.Thread(target=capture_frames, args=(cluster.directory / "clip.mp4", phone.stdin),
                     daemon=True).start()
    time.sleep(4)
    output = "-fps_mode passthrough -threads 1 -flush_packets 1 -f rawvideo -".split()
    commands = {"without the relay": [*FFMPEG, "-i", ingest_url + "bridge", *output]}
    if has_stages:
        codec = str(BINARY.parents[1] / "lib/privacy-relay/privacy-relay-codec")
        commands["publish"] = [codec, "decode", ingest_url + "bridge", str(HEIGHT), str(FRAME_RATE)]
        commands["subscribe"] = [str(BINARY), "subscribe", "--creator", "42"]
    commands["viewer"] = [*FFMPEG, "-i", f"rtmp://127.0.0.1:{ports[1936]}/live/42", *output]
    delays: dict[str, list[float]] = {name: [] for name in commands}
    for name, command in commands.items():
        source, header_bytes = start_process(cluster, *command).stdout, HEADER_BYTES * ("-i" not in command)
        threading.Thread(target=record_delays, args=(source, header_bytes, delays[name]), daemon=True).start()
    for phase, stalls in [("steady", [0.0] * 4), ("after stalls", [0.1, 1, 3, 0.3])]:
        for seconds in stalls:
            phone.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            phone.send_signal(signal.SIGCONT)
            time.sleep(2)
        for values in delays.values():
            values.clear()
        time.sleep(10)
        for name, values in delays.items():
            print(f"{phase}, {name}: {statistics.median(values):.1f} ms, {len(values)} pictures", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--policy", default="creator_only")
    parser.add_argument("--stages", action="store_true", help="also measure at the inputs of both commands")
    arguments = parser.parse_args()
    with start_cluster(arguments.policy) as cluster:
        measure_delays(cluster, arguments.stages)


if __name__ == "__main__":
    main()
