"""Webhooks from a real cluster."""
import time

import pytest

from cluster import wait_until
from controller_support import start_admitted_publisher, wait_for_output
from python_client_support import client


@pytest.mark.sanitized
def test_events_outlast_a_hung_receiver_and_the_leader(start_cluster, receiver, monkeypatch):
    cluster = start_cluster(settings=receiver.settings)
    start_admitted_publisher(cluster, 1)
    stream_id = receiver.wait_for_event("stream.started", 1).data["stream_id"]
    wait_for_output(cluster, 1, None)
    cluster.run_command("admin", "force-black", 1)
    receiver.wait_for_event("stream.black", 1, stream_id=stream_id, reason="forced")
    cluster.run_command("admin", "force-black", 1, "--undo")
    receiver.wait_for_event("stream.recovered", 1, stream_id=stream_id)
    result = cluster.run_command("publish", "--creator", 2, "--synthetic", "--fps", 1000,
                                 "--bytes-per-second", 10**10, check=False)
    assert "NO_CAPACITY" in result.stderr
    assert receiver.wait_for_event("stream.refused", 2, reason="no_capacity").data["description"]

    # A failed request is repeated with its ID.
    receiver.refused_type = "stream.ended"
    cluster.run_command("stream", "end", "--creator", 1)
    wait_until(lambda: len(receiver.refused_requests) >= 2)
    receiver.is_responsive.clear()
    (headers, body), (second_headers, _) = receiver.refused_requests[:2]
    assert headers["webhook-id"] == second_headers["webhook-id"]
    cluster.run_command("publish", "--creator", 3, "--synthetic", "--frames", 5)
    cluster.find_leader().kill()
    receiver.refused_type = None
    receiver.is_responsive.set()
    receiver.wait_for_event("stream.ended", 1, stream_id=stream_id, reason="terminated")
    receiver.wait_for_event("stream.started", 3)
    receiver.wait_for_event("stream.ended", 3, reason="ended", frame_count=5)
    assert client.verify_webhook(receiver.secret, headers, body)[0] in receiver.events
    lifetime_events = [event for event in receiver.events if event.type in ("stream.started", "stream.ended")]
    assert len({event.id for event in lifetime_events}) == 4

    for arguments in [(receiver.secret, headers, body + b" "), ("whsec_" + "B" * 32, headers, body),
                      (receiver.secret, {**headers, "webhook-timestamp": "1"}, body),
                      (receiver.secret, {}, body)]:
        with pytest.raises(client.WebhookError, match="webhook-signature"):
            client.verify_webhook(*arguments)
    monkeypatch.setattr(time, "time", lambda: int(headers["webhook-timestamp"]) + 301)
    with pytest.raises(client.WebhookError, match="webhook-timestamp"):
        client.verify_webhook(receiver.secret, headers, body)
