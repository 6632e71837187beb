"""Worker processes, plugins and the witness verifier on a real cluster."""
import signal
import subprocess
import time

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, wait_until
from test_streams import create_frame, split_frames, stand_in, start_subscriber

PLUGIN_DIRECTORY = BINARY.parents[1] / "lib/privacy-relay"
OPAQUE_PATHS = {revision: PLUGIN_DIRECTORY / f"libopaque_v{revision}.so" for revision in (1, 2)}
OPAQUE_SETTINGS = f'verifier = "witness"\ntransforms = ["{OPAQUE_PATHS[1]}", "{OPAQUE_PATHS[2]}"]\n'


def encode_opaque_frame(frame, revision):
    """Return the output of examples/opaque_transform for a creator without a reference face."""
    column_count, tiles = stand_in.decode_frame(stand_in.transform_frame(frame, None))
    encoded_tiles = [bytearray(tile) for tile in tiles]
    for tile in encoded_tiles:
        for index in range(len(tile)):
            above = tile[index - 16] if index >= 16 else 0
            tile[index] ^= (2 * (above + index + revision) + 1) % 256
    return stand_in.encode_frame(column_count, encoded_tiles)


class OpaqueStream:
    """Publishes until finish(), which returns the revision of each output, or None for a black one."""

    def __init__(self, cluster, directory, creator):
        self.inputs = [create_frame(index, 2, 1) for index in range(6000)]
        input_path, self.output_path = directory / f"{creator}.input", directory / f"{creator}.output"
        input_path.write_bytes(b"".join(self.inputs))
        self.subscriber = start_subscriber(cluster, creator, "--output", self.output_path)
        self.publisher = cluster.start_command("publish", "--creator", creator, "--input", input_path)
        wait_until(lambda: self.output_path.exists() and self.output_path.stat().st_size > 0)

    def finish(self):
        self.publisher.send_signal(signal.SIGINT)
        assert (self.publisher.wait(30), self.subscriber.wait(30)) == (0, 0)
        revisions = []
        for input_frame, output in zip(self.inputs, split_frames(self.output_path.read_bytes())):
            candidates = {encode_opaque_frame(input_frame, revision): revision for revision in OPAQUE_PATHS}
            assert output in candidates or not any(output[stand_in.HEADER_BYTES:]), "wrong frame"
            revisions.append(candidates.get(output))
        return revisions


def list_workers(cluster):
    return {worker["name"]: worker for worker in cluster.find_leader().get_json("/v1/workers")["workers"]}


def count_wrong_results(cluster):
    return sum(relay.get_metric("attempt_failures_total", cause="wrong") +
               relay.get_metric("canaries_total", outcome="wrong") for relay in cluster.relays)


def test_rolling_upgrade_of_an_opaque_transform_accuses_no_worker(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, failure_domains=4, settings=OPAQUE_SETTINGS)
    stream = OpaqueStream(cluster, tmp_path, 1)
    for worker in cluster.workers:
        assert worker.drain() == 0
        worker.start("--transform", OPAQUE_PATHS[2])
        worker.wait_until_ready()
        wait_until(lambda: list_workers(cluster).get(worker.name, {}).get("state") == "healthy")
    time.sleep(0.5)
    revisions = stream.finish()
    verified_revisions = [revision for revision in revisions if revision]
    assert (verified_revisions[0], verified_revisions[-1]) == (1, 2)
    assert len(verified_revisions) >= 0.95 * len(revisions)
    assert count_wrong_results(cluster) == 0


def test_witness_emits_no_wrong_frame_and_quarantines_each_faulty_worker(start_cluster, tmp_path):
    cluster = start_cluster(workers=6, failure_domains=3, settings=OPAQUE_SETTINGS)
    stream = OpaqueStream(cluster, tmp_path, 1)
    modes = ["echo", "stale", "garbage", "bit_flip", "skip_face", "wrong_reference"]
    for worker, mode in zip(cluster.workers, modes):
        worker.set_fault(mode)
        wait_until(lambda: list_workers(cluster)[worker.name]["state"] == "quarantined", description=mode)
        worker.set_fault("none")
        wait_until(lambda: list_workers(cluster)[worker.name]["state"] == "healthy", description=mode)
    revisions = stream.finish()
    assert revisions.count(1) >= 0.95 * len(revisions)


@pytest.mark.sanitized
def test_conformance_passes_a_plugin_worker_and_fails_a_faulty_one(start_cluster):
    cluster = start_cluster(relays=1, workers=2, controllers=1, settings=OPAQUE_SETTINGS)
    worker = cluster.workers[0]
    assert "10 of 10 checks passed" in cluster.run_command("conformance", "worker", worker.address).stdout
    worker.set_fault("skip_face")
    result = cluster.run_command("conformance", "worker", worker.address, check=False)
    assert result.returncode == 1 and "FAIL output matches known answers" in result.stdout
    assert worker.drain() == 0


def test_plugin_built_as_documented_passes_conformance(tmp_path):
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-DREVISION=3", "-I", "src/content/transform",
                    "examples/opaque_transform/opaque_transform.c", "-o", tmp_path / "plugin.so"],
                   cwd=SOURCE_DIRECTORY, check=True)
    result = subprocess.run([BINARY, "conformance", "plugin", tmp_path / "plugin.so"],
                            capture_output=True, text=True, check=True)
    assert "opaque/3" in result.stdout and "8 of 8 checks passed" in result.stdout


def test_worker_refuses_to_start_with_a_plugin_that_looks_across_tiles(cluster, tmp_path):
    source = (SOURCE_DIRECTORY / "examples/opaque_transform/opaque_transform.c").read_text()
    # The plugin also blurs a tile that is bright together with the one below it.
    source = source.replace("is_face && !is_creator,", """(is_face && !is_creator) ||
        (offset + (input.column_count + 1) * kTileBytes <= byte_count && tile[0] > 200 &&
         tile[input.column_count * kTileBytes] > 200),""")
    subprocess.run(["cc", "-shared", "-fPIC", "-DREVISION=3", "-I",
                    SOURCE_DIRECTORY / "src/content/transform",
                    "-x", "c", "-", "-o", tmp_path / "plugin.so"], input=source, text=True, check=True)
    worker = cluster.workers[0]
    result = cluster.run_command("worker", "--name", "extra", "--failure-domain", "a",
                                 "--listen", worker.address, "--http-listen", worker.http_address,
                                 "--transform", tmp_path / "plugin.so", check=False)
    assert result.returncode == 1 and "looks across tiles" in result.stderr


def test_image_file_is_refused_as_a_reference_of_the_stand_in(cluster):
    jpeg = b"\xff\xd8\xff\xe0\x00\x10JFIF\x00\x01\x02\x00\x00\x01" + bytes(100)
    result = cluster.run_command("face", "register", "--creator", 77, "-", input=jpeg, text=False,
                                 check=False)
    assert result.returncode == 1 and b"has the format JPEG" in result.stderr
    assert cluster.run_command("face", "get", "--creator", 77, check=False).returncode == 3


def test_fault_endpoint_needs_the_admin_certificate_and_a_valid_body(cluster):
    worker = cluster.workers[0]
    for role in (None, "relay"):
        assert worker.send_request("POST", "/debug/fault", {"mode": "echo"}, role=role).status in (401, 403)
    response = worker.send_request("POST", "/debug/fault", {"mode": "echo", "probability": 7}, role="admin")
    assert response.status == 400 and "probability" in response.json()["error"]
    canary_count = worker.get_json("/debug/stats")["canary_count"]
    wait_until(lambda: worker.get_json("/debug/stats")["canary_count"] > canary_count + 2)
    assert worker.get_metric("worker_injected_faults_total") == 0
