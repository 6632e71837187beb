"""One publisher ends the subscriptions of other creators' streams.

An egress receives two streams on one connection, as the C++ Subscriber does, and reads without delay. The
publisher of creator 2 opens its stream with first_sequence 2^21. That must be refused as MALFORMED, or affect
only its own stream. Instead the relay fails the whole egress connection with SLOW_SUBSCRIBER, so the output
of creator 1 ends too.
--control uses first_sequence 0.
"""

import random
import struct
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.frames import create_frame
from harness.outcome import require_condition
from harness.variant import Variant
from harness.wire import (
    ERROR, OUTPUT_FRAME, SUBSCRIBE, WireConnection, admit_stream, format_error, open_publisher,
)

VARIANTS = [Variant(seconds=15)]


FRAME_COUNT = 90


def main():
    with LocalCluster(relay_count=2, worker_count=3) as cluster:
        tokens = {creator: cluster.create_token("publish", creator) for creator in (1, 2)}
        grants = {creator: admit_stream(cluster, creator, tokens[creator]) for creator in tokens}
        relay = grants[1].primary  # With two relays it is in both placements.
        publisher = open_publisher(cluster, relay, grants[1], tokens[1])
        egress = WireConnection(cluster, relay)
        for creator, grant in grants.items():
            egress.send_message(
                SUBSCRIBE,
                {
                    1: creator,
                    2: cluster.create_token("subscribe"),
                    3: grant.creator,
                    4: grant.stream_id,
                    5: 0,
                },
            )
        frame, output_count = create_frame(random.Random(1), []), 0
        for sequence in range(FRAME_COUNT + 30):
            if sequence < FRAME_COUNT:
                publisher.send_frame(sequence, frame)
            if sequence == 30:
                other_publisher = open_publisher(
                    cluster, relay, grants[2], tokens[2], first_sequence=0 if IS_CONTROL else 1 << 21
                )
                message_type, body = other_publisher.receive_message()
                print(
                    "PublishOpen of creator 2:", format_error(body) if message_type == ERROR else "accepted"
                )
            while isinstance((message := egress.receive_message(0.001))[0], int):
                if (
                    message[0] == OUTPUT_FRAME
                    and struct.unpack_from("<Q", message[1])[0] == grants[1].stream_id
                ):
                    output_count += struct.unpack_from("<I", message[1], 28)[0]
                elif message[0] == ERROR:
                    print("the egress connection failed with", format_error(message[1]))
            time.sleep(1 / 30)
        print(f"creator 1 published {FRAME_COUNT} frames, and the egress received {output_count}")
        require_condition(output_count, "the egress received no frame before the jump")
        return output_count != FRAME_COUNT


if __name__ == "__main__":
    run_main(main)
