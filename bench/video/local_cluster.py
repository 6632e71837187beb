"""A local cluster that carries pictures, and the streams through it."""
import contextlib
import json
import os
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clip import IMAGE_DIRECTORY

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("PRIVACY_RELAY_BINARY", SOURCE_DIRECTORY / "build/release/bin/privacy-relay"))
MODEL_DIRECTORY = Path(os.environ.get("PRIVACY_RELAY_MODEL_DIRECTORY")
                       or SOURCE_DIRECTORY / "build/video/face_recognition_models/models").resolve()
MEDIAMTX = SOURCE_DIRECTORY / "build/video/bin/mediamtx"
DETECTOR = "sface" if (MODEL_DIRECTORY / "face_recognition_sface_2021dec.onnx").exists() else "dlib"
WORKER_COUNT = 3  # Each is in a failure domain of its own.


class LocalCluster:
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.stack = stack
        self.environment = {**os.environ, "PRIVACY_RELAY_CONFIG": str(directory / "privacy-relay.toml")}

    def start_command(self, *arguments: object, **options: Any) -> "subprocess.Popen[str]":
        """The process is terminated with the cluster."""
        process = self.stack.enter_context(
            subprocess.Popen([BINARY, *map(str, arguments)], env=self.environment, text=True, **options))
        self.stack.callback(process.terminate)
        return process

    def run_command(self, *arguments: object) -> str:
        return subprocess.check_output([BINARY, *map(str, arguments)], env=self.environment, text=True)

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        nodes = json.loads((self.directory / "nodes.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def register_creator(self, creator: int) -> None:
        self.run_command("face", "register", "--creator", creator, IMAGE_DIRECTORY / "collins.jpg")

    def format_url(self, action: str, creator: int) -> str:
        """Return where a phone (`action` is publish) or a viewer (subscribe) reaches the gateway."""
        ports = tomllib.loads((self.directory / "privacy-relay.toml").read_text())["gateway"]
        port = ports["phone_rtmps_port" if action == "publish" else "viewer_rtmps_port"]
        token = self.run_command("token", "--action", action, "--creator", creator).strip()
        return f"rtmps://127.0.0.1:{port}/live/{creator}?token={token}"

    def start_ffmpeg(self, *arguments: object) -> "subprocess.Popen[bytes]":
        """The process is terminated with the cluster."""
        process = self.stack.enter_context(
            subprocess.Popen(["ffmpeg", "-nostdin", "-v", "fatal", "-y", *map(str, arguments)]))
        self.stack.callback(process.terminate)
        return process

    def start_phone(self, creator: int, clip_path: Path) -> "subprocess.Popen[bytes]":
        return self.start_ffmpeg("-re", "-stream_loop", -1, "-i", clip_path, "-c", "copy", "-f", "flv",
                                 self.format_url("publish", creator))

    def read_gateway_metrics(self) -> dict[str, float]:
        """The keys lack the prefix privacy_relay_gateway_."""
        prefix = "privacy_relay_gateway_"
        lines = self.send_request(self.list_nodes("gateway")[0], "/metrics").splitlines()
        return {line.removeprefix(prefix).split()[0]: float(line.split()[1])
                for line in lines if line.startswith(prefix)}

    def set_fault(self, worker_index: int, mode: str) -> None:
        self.send_request(self.list_nodes("worker")[worker_index], "/debug/fault", {"mode": mode})

    def send_request(self, node: dict[str, Any], path: str, body: object = None) -> str:
        keys = self.directory / "keys"
        context = ssl.create_default_context(cafile=keys / "ca.crt")
        context.load_cert_chain(keys / "admin.crt", keys / "admin.key")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=context))
        data = None if body is None else json.dumps(body).encode()
        with opener.open(f"https://{node['http_address']}{path}", data) as response:
            return str(response.read().decode())

    def count_healthy_workers(self) -> int:
        workers = json.loads(self.run_command("admin", "workers", "--json"))
        return sum(worker["state"] == "healthy" for worker in workers)

    def wait_for_healthy_workers(self, worker_count: int, timeout: float = 60) -> bool:
        deadline = time.monotonic() + timeout
        while self.count_healthy_workers() != worker_count:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.05)
        return True


@contextlib.contextmanager
def start_cluster(policy: str = "creator_only", detection_height: int = 360, relay_count: int = 2,
                  gateway_settings: str | None = None, detector: str = DETECTOR,
                  up_arguments: tuple[object, ...] = ()) -> Iterator[LocalCluster]:
    """It has the recognition model if `make build/video` has installed that.

    `gateway_settings` adds a gateway with these keys of [gateway].
    """
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        model_directory = json.dumps(str(MODEL_DIRECTORY) if MODEL_DIRECTORY.exists() else "")
        gateway_table = ""
        if gateway_settings is not None:
            gateway_table = f"[gateway]\nmediamtx_path = {json.dumps(str(MEDIAMTX))}\n{gateway_settings}\n"
            up_arguments += ("--gateway",)
        (directory / "settings.toml").write_text(
            f'transforms = ["{detector}"]\n'
            f'verifier = "regions"\n[video]\npolicy = "{policy}"\n'
            f"model_directory = {model_directory}\ndetection_height = {detection_height}\n{gateway_table}")
        cluster = LocalCluster(directory, stack)
        process = cluster.start_command(
            "up", "--directory", directory, "--settings", directory / "settings.toml",
            "--relays", relay_count, "--workers", WORKER_COUNT, "--failure-domains", WORKER_COUNT,
            "--enable-fault-injection", *up_arguments, stdout=subprocess.PIPE)
        assert process.stdout
        if not process.stdout.readline() or not cluster.wait_for_healthy_workers(WORKER_COUNT):
            raise SystemExit("the cluster did not start, or its workers do not pass their canaries")
        yield cluster


class Stream:
    """Publishes a clip, records the output, and notes when each output frame reaches a subscriber."""

    def __init__(self, cluster: LocalCluster, creator: int, clip_path: Path, output_path: Path) -> None:
        subscription = ["subscribe", "--creator", creator, "--from", 0]
        self.recorder = cluster.start_command(*subscription, "--output", output_path,
                                              stderr=subprocess.PIPE)
        self.observer = cluster.start_command(*subscription, "--format", "json", stdout=subprocess.PIPE,
                                              stderr=subprocess.DEVNULL)
        self.publisher = cluster.start_command("publish", "--creator", creator, "--input", clip_path,
                                               stderr=subprocess.PIPE)
        assert self.publisher.stderr
        first_line = self.publisher.stderr.readline().strip()
        self.start_time = time.monotonic()
        self.refusal = "" if first_line.startswith("publishing stream") else first_line
        if self.refusal:
            self.recorder.terminate()
            self.observer.terminate()
        self.records = ThreadPoolExecutor(1).submit(self.read_records)

    def read_records(self) -> list[dict[str, Any]]:
        return [{**json.loads(line), "seconds": time.monotonic() - self.start_time}
                for line in self.observer.stdout or []]

    def wait_for_end(self) -> list[dict[str, Any]]:
        """Return the JSON line of each output frame, with the seconds from the start of the stream."""
        if self.refusal or any(process.wait() != 0
                               for process in (self.publisher, self.recorder, self.observer)):
            raise SystemExit(
                f"the stream failed: {self.refusal or 'publish or subscribe exited with an error'}")
        return self.records.result()
