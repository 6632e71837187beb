#!/usr/bin/python3
"""Times import, the face API, backup and restore on a local cluster, and checks the faces that come back.

Each --binary gets its own cluster in each round. Half of the creator IDs are consecutive, the others random.
"""
import argparse
import base64
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import shutil
import ssl
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_relay import DEFAULT_BINARY
from processes import run_on_cores

FACE_BYTES = 512
FACES_PER_IMPORT = 300
IMPORT_THREAD_COUNT = 4
SAMPLE_COUNT = 50

Request = tuple[str, str, str, bytes]  # The method, path, token and body.


def create_face(creator_id: int) -> bytes:
    return hashlib.shake_128(str(creator_id).encode()).digest(FACE_BYTES)


@contextlib.contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f" {label} {time.monotonic() - start_time:.2f} s;", end="", flush=True)


class LocalCluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.environment = os.environ | {"PRIVACY_RELAY_CONFIG": str(directory / "privacy-relay.toml")}
        self.nodes: list[dict[str, Any]] = []

    @contextlib.contextmanager
    def run_nodes(self, *arguments: str) -> Iterator[None]:
        with run_on_cores(sorted(os.sched_getaffinity(0)),
                          [self.binary, "up", "--directory", self.directory, *arguments],
                          stdout=subprocess.PIPE) as process:
            if process.stdout is None or "ready" not in process.stdout.readline():
                raise SystemExit(f"{self.binary} up did not start a cluster")
            self.nodes = json.loads((self.directory / "nodes.json").read_text())["nodes"]
            yield

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.binary, *arguments], env=self.environment, text=True).strip()

    def send_requests(self, requests: Iterator[Request]) -> list[bytes]:
        address = next(node["http_address"] for node in self.nodes if node["role"] == "controller")
        context = ssl.create_default_context(cafile=self.directory / "keys/ca.crt")
        context.check_hostname = False
        bodies = []
        with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
            for method, path, token, body in requests:
                connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
                response = connection.getresponse()
                bodies.append(response.read())
                if response.status != 200:
                    raise SystemExit(f"{method} {path} returned {response.status}: {bodies[-1]!r}")
        return bodies

    def import_faces(self, creator_ids: list[int]) -> None:
        token = self.run_command("token", "--action", "admin")

        def create_requests(thread_index: int) -> Iterator[Request]:
            for index in range(0, len(creator_ids), FACES_PER_IMPORT)[thread_index::IMPORT_THREAD_COUNT]:
                faces = [{"creator_id": str(creator_id),
                          "reference_base64": base64.b64encode(create_face(creator_id)).decode()}
                         for creator_id in creator_ids[index:index + FACES_PER_IMPORT]]
                yield "POST", "/v1/faces/import", token, json.dumps({"faces": faces}).encode()

        with ThreadPoolExecutor(IMPORT_THREAD_COUNT) as executor:
            list(executor.map(lambda index: self.send_requests(create_requests(index)),
                              range(IMPORT_THREAD_COUNT)))

    def check_faces(self, creator_ids: list[int]) -> float:
        """Return the mean duration of a read, including its share of the connection."""
        tokens = {creator_id: self.run_command("token", "--action", "face", "--creator", str(creator_id))
                  for creator_id in creator_ids}
        start_time = time.monotonic()
        bodies = self.send_requests(("GET", f"/v1/faces/{creator_id}", token, b"")
                                    for creator_id, token in tokens.items())
        if [base64.b64decode(json.loads(body)["reference_base64"]) for body in bodies] != list(
                map(create_face, tokens)):
            raise SystemExit("a face differs from the imported one")
        return (time.monotonic() - start_time) / len(tokens)

    @contextlib.contextmanager
    def run_empty_store(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node in self.nodes:
                if node["role"] == "store":
                    shutil.rmtree(node["data_directory"])
                    stack.enter_context(run_on_cores(
                        sorted(os.sched_getaffinity(0)), [self.binary, *node["arguments"]],
                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            yield


def measure_registry(binary: str, face_count: int, directory: Path) -> None:
    creator_ids = [*range(face_count // 2), *(random.getrandbits(63) for _ in range(face_count // 2))]
    cluster, backup_path = LocalCluster(binary, directory / "cluster"), directory / "faces.backup"
    print(f"{binary}: {len(creator_ids)} faces:", end="")
    with cluster.run_nodes():
        with print_duration("import"):
            cluster.import_faces(creator_ids)
        read_seconds = cluster.check_faces(random.choices(creator_ids, k=SAMPLE_COUNT))
        print(f" read {1000 * read_seconds:.1f} ms;", end="")
        with print_duration("backup"):
            summary = json.loads(cluster.run_command("backup", "--output", backup_path))
        if summary["record_count"] < len(creator_ids):
            raise SystemExit(f"the backup is incomplete: {summary}")
    with cluster.run_empty_store(), print_duration("start of the store and restore"):
        cluster.run_command("restore", "--input", backup_path)
    with contextlib.ExitStack() as stack:
        with print_duration("start of the cluster"):
            stack.enter_context(cluster.run_nodes())
        cluster.check_faces(random.choices(creator_ids, k=SAMPLE_COUNT))
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", action="append")
    parser.add_argument("--faces", type=int, nargs="+", default=[50_000, 500_000])
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    binaries = [os.path.abspath(binary) for binary in arguments.binary or [DEFAULT_BINARY]]
    for face_count, _, binary in itertools.product(arguments.faces, range(arguments.rounds), binaries):
        with tempfile.TemporaryDirectory() as directory:
            measure_registry(binary, face_count, Path(directory))


if __name__ == "__main__":
    main()
