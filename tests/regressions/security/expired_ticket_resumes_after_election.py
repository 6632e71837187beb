"""A change of leader lets a creator without a valid token go live with the ticket of a stream that is over.

The creator's first stream is replaced by a second one (STREAM_REPLACED is final), the second ends normally,
and the publish token expires. Another creator abandons a stream. After the 10 s and 60 s in which a stream
may resume, the leader refuses both tickets. Once the leader has been restarted with SIGTERM, both are granted
and verified frames are emitted.
--control leaves the restart out.
"""

import random
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.frames import create_frame
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant
from harness.wire import (
    ADMIT_REQUEST, LOCATE_REQUEST, OUTPUT_FRAME, PUBLISH_END, PUBLISH_UPDATE, RESUME_REQUEST, SUBSCRIBE,
    Fixed64, WireConnection, admit_stream, open_publisher, request_placement,
)

VARIANTS = [Variant(seconds=100)]


FRAME = create_frame(random.Random(1), [])


def start_stream(cluster, creator, token):
    grant = admit_stream(cluster, creator, token)
    publisher = open_publisher(cluster, grant.primary, grant, token)
    if publisher.receive_message()[0] != PUBLISH_UPDATE:
        raise RuntimeError(f"the stream of creator {creator} was not opened")
    publisher.send_frame(0, FRAME)
    time.sleep(0.5)
    return grant, publisher


def count_verified_frames(cluster, grant, token):
    """Resume the stream of `grant` with `token`, publish 30 frames, and count the verified outputs."""
    resumed = request_placement(cluster, RESUME_REQUEST, {2: token, 3: grant.ticket, 6: grant.stream_token})
    print(f"  ResumeRequest of creator {grant.creator}:", resumed.error or "granted")
    if resumed.error:
        return 0
    publisher = open_publisher(cluster, resumed.primary, resumed, token, epoch=2, first_sequence=1)
    time.sleep(0.3)
    viewer_token = cluster.create_token("subscribe", grant.creator)
    located = request_placement(cluster, LOCATE_REQUEST, {2: viewer_token, 3: grant.creator})
    if located.error:
        return 0
    with publisher, WireConnection(cluster, located.primary) as viewer:
        viewer.send_message(SUBSCRIBE, {1: 1, 2: viewer_token, 3: grant.creator, 4: located.stream_id, 5: 1})
        verified_count = 0
        for sequence in range(1, 31):
            publisher.send_frame(sequence, FRAME)
            while isinstance((message := viewer.receive_message(0.03))[0], int):
                verified_count += message[0] == OUTPUT_FRAME and message[1][36] == 0
    print(f"  a new viewer received {verified_count} verified frames")
    return verified_count


def main():
    with LocalCluster(relay_count=2, worker_count=3) as cluster:
        admit_stream(cluster, 9, cluster.create_token("publish", 9))  # Waits until the leader admits.
        tokens = {creator: cluster.create_token("publish", creator, lifetime=8) for creator in (1, 2)}
        replaced_grant, _ = start_stream(cluster, 1, tokens[1])
        _, second_publisher = start_stream(cluster, 1, tokens[1])
        second_publisher.send_message(PUBLISH_END, {1: 1})
        abandoned_grant, abandoned_publisher = start_stream(cluster, 2, tokens[2])
        abandoned_publisher.socket.close()
        time.sleep(80)
        print(
            "AdmitRequest:",
            request_placement(cluster, ADMIT_REQUEST, {2: tokens[1], 3: Fixed64(1), 4: 30.0, 5: 4e5}).error,
        )

        def resume_streams():
            return sum(
                count_verified_frames(cluster, grant, tokens[grant.creator])
                for grant in (replaced_grant, abandoned_grant)
            )

        print("80 s after the streams:")
        verified_count = resume_streams()
        if not IS_CONTROL:
            leader = cluster.find_leader()
            cluster.terminate_nodes([leader])
            cluster.start_node(leader)
            cluster.wait_until_ready()
        print("later:")
        verified_count += resume_streams()
        require_condition(sample_stream(cluster, 3)[1]["blurred"], "a new stream has no verified frame")
        return verified_count > 0


if __name__ == "__main__":
    run_main(main)
