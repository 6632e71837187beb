"""The stream_token of a replaced stream locates the creator's later streams after the viewer's token has
expired.

A viewer subscribes with a token of 3 s. The creator then goes live again twice. The viewer repeats its
stream_token in a LocateRequest and a Subscribe; neither may reveal a later stream.
--control: the first stream ends normally instead of being replaced.
"""

import random
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.frames import create_frame
from harness.variant import Variant
from harness.wire import (
    LOCATE_REQUEST, PUBLISH_END, SUBSCRIBE, Fixed64, WireConnection, admit_stream, decode_fields,
    format_error, open_publisher, request_placement,
)

VARIANTS = [Variant(seconds=25)]


def request_subscription(cluster, grant, token, stream_token=b""):
    with WireConnection(cluster, grant.primary) as connection:
        connection.send_message(
            SUBSCRIBE, {1: 1, 2: token, 3: grant.creator, 4: grant.stream_id, 8: stream_token}
        )
        return decode_fields(connection.receive_message()[1])


def start_stream(cluster):
    token = cluster.create_token("publish", 1)
    grant = admit_stream(cluster, 1, token)
    publisher = open_publisher(cluster, grant.primary, grant, token)
    publisher.send_frame(0, create_frame(random.Random(1), []))
    time.sleep(0.5)
    return grant, publisher


def main():
    with LocalCluster(2, 3) as cluster:
        time.sleep(2)
        first_grant, publisher = start_stream(cluster)
        publishers, viewer_token, has_fault = (
            [publisher],
            cluster.create_token("subscribe", 1, lifetime=3),
            False,
        )
        stream_token = request_subscription(cluster, first_grant, viewer_token)[12]
        if IS_CONTROL:
            publisher.send_message(PUBLISH_END, {1: 1})
            time.sleep(1)
        for changes_leader in (False, True):
            if changes_leader:
                cluster.terminate_nodes([cluster.find_leader()])
                time.sleep(3)
            grant, publisher = start_stream(cluster)
            publishers.append(publisher)
            time.sleep(6.5)
            if not (
                request_placement(cluster, LOCATE_REQUEST, {2: viewer_token, 3: Fixed64(1)}).error or ""
            ).startswith("UNAUTHORIZED"):
                raise RuntimeError("the viewer's token has not expired")
            location = request_placement(
                cluster,
                LOCATE_REQUEST,
                {2: viewer_token, 3: Fixed64(1), 4: first_grant.stream_id, 5: stream_token},
            )
            update = request_subscription(cluster, grant, viewer_token, stream_token)
            print(
                f"token of stream {first_grant.stream_id}, live stream {grant.stream_id}: "
                f"located {location.stream_id} on "
                f"{location.primary!r} (error {location.error}); Subscribe:",
                format_error(update[2]) if 2 in update else "accepted",
            )
            has_fault |= location.stream_id == grant.stream_id or 2 not in update
    return has_fault


if __name__ == "__main__":
    run_main(main)
