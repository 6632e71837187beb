"""Moves of shards between two real cells. bench/measure_shard_move.py times them."""
import asyncio
import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cell_support import find_creator, list_cell_nodes, shards
from cluster import wait_until
from conftest import create_cluster_factory
from python_client_support import run_stream, run_test
from store_members import kill_members, replace_disk
from test_cells import FACE, run_json_command, start_streams
from test_face_registry import import_faces
from webhook_receiver import WebhookReceiver


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    with contextlib.closing(WebhookReceiver(tmp_path_factory.mktemp("events"))) as receiver:
        yield receiver


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, events):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        yield start_cluster(workers=2, settings=events.settings, up_arguments=["--cells", 2])


def find_creators(cluster, cell, first_id, count):
    creators = [find_creator(cluster, cell, first_id)]
    while len(creators) < count:
        creators.append(find_creator(cluster, cell, creators[-1] + 1))
    return creators


def create_move_arguments(creators, cell):
    return ["shards", "move", ",".join(str(shards.get_shard(creator)) for creator in creators), "--to", cell]


def get_states(cluster, creator):
    return [table["states"][shards.get_shard(creator)]
            for table in run_json_command(cluster, "shards", "list", "--json")]


def register_face(cluster, creator, face=FACE):
    return run_json_command(cluster, "face", "register", "--creator", creator, "-", input=face)["version"]


def read_face(cluster, creator):
    """Return the face, or None if the creator has none."""
    path = cluster.directory / "face"
    result = cluster.run_command("face", "get", "--creator", creator, "--output", path, check=False)
    assert result.returncode in (0, 3), result.stderr
    return None if result.returncode else path.read_text()


def list_streams(cluster):
    return {int(stream["creator_id"]): (stream["stream_id"], stream["cell"])
            for stream in run_json_command(cluster, "admin", "streams", "--json")}


def find_leader(controllers):
    return wait_until(lambda: next((node for node in controllers if node.get_json("/v1/status")["is_leader"]),
                                   None))


def count_records(cluster, cell, path):
    return run_json_command(cluster, "backup", "--cell", cell, "--output", path)["record_count"]


def test_streams_writes_and_overrides_move_there_and_back(cluster, events, tmp_path):
    visible, forced, written, deleted = creators = find_creators(cluster, 0, 1, 4)
    register_face(cluster, visible)
    register_face(cluster, deleted)
    cluster.run_command("face", "delete", "--creator", deleted)
    streams = start_streams(cluster, [visible, forced])
    cluster.run_command("admin", "force-black", forced)
    stream_ids = {creator: stream_id for creator, (stream_id, _) in list_streams(cluster).items()}
    record_count = count_records(cluster, 0, tmp_path / "backup")
    start_time = time.time()
    versions = []
    for cell in (1, 0):
        with ThreadPoolExecutor() as executor:
            move = executor.submit(cluster.run_command, *create_move_arguments(creators, cell))
            while not move.done():
                versions.append(int(register_face(cluster, written, f"{FACE} {len(versions)}")))
        assert "4 of 4 shards moved" in move.result().stderr
        streams[0].wait_for_frame()
        streams[1].wait_for_frame("forced")
        wait_until(lambda: list_streams(cluster) == {creator: (stream_id, cell)
                                                     for creator, stream_id in stream_ids.items()})
        assert [read_face(cluster, creator) for creator in (visible, written, deleted)] == [
            FACE, f"{FACE} {len(versions) - 1}", None]
        assert count_records(cluster, 0, tmp_path / "backup") == record_count + (-2 if cell else 1)
    assert versions == sorted(set(versions))
    end_time = time.time()

    outputs = [stream.finish() for stream in streams]
    reasons = [record.get("reason") for record in outputs[1]]
    assert None not in reasons[reasons.index("forced"):]

    def list_audit_records():
        result = cluster.run_command("audit", "--creator", visible, "--time", int(start_time), "--window-ms",
                                     int(1000 * (end_time - int(start_time))), check=False)
        return result.returncode == 0 and [json.loads(line) for line in result.stdout.splitlines()]
    audit_records = wait_until(list_audit_records)
    sequences = [record["sequence"] for record in audit_records]
    hashes = {record.get("output_hash") for record in audit_records}
    assert all(output["output_hash"] in hashes for output in outputs[0][min(sequences):max(sequences) + 1]
               if "output_hash" in output)
    assert len({record["relay"].startswith("cell-1") for record in audit_records}) == 2
    events.wait_for_event("stream.ended", visible, stream_id=stream_ids[visible], frame_count=len(outputs[0]))
    [successor] = start_streams(cluster, [visible])
    assert int(list_streams(cluster)[visible][0]) > int(stream_ids[visible])
    successor.finish()


def test_stream_of_the_python_client_moves(cluster):
    creator = find_creator(cluster, 1, 500)

    async def move_stream():
        async with run_stream(cluster, creator):
            await asyncio.to_thread(cluster.run_command, *create_move_arguments([creator], 0))
    run_test(move_stream())
    assert get_states(cluster, creator) == ["served", "foreign"]


def test_move_outlasts_its_command_and_both_leaders(cluster):
    creators = find_creators(cluster, 0, 1000, 200)
    assert import_faces(cluster, dict.fromkeys(creators, FACE.encode())).status == 200
    source, target = (list_cell_nodes(cluster, cell, "controller") for cell in (0, 1))
    for controller in target:
        controller.pause()
    body = {"target_cell": 1, "shards": [shards.get_shard(creator) for creator in creators]}
    response = source[0].send_request("POST", "/v1/shards/move", body, token=cluster.issue_token("admin"))
    assert response.status == 200
    cluster.run_command("face", "delete", "--creator", creators[0])
    leader = find_leader(source)
    leader.kill()
    for controller in target:
        controller.resume()
    other_leader = find_leader(target)
    other_leader.kill()
    command = cluster.start_command(*create_move_arguments(creators, 1), stderr=subprocess.PIPE)
    assert b"shards moved" in command.stderr.readline()
    command.kill()
    wait_until(lambda: get_states(cluster, creators[1]) == ["foreign", "served"], 60)

    for node in (leader, other_leader):
        node.start()
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda _: cluster.run_command("shards", "balance", timeout=120), range(2)))
    assert get_states(cluster, creators[1]) == ["served", "foreign"]
    assert [read_face(cluster, creator) for creator in creators[:3]] == [None, FACE, FACE]


@pytest.mark.parametrize("arguments, expected", [
    (["move", "1024", "--to", 1], "is not a shard from 0 to 1023"),
    (["move", "5-2", "--to", 1], "is not a shard"),
    (["move", "5", "--to", 2], "has no cell 2"),
    (["balance", "--without", 0, 1], "leaves no cell"),
])
def test_invalid_command_names_its_cause(cluster, arguments, expected):
    result = cluster.run_command("shards", *arguments, check=False)
    assert result.returncode == 1 and expected in result.stderr


def restore_cell(cluster, cell, *arguments):
    nodes = list_cell_nodes(cluster, cell, "controller") + list_cell_nodes(cluster, cell, "relay")
    members = list_cell_nodes(cluster, cell, "store")
    for node in nodes:
        node.kill()
    kill_members(members)
    for member in members:
        replace_disk(member)
        member.start()
    for member in members:
        member.wait_until_ready()
    summary = run_json_command(cluster, "restore", "--cell", cell, *arguments)
    for node in nodes:
        node.start()
    return summary


def test_backups_from_before_a_move_take_no_shard_back_and_revive_no_face(cluster, tmp_path):
    moved, deleted = creators = find_creators(cluster, 0, 5000, 2)
    for creator in creators:
        register_face(cluster, creator)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.run_command(*create_move_arguments(creators, 1))
    cluster.run_command("face", "delete", "--creator", deleted)

    assert restore_cell(cluster, 0, "--input", tmp_path / "backup")["lost_creator_ids"] == []
    assert [read_face(cluster, creator) for creator in creators] == [FACE, None]
    lost_ids = restore_cell(cluster, 1, "--input", tmp_path / "backup.cell-1")["lost_creator_ids"]
    assert str(moved) in lost_ids and str(deleted) not in lost_ids
    assert get_states(cluster, moved) == ["foreign", "served"]
    assert [read_face(cluster, creator) for creator in creators] == [None, None]

    # The later restore of cell 1 must not end a stream that arrives from cell 0.
    [stream] = start_streams(cluster, [find_creator(cluster, 0, 6000)])
    cluster.run_command(*create_move_arguments([stream.creator], 1))
    stream.wait_for_frame()
    stream.finish()
