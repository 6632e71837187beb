"""A backend's token, the streams of a creator and the audit over HTTP, against a real cluster."""
import asyncio
import json
import signal
from datetime import datetime, timedelta, timezone

import pytest

from api_support import send_backend_request
from cluster import wait_until
from controller_support import start_admitted_publisher, wait_for_output
from python_client_support import client, create_client, run_test

STREAMS = "/v1/creators/{creator}/streams"
STREAM = STREAMS + "/{stream}"
AUDIT = "/v1/creators/{creator}/audit"


def list_streams(controller, creator):
    return send_backend_request(controller, "GET", STREAMS, creator=creator).json()["streams"]


def find_follower(cluster):
    leader = cluster.find_leader()
    return next(node for node in cluster.controllers if node is not leader)


def test_backend_token_manages_faces_but_cannot_view_publish_or_administer(shared_cluster):
    controller, token = shared_cluster.controllers[0], shared_cluster.issue_token("backend")
    response = send_backend_request(controller, "PUT", "/v1/faces/{creator}", b"f" * 16, creator=1)
    assert response.status == 200
    for method, path in [("GET", "/v1/creators/1/picture"), ("GET", "/v1/streams"),
                         ("PUT", "/v1/creators/1/black"), ("POST", "/v1/faces/import")]:
        assert controller.send_request(method, path, token=token).status == 403, path
    for arguments in (["subscribe"], ["publish", "--synthetic"]):
        result = shared_cluster.run_command(*arguments, "--creator", 1, "--token", token, check=False)
        assert result.returncode != 0 and "UNAUTHORIZED" in result.stderr
    for action, subject, expected_status in [("backend", 1, 200), ("backend", 2, 403), ("face", 1, 403)]:
        token = shared_cluster.issue_token(action, subject)
        response = send_backend_request(controller, "GET", STREAMS, token=token, creator=1)
        assert response.status == expected_status, (action, subject)


@pytest.mark.sanitized
def test_ended_stream_frees_its_capacity_and_has_counters_and_audit(shared_cluster, tmp_path):
    start_time = datetime.now(timezone.utc)
    follower, leader = find_follower(shared_cluster), shared_cluster.find_leader()
    publisher = start_admitted_publisher(shared_cluster, 2)
    output_path = tmp_path / "frames.json"
    with output_path.open("w") as output:
        subscriber = shared_cluster.start_command("subscribe", "--creator", 2, "--format", "json",
                                                  stdout=output)
    wait_until(output_path.read_text)
    wait_for_output(shared_cluster, 2, None)
    shared_cluster.run_command("admin", "force-black", 2)
    wait_for_output(shared_cluster, 2, "forced")
    shared_cluster.run_command("admin", "force-black", 2, "--undo")
    wait_for_output(shared_cluster, 2, None)
    [stream] = list_streams(follower, 2)
    assert stream["state"] == "open" and stream["end_time"] is None
    assert leader.get_json("/v1/status")["admitted_load"] > 0

    for creator, stream_id, expected_status in [(3, stream["stream_id"], 404), (2, 1, 404), (2, "x", 400)]:
        response = send_backend_request(follower, "DELETE", STREAM, creator=creator, stream=stream_id)
        assert response.status == expected_status
    response = send_backend_request(follower, "DELETE", STREAM, creator=2, stream=stream["stream_id"])
    end_time = datetime.now(timezone.utc)
    assert response.status == 200 and response.json()["state"] == "terminated"
    assert "STREAM_TERMINATED" in publisher.communicate(timeout=20)[1] and publisher.returncode != 0
    assert subscriber.wait(20) == 0
    last_frame = json.loads(output_path.read_text().splitlines()[-1])
    wait_until(lambda: leader.get_json("/v1/status")["admitted_load"] == 0)

    frame_count = wait_until(lambda: list_streams(follower, 2)[0]["frame_count"])
    assert frame_count == last_frame["sequence"] + 1

    def read_confirmed_audit():
        query = {"start": start_time.isoformat(), "end": (start_time + timedelta(hours=1)).isoformat()}
        page = send_backend_request(follower, "GET", AUDIT, creator=2, query=query).json()
        return page if page["is_confirmed"] else None
    audit = wait_until(read_confirmed_audit)
    # The standby may have a hedged frame that the primary has not read.
    assert 0 <= audit["verified_frame_count"] + audit["black_frame_count"] - frame_count < 10
    assert {"forced", None} <= {interval["reason"] for interval in audit["intervals"]}
    assert all(datetime.fromisoformat(interval["last_time"]) <= end_time
               for interval in audit["intervals"] if interval["outcome"] == "verified")
    result = shared_cluster.run_command("stream", "audit", "--creator", 2, "--start", start_time.isoformat(),
                                        "--end", end_time.isoformat())
    assert json.loads(result.stdout.splitlines()[0])["first_sequence"] == 0

    def count_frames(controller):
        counters = list_streams(controller, 2)[0]["counters"]
        return counters["verified"] + counters["black"] + counters["hedged"]
    # A frame that was hedged or resent counts on both relays.
    wait_until(lambda: all(count_frames(node) >= frame_count for node in shared_cluster.controllers))
    counters = list_streams(follower, 2)[0]["counters"]
    assert counters["verified"] > 0 and counters["black_reasons"]["forced"] > 0

    # A delayed repetition leaves the creator's next stream alone.
    publisher = start_admitted_publisher(shared_cluster, 2)
    assert send_backend_request(leader, "DELETE", STREAM, creator=2, stream=stream["stream_id"]).status == 200
    wait_for_output(shared_cluster, 2, None)
    result = shared_cluster.run_command("stream", "end", "--creator", 2)
    assert json.loads(result.stdout)["state"] == "terminated"
    assert publisher.wait(20) != 0
    assert shared_cluster.run_command("stream", "end", "--creator", 2, check=False).returncode == 3
    assert len(shared_cluster.run_command("stream", "list", "--creator", 2).stdout.splitlines()) == 2


def test_paused_publisher_cannot_resume_its_ended_stream(shared_cluster):
    async def run():
        streams = create_client(client.CreatorStreams, shared_cluster, 4, "backend")
        assert await streams.end_stream() is None
        start = datetime.now(timezone.utc)
        publisher = start_admitted_publisher(shared_cluster, 4)
        wait_for_output(shared_cluster, 4, None)
        publisher.send_signal(signal.SIGSTOP)
        ended = await streams.end_stream()
        publisher.send_signal(signal.SIGCONT)
        assert publisher.wait(20) != 0
        assert [(stream.stream_id, stream.state) for stream in await streams.list_streams()] == [
            (ended.stream_id, "terminated")]
        # The controllers of a new cluster learn the relays' HTTP addresses within seconds.
        for _ in range(100):
            audit = await streams.read_audit(start - timedelta(minutes=59), start + timedelta(minutes=1))
            if audit.intervals:
                break
            await asyncio.sleep(0.1)
        assert {interval["stream_id"] for interval in audit.intervals} == {str(ended.stream_id)}
        assert not audit.is_confirmed  # No controller knows which relays ran before the cluster's start.
        with pytest.raises(client.ApiError, match="HTTP 404"):
            await streams.end_stream(1)
    run_test(run())


@pytest.mark.parametrize("query, expected", [
    ({"start": 1000}, "start and end are required"),
    ({"start": 1000, "end": 4601}, "at most 3600 s"),
    ({"start": 1000, "end": 1000}, "end must follow start"),
    ({"start": "20:14", "end": 1000}, "start must be RFC 3339"),
    ({"start": "2100-01-01T00:00:00Z", "end": "2100-01-01T00:01:00Z"}, "in the future"),
    ({"start": 1000, "end": 1001, "stream": 1}, "unknown query parameter"),
])
def test_invalid_audit_period_names_its_cause(shared_cluster, query, expected):
    response = send_backend_request(shared_cluster.controllers[0], "GET", AUDIT, query=query, creator=1)
    assert response.status == 400 and expected in response.json()["error"]
