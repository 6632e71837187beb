#!/usr/bin/python3
"""Times the calls of backend-api.md, and the cost of events.md, on local clusters."""
import argparse
import asyncio
import base64
import contextlib
import http.server
import importlib
import io
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

from PIL import Image

from measure_relay import DEFAULT_BINARY
from processes import run_on_cores

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.append(str(SOURCE_DIRECTORY / "clients/python"))
client: Any = importlib.import_module("privacy_relay")
RUN_COUNT = 5
SCENARIO = """
seed = 1
duration_s = {seconds}
warmup_s = 1
cluster = {{relays = {relay_count}, workers = 8, failure_domains = 2}}
worker = {{slots = 512, service_median_ms = 1, service_p99_ms = 2}}
registry = {{creators = {stream_count}}}
[[streams]]
count = {stream_count}
start_s = 2
ramp_s = 1
fps = {frame_rate}
mean_frame_bytes = 1200
publishes = {publishes}
"""


def read_cpu_milliseconds(directory: Path, role: str) -> float:
    """Return the CPU time of the cluster's running nodes with that role, and of their finished children."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\0{role}\0--config\0{directory}/".encode() in (path / "cmdline").read_bytes():
                tick_count += sum(map(int, (path / "stat").read_text().rpartition(")")[2].split()[11:15]))
    return 1000 * tick_count / os.sysconf("SC_CLK_TCK")


def print_durations(label: str, run_call: Callable[[int], Any],
                    read_cpu_time: Callable[[], float] = lambda: 0) -> None:
    durations, outcome, start_cpu_time = [], "", read_cpu_time()
    for index in range(RUN_COUNT):
        start_time = time.monotonic()
        try:
            asyncio.run(run_call(index))
        except client.RefusalError as error:
            outcome = f", {error.cause}"
        durations.append(1000 * (time.monotonic() - start_time))
    if cpu_time := read_cpu_time() - start_cpu_time:
        outcome += f", {cpu_time / RUN_COUNT:.0f} ms of CPU time"
    print(f"{label}: median {statistics.median(durations):.0f} ms, at most {max(durations):.0f}{outcome}")


@contextlib.contextmanager
def run_program(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    with run_on_cores(sorted(os.sched_getaffinity(0)), arguments, stdout=subprocess.PIPE) as process:
        yield process


def connect_backend(binary: str, directory: Path) -> tuple[Any, str]:
    path = directory / "privacy-relay.toml"
    token = subprocess.check_output([binary, "token", "--config", path, "--action", "backend"], text=True)
    return client.Cluster.from_config(path), token


def encode_photograph(height: int, image_format: str = "JPEG") -> bytes:
    image = Image.open(SOURCE_DIRECTORY / "bench/video/images/collins.jpg")
    image = image.resize((height * image.width // image.height, height), Image.Resampling.BICUBIC)
    # Without a sensor's noise the file would be far smaller than a phone's.
    file = io.BytesIO()
    Image.blend(image, Image.effect_noise(image.size, 60).convert("RGB"), 0.06).save(file, image_format,
                                                                                     quality=92)
    return file.getvalue()


def measure_faces(arguments: argparse.Namespace, directory: Path) -> None:
    (directory / "settings.toml").write_text(
        f'verifier = "regions"\nvideo.model_directory = "{arguments.model_directory.resolve()}"\n')
    with run_program(arguments.binary, "up", "--directory", directory, "--enroller", "--workers", 0,
                     "--relays", 0, "--settings", directory / "settings.toml") as process:
        assert process.stdout is not None and "ready" in process.stdout.readline()
        cluster, token = connect_backend(arguments.binary, directory)
        bomb = io.BytesIO()
        Image.new("L", (11_000, 11_000)).save(bomb, "PNG")
        large_photograph = encode_photograph(3600)
        cases = {"0.3 megapixels": [encode_photograph(540)], "12 megapixels": [large_photograph],
                 "12 megapixels as WebP": [encode_photograph(3600, "WEBP")],
                 "48 megapixels": [encode_photograph(7000)], "5 of 12 megapixels": [large_photograph] * 5,
                 "text": [b"text" * 1000], "a truncated JPEG": [large_photograph[:300]],
                 "an empty PNG of 121 megapixels": [bomb.getvalue()]}
        for case_index, (label, photographs) in enumerate(cases.items()):
            # Each run has another creator, so none is served from the enroller's cache.
            print_durations(f"{label} ({sum(map(len, photographs)) / 1e6:.1f} MB)",
                            lambda index: client.FaceRegistry(cluster, case_index * RUN_COUNT + index,
                                                              token).enroll_face(photographs),
                            lambda: read_cpu_milliseconds(directory, "enroller"))
        faces = [client.FaceRegistry(cluster, index, token) for index in range(RUN_COUNT)]
        print_durations("add a guest", lambda index: faces[index].add_guest("ann", [large_photograph]))
        print_durations("revoke a guest", lambda index: faces[index].revoke_guest("ann"))


def measure_streams(arguments: argparse.Namespace, directory: Path) -> None:
    """The audit's time is proportional to the period and to each relay's frame rate."""
    for stream_count in (RUN_COUNT, 800):
        (directory / "run.toml").write_text(
            SCENARIO.format(seconds=600, relay_count=4, stream_count=stream_count, frame_rate=30,
                            publishes="true"))
        cluster_directory = directory / str(stream_count)
        with run_program(arguments.binary, "bench", directory / "run.toml", "--quiet", "--directory",
                         cluster_directory):
            time.sleep(75)
            cluster, token = connect_backend(arguments.binary, cluster_directory)
            listing = subprocess.check_output([arguments.binary, "admin", "streams", "--json", "--config",
                                               cluster_directory / "privacy-relay.toml"])
            creators = [client.CreatorStreams(cluster, int(stream["creator_id"]), token)
                        for stream in json.loads(listing)]
            end = datetime.now(timezone.utc) - timedelta(seconds=3)
            print(f"{len(creators)} streams on 4 relays")
            print_durations("list streams", lambda index: creators[index].list_streams())
            for seconds in (60, 3600):
                print_durations(f"audit of the last {seconds} s", lambda index: creators[index].read_audit(
                    end - timedelta(seconds=seconds), end))
            print_durations("end a stream", lambda index: creators[index].end_stream())


def measure_events(arguments: argparse.Namespace, directory: Path) -> None:
    secret = "whsec_" + base64.b64encode(os.urandom(32)).decode()
    (directory / "secret").write_text(secret)
    # The grants are never opened, so they expire at the same rate 10 s later.
    (directory / "run.toml").write_text(
        SCENARIO.format(seconds=17, relay_count=12, stream_count=8000, frame_rate=0.1, publishes="false"))
    delays: dict[tuple[str, str], float] = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["content-length"]))
            for event in client.verify_webhook(secret, dict(self.headers), body):
                delays.setdefault((event.type, event.id), time.time() - event.timestamp.timestamp())
            self.wfile.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = ["--events-url", f"http://127.0.0.1:{server.server_port}/", "--events-secret",
                   str(directory / "secret")]
        for has_events in (False, True) * 3:
            delays.clear()
            subprocess.run([arguments.binary, "bench", directory / "run.toml", "--quiet", "--report",
                            directory / "report.json", "--load-threads", "3",
                            *(options if has_events else [])], stdout=subprocess.DEVNULL)
            report = json.loads((directory / "report.json").read_text())
            cpu_seconds = {role: report["roles"][role]["cpu_seconds"] for role in ("controller", "store")}
            print(f"events {has_events}: {report['admitted_streams']} grants, "
                  f"p99 {report['p99_admission_ms']} ms, CPU seconds {cpu_seconds}, "
                  f"received {dict(Counter(name for name, _ in delays))} "
                  f"within {max(delays.values(), default=0):.2f} s", flush=True)
        server.shutdown()


def main() -> None:
    measurements = {"faces": measure_faces, "streams": measure_streams, "events": measure_events}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--model-directory", type=Path, default=Path("models"))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measurements[arguments.measurement](arguments, Path(directory))


if __name__ == "__main__":
    main()
