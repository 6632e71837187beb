"""Subscriptions whose publishers are offline blank the other streams of the same C++ Subscriber.

One Subscriber follows 160 streams, as an egress service does. 150 publishers go offline together, and their
subscriptions wait for them. 20 s later each relay is drained in turn. A healthy stream that moves then stalls
and loses about a second of frames as `not_retained`. A second Subscriber of only the 10 healthy streams loses
none.
--control leaves the 150 publishers online.
"""

import asyncio
import random
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import start_process
from harness.shared_subscriber import SharedSubscriber, compile_client
from harness.variant import Variant

VARIANTS = [Variant(seconds=70, core_count=2)]


HEALTHY_COUNT, STREAM_COUNT = 10, 160


def start_publishers(cluster, creators, frames_per_second):
    async def publish_stream(transport, creator):
        await asyncio.sleep(2 * random.random())
        async with client.Publisher(
            transport, creator, cluster.create_token("publish", creator), frames_per_second=frames_per_second,
            bytes_per_second=300 * frames_per_second,
        ) as publisher:
            for _ in range(120 * frames_per_second):
                publisher.publish_frame(client.encode_frame(1, 1, bytes(256)))
                await asyncio.sleep(1 / frames_per_second)

    async def publish_streams():
        transport = client.Cluster.from_config(cluster.config_path)
        await asyncio.gather(*(publish_stream(transport, creator) for creator in creators))

    return start_process(lambda: asyncio.run(publish_streams()))


def count_streams(cluster):
    return len(cluster.request_http(cluster.find_leader(), "GET", "/v1/streams?limit=5000")[1]["streams"])


def main():
    with create_cluster() as cluster:
        program_path = compile_client("many_subscriptions.cpp", cluster.directory)
        wait_for_admission(cluster)
        start_publishers(cluster, range(1, HEALTHY_COUNT + 1), 30)
        other_publishers = start_publishers(cluster, range(HEALTHY_COUNT + 1, STREAM_COUNT + 1), 1)
        wait_until(lambda: count_streams(cluster) == STREAM_COUNT, 30, "admission of every stream")
        time.sleep(1)
        subscribers = [
            SharedSubscriber(cluster, program_path, 1, last) for last in (STREAM_COUNT, HEALTHY_COUNT)
        ]
        time.sleep(3)
        if not IS_CONTROL:
            other_publishers.kill()
        time.sleep(20)
        for name in cluster.list_nodes("relay"):
            cluster.run_command("admin", "drain-relay", name).check_returncode()
            time.sleep(5)
            cluster.run_command("admin", "drain-relay", name, "--undo").check_returncode()
            time.sleep(3)
        lost_counts = [
            sum(
                event["creator"] <= HEALTHY_COUNT and event["detail"] == "not_retained"
                for event in subscriber.events
            )
            for subscriber in subscribers
        ]
        throttle_counts = [
            cluster.get_metrics(name)["throttled_connections_total"] for name in cluster.list_nodes("relay")
        ]
        print(
            f"not_retained frames of the healthy streams: {lost_counts[0]} on the shared Subscriber, "
            f"{lost_counts[1]} on their own; throttled_connections_total {throttle_counts}"
        )
        for subscriber in subscribers:
            recent_events = [event for event in subscriber.events if event["time"] > get_time() - 5]
            require_condition(
                any(event["detail"] == "verified" for event in recent_events),
                "a Subscriber received no verified frame in the last 5 s",
            )
        return lost_counts[0] > lost_counts[1] + 5


if __name__ == "__main__":
    run_main(main)
