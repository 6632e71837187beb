"""The first PublishOpen on a relay may skip more sequence numbers than the limit of 65,536.

A stream that was just admitted is opened with epoch 2 and first_sequence 1,000,000. The script fails if a
subscriber from frame 0 gets them all as black frames. --control skips 1,000.
"""

import struct

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant
from harness.wire import ERROR, OUTPUT_FRAME, SUBSCRIBE, WireConnection, admit_stream, open_publisher

VARIANTS = [Variant(seconds=6, xfail="strict")]
MAX_SKIPPED_COUNT = 70_000


def main():
    with LocalCluster(relay_count=2, worker_count=3) as cluster:
        token = cluster.create_token("publish", 1)
        grant = admit_stream(cluster, 1, token)
        publisher = open_publisher(cluster, grant.primary, grant, token, 2, 1000 if IS_CONTROL else 1_000_000)
        if publisher.receive_message()[0] == ERROR:
            require_condition(not IS_CONTROL, "the relay refused a permitted first_sequence")
            return False
        subscriber = WireConnection(cluster, grant.primary)
        token = cluster.create_token("subscribe")
        subscriber.send_message(SUBSCRIBE, {1: 1, 2: token, 3: grant.creator, 4: grant.stream_id, 5: 0})
        while (message := subscriber.receive_message())[0] != OUTPUT_FRAME:
            require_condition(isinstance(message[0], int), "the subscriber received no frame")
        frame_count = struct.unpack_from("<I", message[1], 28)[0]
        print(f"the subscriber received a run of {frame_count} black frames")
        return frame_count > MAX_SKIPPED_COUNT


if __name__ == "__main__":
    run_main(main)
