"""Python clients and a grant that no publisher opens."""
import asyncio
import contextlib
import signal

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher
from python_client_support import client, create_client, run_test
from wire_client import Connection


def test_subscriber_of_an_unused_grant_gets_the_older_stream(cluster):
    publisher = start_admitted_publisher(cluster, 1)
    wait_until(lambda: list_admin_records(cluster, "streams")[0]["is_active"])
    stream = list_admin_records(cluster, "streams")[0]
    publisher.send_signal(signal.SIGSTOP)
    # Without the publisher's connection, the stream times out sooner.
    cluster.get_node(stream["primary"]).kill()
    cluster.get_node(stream["primary"]).start()
    wait_until(lambda: not list_admin_records(cluster, "streams"), 40)

    async def receive_older_stream():
        subscriber = create_client(client.Subscriber, cluster, 1)
        with contextlib.closing(Connection(cluster, cluster.find_leader().address)) as controller:
            unused_grant = controller.request_placement(cluster.issue_token("publish", 1), 1)
        async with subscriber:
            assert subscriber.stream_id == unused_grant.stream_id
            publisher.send_signal(signal.SIGCONT)
            while (await asyncio.wait_for(anext(subscriber), 30)).is_black:
                pass
            assert subscriber.stream_id == int(stream["stream_id"])
    run_test(receive_older_stream())


def test_subscriber_of_an_unused_grant_gets_the_newer_stream(cluster):
    async def receive_newer_stream():
        subscriber = create_client(client.Subscriber, cluster, 1)
        with contextlib.closing(Connection(cluster, cluster.find_leader().address)) as controller:
            unused_grant = controller.request_placement(cluster.issue_token("publish", 1), 1)
        async with subscriber:
            await asyncio.to_thread(start_admitted_publisher, cluster, 1)
            while (await anext(subscriber)).is_black:
                pass
            assert subscriber.stream_id > unused_grant.stream_id
    run_test(receive_newer_stream())


def test_publisher_whose_grant_has_expired_is_admitted_again(cluster):
    token, expired_streams = cluster.issue_token("publish", 1), []

    def get_token_after_expiry():
        """Block the publisher between its first grant and the PublishOpen."""
        if not expired_streams:
            expired_streams.extend(list_admin_records(cluster, "streams"))
            wait_until(lambda: not list_admin_records(cluster, "streams"), 40)
        return token

    async def publish_stream():
        client_cluster = client.Cluster.from_config(cluster.config_path)
        async with client.Publisher(client_cluster, 1, get_token_after_expiry) as publisher:
            assert publisher.stream_id > int(expired_streams[0]["stream_id"])
    run_test(publish_stream())
