"""Two creators on each relay, within every limit that the relay enforces, blank the other streams.

Egress is reserved by declared bytes alone, a black output has no payload, and a frame without a payload costs
a tenth of the read limit. Creators 9 to 12 declare 60 frames/s and 20,000 bytes/s, publish 1,000 frames a
second without a payload, and each subscribe to their own stream 10,000 times with one token. That load must
be refused or throttled, or else cost the other streams under 1% of their frames.
--control opens 20 subscriptions for each of the four streams. It needs four cores.
"""

import os
import select
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.load import Load
from harness.processes import FORK, start_process
from harness.summaries import format_summary, list_frames
from harness.variant import Variant
from harness.wire import SUBSCRIBE, WireConnection, admit_stream, open_publisher

VARIANTS = [Variant(seconds=25, core_count=4, min_core_count=4)]


SUBSCRIPTION_COUNT = 20 if IS_CONTROL else get_option("subscription-count", 10_000)
DECLARED_FRAMES_PER_SECOND = get_option("declared-frames-per-second", 60.0)
CONNECTION_COUNT, DURATION_SECONDS = 20, 12


def read_subscriptions(cluster, grant, pipe):
    token, descriptors, connections = cluster.create_token("subscribe", grant.creator), [], []
    for _ in range(CONNECTION_COUNT):
        connections.append(connection := WireConnection(cluster, grant.primary))
        for index in range(SUBSCRIPTION_COUNT // CONNECTION_COUNT):
            connection.send_message(SUBSCRIBE, {1: index + 1, 2: token, 3: grant.creator, 4: grant.stream_id})
        descriptors.append(connection.socket.fileno())
    pipe.send(None)
    os.nice(19)  # The readers must not take CPU time from the workers or the recorder.
    end_time, scratch = get_time() + DURATION_SECONDS + 5, [bytearray(1 << 20)]
    while descriptors and get_time() < end_time:
        for descriptor in select.select(descriptors, [], [], 0.1)[0]:
            try:  # The ciphertext is discarded, so that the reader is never the bottleneck.
                is_open = os.readv(descriptor, scratch) > 0
            except OSError:
                is_open = False
            if not is_open:
                descriptors.remove(descriptor)


def main():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[2:])  # Each relay gets a core that no other process of this script uses.
    with LocalCluster(relay_count=2, worker_count=3) as cluster:
        for name, core in zip(cluster.list_nodes("relay"), cores):
            cluster.pin_node(name, core)
        load = Load(cluster, range(1, 7), timeout=10)
        publishers, pipes = [], []
        for creator in range(9, 13):
            token = cluster.create_token("publish", creator)
            grant = admit_stream(
                cluster, creator, token, frames_per_second=DECLARED_FRAMES_PER_SECOND, bytes_per_second=20e3
            )
            publishers.append(open_publisher(cluster, grant.primary, grant, token))
            pipes.append(FORK.Pipe())
            start_process(read_subscriptions, cluster, grant, pipes[-1][1])
        if not all(pipe.poll(6) for pipe, _ in pipes):
            raise TimeoutError("the subscriptions were not sent within 6 s")
        time.sleep(2)
        start_time, sequence = get_time(), 0
        try:
            while get_time() < start_time + DURATION_SECONDS:
                for sequence in range(sequence + 1, int(1000 * (get_time() - start_time))):
                    for publisher in publishers:
                        publisher.send_frame(sequence - 1, b"")
                time.sleep(0.005)
        except OSError as error:
            print("one of creators 9 to 12 was disconnected or throttled:", repr(error))
        end_time = get_time()
        records = load.stop_streams()
        frames = list_frames(records, start_time, end_time)
        affected_count = sum(outcome != "ok" or delay > 0.15 for _, outcome, delay in frames)
        print("other streams before:", format_summary(records, start_time - 2, start_time))
        print("other streams during:", format_summary(records, start_time, end_time))
        print(
            f"{affected_count} of {len(frames)} frames were black or late; "
            f"{len(load.stalls)} stalls of the recorder"
        )
        return affected_count > len(frames) / 100


if __name__ == "__main__":
    run_main(main)
