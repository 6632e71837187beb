"""A deployment of several cells, through the interfaces of users and operators."""
import base64
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest
from selenium.webdriver.common.by import By

from api_support import validate_response
from cell_support import find_creator, list_cell_nodes, shards, write_client_config
from cluster import BINARY, SOURCE_DIRECTORY, wait_until
from conftest import create_cluster_factory
from gateway_support import Gateway, requires_mediamtx, write_scene_clip
from test_gateway import start_broadcast
from test_status_page import browser, find_button, get_text, open_page, wait_for_outcome  # noqa: F401
from test_streams import read_records
from test_upgrade import PREVIOUS_RELEASE, PYTHON_CLIENT, find_binary
from video_support import IMAGE_DIRECTORY, MODEL_DIRECTORY
from webhook_receiver import WebhookReceiver

CELLS = range(3)
FACE = "a face of 16 or more bytes"


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    with contextlib.closing(WebhookReceiver(tmp_path_factory.mktemp("events"))) as receiver:
        yield receiver


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, events):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        yield start_cluster(workers=2, settings=events.settings, up_arguments=["--cells", len(CELLS)])


def get_controller(cluster, cell, index=0):
    return list_cell_nodes(cluster, cell, "controller")[index]


def send_admin_request(controller, method, target, body=None, path=None):
    """`path` is that of the specification, if it differs from the target's."""
    response = controller.send_request(method, target, body, token=controller.cluster.issue_token("admin"))
    validate_response(method, path or target.partition("?")[0], response)
    return response


def run_json_command(cluster, *arguments, **options):
    return json.loads(cluster.run_command(*arguments, **options).stdout)


def count_routed_requests(cluster, action):
    return sum(controller.get_metric("cell_routed_requests_total", action=action)
               for controller in cluster.controllers)


class Stream:
    def __init__(self, cluster, creator, config_path=None, binary=None):
        arguments = ["--creator", creator, "--config", config_path or cluster.config_path]
        self.creator, self.path = creator, cluster.directory / f"stream-{creator}.json"
        self.path.unlink(missing_ok=True)
        self.subscriber = cluster.start_command("subscribe", *arguments, "--from", 0, "--wait", 60,
                                                "--format", "json", "--output", self.path, binary=binary)
        self.publisher = cluster.start_command("publish", *arguments, "--synthetic", "--fps", 10,
                                               binary=binary)

    def wait_for_frame(self, reason=None):
        """Wait for a new frame that is verified, or black for `reason`."""
        count = len(read_records(self.path))
        wait_until(lambda: any(record.get("reason") == reason for record in read_records(self.path)[count:]),
                   description=f"a frame of creator {self.creator} with the reason {reason}")

    def finish(self):
        """Return the output, which has each frame once."""
        self.publisher.terminate()
        assert (self.publisher.wait(30), self.subscriber.wait(30)) == (0, 0)
        records = read_records(self.path)
        assert [record["sequence"] for record in records] == list(range(len(records)))
        return records


def start_streams(cluster, creators, **options):
    streams = [Stream(cluster, creator, **options) for creator in creators]
    for stream in streams:
        stream.wait_for_frame()
    return streams


def run_python_stream(cluster, config_path, creator, checkout=SOURCE_DIRECTORY):
    tokens = [cluster.issue_token(action, creator) for action in ("publish", "subscribe")]
    with subprocess.Popen([sys.executable, "-B", "-c", PYTHON_CLIENT, config_path, str(creator), *tokens],
                          env={**os.environ, "PYTHONPATH": str(checkout / "clients/python")},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "subscribed\n"
        wait_until(lambda: count_verified_frames(cluster, config_path, creator) > 0)
        published_count, received_count, verified_count = map(int, process.communicate("", 60)[0].split())
    assert published_count == received_count >= verified_count > 0


def count_verified_frames(cluster, config_path, creator):
    output = cluster.run_command("subscribe", "--config", config_path, "--creator", creator, "--frames", 1,
                                 "--format", "json").stdout
    return int("reason" not in json.loads(output))


def test_commands_cover_every_cell_without_a_redirect(cluster, events):
    redirect_count = count_routed_requests(cluster, "redirect")
    creators = [find_creator(cluster, cell, 100) for cell in CELLS]
    for creator in creators:
        cluster.run_command("face", "register", "--creator", creator, "-", input=FACE)
    streams = start_streams(cluster, creators)
    start_time = int(time.time()) + 1
    assert count_routed_requests(cluster, "redirect") == redirect_count
    records = run_json_command(cluster, "admin", "streams", "--json")
    assert [(record["cell"], int(record["creator_id"])) for record in records] == list(zip(CELLS, creators))
    assert len({record["stream_id"] for record in records}) == len(CELLS)
    status = run_json_command(cluster, "status", "--json")
    assert [cell["leader"]["stream_count"] for cell in status["cells"]] == [1, 1, 1]

    listed_ids, query = [], "limit=2"
    while query:
        page = send_admin_request(get_controller(cluster, 1), "GET", f"/v1/streams?{query}").json()
        listed_ids += [stream["stream_id"] for stream in page["streams"]]
        query = page["next_after"] and f"limit=2&after={page['next_after']}"
    assert listed_ids == sorted((record["stream_id"] for record in records), key=int)

    cluster.run_command("admin", "force-black", creators[2])
    streams[2].wait_for_frame("forced")
    assert [(record["cell"], record["target"]) for record in run_json_command(
        cluster, "admin", "overrides", "--json")] == [(2, str(creators[2]))]
    assert "removed" in cluster.run_command("admin", "force-black", creators[2], "--undo").stdout
    streams[2].wait_for_frame()

    wait_until(lambda: cluster.run_command("audit", "--creator", creators[1], "--time", start_time,
                                           "--window-ms", 500, check=False).returncode == 0)
    target = f"/v1/creators/{creators[1]}/audit?start={start_time - 1}&end={start_time + 1}"
    audit = send_admin_request(get_controller(cluster, 0), "GET", target,
                               path="/v1/creators/{creator}/audit").json()
    assert {interval["stream_id"] for interval in audit["intervals"]} == {records[1]["stream_id"]}
    for stream in streams:
        stream.finish()
    wait_until(lambda: {record["stream_id"] for record in records} <= {
        event.data["stream_id"] for event in events.events if event.type == "stream.ended"})


def test_any_controller_serves_the_api_of_every_creator(cluster):
    creators = [find_creator(cluster, cell, 200) for cell in CELLS]
    faces = [{"creator_id": str(creator), "reference_base64": base64.b64encode(FACE.encode()).decode()}
             for creator in creators]
    controller = get_controller(cluster, 1)
    response = send_admin_request(controller, "POST", "/v1/faces/import",
                                  {"faces": [*faces, {"creator_id": "1", "reference_base64": ""}]})
    assert response.status == 400 and "faces[3]" in response.json()["error"]
    response = send_admin_request(controller, "POST", "/v1/faces/import", {"faces": faces})
    assert response.json() == {"imported_count": 3, "skipped_count": 0}
    for cell, creator in zip(CELLS, creators):
        token, path = cluster.issue_token("face", creator), f"/v1/faces/{creator}"
        response = controller.send_request("GET", path, token=token)
        assert base64.b64decode(response.json()["reference_base64"]) == FACE.encode()
        assert response.headers["privacy-relay-cell"] == (None if cell == 1 else str(cell))
        assert controller.send_request("GET", path, token="invalid").status == 403
        target = f"{path}?expected_version={response.json()['version']}&request_id=deletion"
        assert controller.send_request("DELETE", target, token=token).status == 200
        assert cluster.run_command("face", "get", "--creator", creator, check=False).returncode == 3

    path = "/v1/workers/{name}/drain"
    assert send_admin_request(controller, "PUT", "/v1/workers/unknown/drain", path=path).status == 404
    cluster.run_command("admin", "drain-worker", "cell-2-worker-1")
    overrides = send_admin_request(controller, "GET", "/v1/overrides?linearizable=true").json()
    assert [(entry["cell"], entry["target"]) for entry in overrides["overrides"]] == [(2, "cell-2-worker-1")]
    for version, expected_status in (("0:1,1:1", 412), ("2:1", 412), (overrides["version"], 200)):
        target = f"/v1/workers/cell-2-worker-1/drain?expected_version={version}"
        assert send_admin_request(controller, "DELETE", target, path=path).status == expected_status
    wait_until(lambda: [worker["state"] for worker in send_admin_request(
        controller, "GET", "/v1/workers").json()["workers"]] == ["healthy"] * 6)


@pytest.mark.parametrize("release, action", [("current", "redirect"), (PREVIOUS_RELEASE, "forward")])
def test_clients_that_know_one_cell_reach_the_others(cluster, release, action):
    binary, config_path = find_binary(release), write_client_config(cluster, "one-cell", [0])
    routed_count = count_routed_requests(cluster, action)
    creator = find_creator(cluster, 1, 300)

    def run_command(*arguments, **options):
        return cluster.run_command(*arguments, "--config", config_path, binary=binary, **options).stdout
    run_command("face", "register", "--creator", creator, "-", input=FACE)
    [stream] = start_streams(cluster, [creator], config_path=config_path, binary=binary)
    assert count_routed_requests(cluster, action) > routed_count
    assert str(creator) in run_command("admin", "streams")
    run_command("admin", "force-black", creator)
    stream.wait_for_frame("forced")
    run_command("admin", "force-black", creator, "--undo")
    stream.wait_for_frame()
    stream.finish()
    run_python_stream(cluster, config_path, find_creator(cluster, 2, 300), binary.parents[3]
                      if release == PREVIOUS_RELEASE else SOURCE_DIRECTORY)


def test_commands_fail_if_their_configuration_lacks_a_cell(cluster):
    config_path = write_client_config(cluster, "two-cells", [0, 1])
    creator = find_creator(cluster, 2, 350)
    for arguments in (["status"], ["admin", "workers"], ["backup", "--output", cluster.directory / "backup"],
                      ["audit", "--creator", creator, "--time", int(time.time())]):
        result = cluster.run_command(*arguments, "--config", config_path, check=False)
        assert result.returncode != 0 and "cell 2, which the configuration lacks" in result.stderr, arguments


def test_status_page_shows_and_changes_every_cell(cluster, browser):  # noqa: F811
    creator = find_creator(cluster, 2, 400)
    [stream] = start_streams(cluster, [creator])
    open_page(cluster, browser, get_controller(cluster, 0))
    wait_until(lambda: get_text(browser, "source") == "Figures of 3 of 3 cells")
    assert "cell-2-controller-1" in get_text(browser, "control-nodes")
    for table_id, label, reason in (("streams", "Force black", "forced"),
                                    ("overrides", "Undo force black", None)):
        find_button(browser, table_id, f"{label} {creator}").click()
        browser.find_element(By.ID, "confirm").click()
        stream.wait_for_frame(reason)
        wait_for_outcome(browser, "done")
    stream.finish()


def test_node_cannot_join_another_cell(cluster, tmp_path):
    worker = cluster.get_node("cell-1-worker-0")
    with reserve_ports(2) as addresses:
        arguments = ["worker", "--name", "misconfigured", "--failure-domain", "domain-0", "--cell", 1,
                     "--listen", addresses[0], "--http-listen", addresses[1]]
        result = cluster.run_command(*arguments, "--certificate", cluster.key_directory / "worker.crt",
                                     check=False)
        assert result.returncode == 1 and "belongs to cell 0, but --cell is 1" in result.stderr
        log_path = tmp_path / "worker.log"
        with log_path.open("w") as log:
            process = cluster.start_command(*arguments, "--config",
                                            write_client_config(cluster, "swapped", [1, 0]), stderr=log)
        wait_until(lambda: "belongs to another cell" in log_path.read_text())
        names = [record["name"] for record in run_json_command(cluster, "admin", "workers", "--json")]
        assert worker.name in names and "misconfigured" not in names
        process.kill()


def test_force_black_works_without_the_controllers_of_the_creators_cell(cluster):
    [stream] = start_streams(cluster, [find_creator(cluster, 1, 500)])
    with contextlib.ExitStack() as stack:
        for node in list_cell_nodes(cluster, 1, "controller") + list_cell_nodes(cluster, 2):
            stack.callback(node.resume)
            node.pause()
        assert "set on every relay" in cluster.run_command("admin", "force-black", stream.creator).stdout
        stream.wait_for_frame("forced")
    cluster.run_command("admin", "force-black", stream.creator, "--undo", "--timeout", 60, timeout=90)
    stream.wait_for_frame()
    stream.finish()


# These come last, because the second one does not restore cell 0.
@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_failed_cell_affects_no_other(cluster, signal_number):
    wait_until(lambda: all(cell["overview"]["verdict"] == "healthy" for cell in run_json_command(
        cluster, "status", "--json", check=False)["cells"][1:] if cell["overview"]), 60)
    first_id = 1000 * signal_number
    streams = start_streams(cluster, [find_creator(cluster, cell, first_id) for cell in (1, 2)])
    first_sequences = [len(read_records(stream.path)) for stream in streams]
    # With this file, a client takes cell 0 for the owner of a shard that cell 2 has.
    outdated_config_path = write_client_config(cluster, "two-cells", [0, 1])
    creator = next(creator for creator in range(first_id + 100, first_id + 1000)
                   if [shards.get_default_cell(shards.get_shard(creator), ids)
                       for ids in ([0, 1], CELLS)] == [0, 2])
    for node in list_cell_nodes(cluster, 0):
        node.send_signal(signal_number)
    try:
        listing = cluster.start_command("admin", "streams", stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                        text=True)
        cluster.run_command("face", "register", "--config", outdated_config_path, "--creator", creator, "-",
                            input=FACE)
        start_streams(cluster, [creator], config_path=outdated_config_path)[0].finish()
        run_python_stream(cluster, outdated_config_path, creator)
        for arguments in ([], ["--undo"]):
            cluster.run_command("admin", "force-black", creator, *arguments)

        audit_arguments = ["audit", "--time", int(time.time()) + 1, "--window-ms", 500]
        wait_until(lambda: cluster.run_command(*audit_arguments, "--creator", streams[0].creator,
                                               check=False).returncode == 0)
        stream_id = read_records(streams[0].path)[0]["stream_id"]
        audit = cluster.run_command(*audit_arguments, "--stream", stream_id, check=False)
        assert audit.returncode == 2 and "the relays of cell 0" in audit.stderr
        output, error_output = listing.communicate(timeout=60)
        assert listing.returncode == 1 and "lacks cell 0" in error_output
        assert all(str(stream.creator) in output for stream in streams)
        status = cluster.run_command("status", check=False)
        assert status.returncode == 1 and "deployment: failing; 2 of 3 cells" in status.stdout
        controller = get_controller(cluster, 1)
        assert send_admin_request(controller, "GET", "/v1/streams").status == 503
        overview = send_admin_request(controller, "GET", "/v1/overview").json()
        assert overview["verdict"] == "failing" and overview["findings"][0]["text"].startswith("Cell 0: ")
        assert [entry["cell"] for entry in overview["missing_cells"]] == [0]
        for stream, first_sequence in zip(streams, first_sequences):
            # A frame misses its deadline if this host stalls. Every other reason would be a fault.
            reasons = [record.get("reason") for record in stream.finish()[first_sequence:]]
            assert set(reasons) <= {None, "deadline", "expired"} and reasons.count(None) > 0.9 * len(reasons)
    finally:
        for node in list_cell_nodes(cluster, 0):
            node.resume()


@contextlib.contextmanager
def reserve_ports(count):
    """Yield addresses that a node can bind, and that the kernel gives to no other socket meanwhile."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(count)]
        for port_socket in sockets:
            port_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port_socket.bind(("127.0.0.1", 0))
        yield [f"127.0.0.1:{port_socket.getsockname()[1]}" for port_socket in sockets]


def test_cluster_of_the_previous_release_gets_a_second_cell(start_cluster):
    cluster = start_cluster(workers=2, controllers=1, binary=find_binary(PREVIOUS_RELEASE))
    creator = next(creator for creator in range(1, 100)
                   if shards.get_default_cell(shards.get_shard(creator), [0, 1]) == 1)
    face = run_json_command(cluster, "face", "register", "--creator", creator, "-", input=FACE)
    cluster.stop()
    cluster.binary = BINARY
    cluster.start()
    [stream] = start_streams(cluster, [creator])
    with reserve_ports(13) as addresses:
        text = cluster.config_path.read_text()
        result = cluster.run_command("cell", "add", "--controller", addresses[0], "--store", "a:1,b:1,c:1",
                                     check=False)
        assert "expected 2" in result.stderr and cluster.config_path.read_text() == text
        cluster.run_command("cell", "add", "--controller", ",".join(addresses[:2]),
                            "--store", ",".join(addresses[2:5]))
        assert cluster.config_path.read_text().startswith(text)
        nodes = [["store", "--index", 0, "--data-directory", cluster.directory / "data/new-store"],
                 ["controller", "--index", 0]]
        nodes += [[role, "--name", f"new-{role}-{index}", "--failure-domain", f"domain-{index % 2}",
                   "--listen", addresses[5 + 2 * index], "--http-listen", addresses[6 + 2 * index]]
                  for index, role in enumerate(["relay", "relay", "worker", "worker"])]
        with (cluster.directory / "new-cell.log").open("w") as log:
            for arguments in nodes:
                cluster.start_command(*arguments, "--cell", 1, stderr=log)
        cluster.controllers[0].send_signal(signal.SIGHUP)
        wait_until(lambda: cluster.controllers[0].get_json("/v1/status")["cell_ids"] == [0, 1])
        wait_until(lambda: run_json_command(cluster, "status", "--json", check=False)["verdict"] == "healthy",
                   60)
        cluster.run_command("shards", "balance", timeout=120)
        assert run_json_command(cluster, "face", "get", "--creator", creator) == face
        stream.wait_for_frame()
        assert [record["cell"] for record in run_json_command(cluster, "admin", "streams", "--json")] == [1]
        stream.finish()


def test_restore_of_every_cell_keeps_faces_and_later_deletions(start_cluster, tmp_path):
    cluster = start_cluster(relays=0, workers=0, controllers=1, up_arguments=["--cells", 2])
    creators = {(cell, is_kept): find_creator(cluster, cell, 100 * is_kept + 1)
                for cell in (0, 1) for is_kept in (False, True)}
    for creator in creators.values():
        cluster.run_command("face", "register", "--creator", creator, "-", input=FACE)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["backup", "backup.cell-1"]
    for cell in (0, 1):
        cluster.run_command("face", "delete", "--creator", creators[cell, False])
    for node in cluster.controllers:
        node.drain()
    for node in cluster.stores:
        node.kill()
        shutil.rmtree(node.data_directory)
    for node in cluster.stores:
        node.start()
    lines = cluster.run_command("restore", "--input", tmp_path / "backup").stdout.splitlines()
    assert [json.loads(line)["replayed_deletion_count"] for line in lines] == [1, 1]
    for node in cluster.controllers:
        node.start()
    for (_, is_kept), creator in creators.items():
        result = cluster.run_command("face", "get", "--creator", creator, check=False)
        assert json.loads(result.stdout)["is_registered"] == is_kept


@requires_mediamtx
@pytest.mark.cpu_intensive
def test_gateway_and_guests_work_in_another_cell(start_cluster, tmp_path):
    assert shards.get_default_cell(shards.get_shard(42), [0, 1]) == 1
    gateway = Gateway(start_cluster, up_arguments=["--cells", 2], model_directory=MODEL_DIRECTORY)
    cluster = gateway.cluster
    for node in list_cell_nodes(cluster, 0):
        node.kill()
    cluster.relays = list_cell_nodes(cluster, 1, "relay")
    write_scene_clip(tmp_path / "clip.mp4")
    _, viewer = start_broadcast(gateway, tmp_path / "clip.mp4")
    viewer.wait_for_creator(3)
    cluster.run_command("guest", "add", "--creator", 42, "--guest", "ann", IMAGE_DIRECTORY / "collins.jpg")
    assert run_json_command(cluster, "guest", "list", "--creator", 42)["guest_id"] == "ann"
