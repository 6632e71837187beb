"""One creator who changes their face ten times a second makes the leader shed the other creators' streams.

Six healthy workers take 13 ms for a frame and 50 ms for a face load. The oldest stream publishes at its
declared 240 frames/s in batches of 100 ms, and two newer streams at 30 frames/s. That is a tenth of the
pool's capacity. For 6 s the first creator registers a face before each batch. The script fails if more than
1% of the frames of the two newer streams are black.
With --control the first creator registers no face.
"""

import asyncio
import random
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client
from harness.faces import create_identity
from harness.frames import create_frame
from harness.load import Load
from harness.processes import start_process
from harness.summaries import count_blanks, format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=2)]


CREATOR, BATCH_SECONDS, BATCH_FRAME_COUNT, BATCH_COUNT = 3, 0.1, 24, 240
FACE_CHANGE_INDEXES = range(40, 100)
SETTINGS = "[worker]\nservice_median_ms = 13\nservice_p99_ms = 26\nreference_load_ms = 50"


async def publish_batches(cluster):
    transport = client.Cluster.from_config(cluster.config_path)
    registry = client.FaceRegistry(transport, CREATOR, cluster.create_token("face", CREATOR))
    frame, frame_rate = create_frame(random.Random(1), []), BATCH_FRAME_COUNT / BATCH_SECONDS
    async with client.Publisher(
        transport, CREATOR, cluster.create_token("publish", CREATOR), frames_per_second=frame_rate,
        bytes_per_second=frame_rate * len(frame),
    ) as publisher:
        start_time = get_time()
        for index in range(BATCH_COUNT):
            await asyncio.sleep(start_time + index * BATCH_SECONDS - get_time())
            if index in FACE_CHANGE_INDEXES and not IS_CONTROL:
                await registry.register_face(create_identity(CREATOR, index))
            for _ in range(BATCH_FRAME_COUNT):
                publisher.publish_frame(frame)


def main():
    with LocalCluster(2, 6, 3, SETTINGS) as cluster:
        time.sleep(3)
        leader, capacities = cluster.find_leader(), []
        process = start_process(lambda: asyncio.run(publish_batches(cluster)))
        wait_until(cluster.list_streams, 10, "the first stream's admission")
        load = Load(cluster, [1, 2])
        time.sleep(2)
        start_time = get_time()
        for _ in range(20):
            metrics = cluster.get_metrics(leader)
            capacities.append((round(metrics["pool_capacity"]), round(metrics["shed_streams"])))
            time.sleep(1)
        process.join(20)
        if process.exitcode != 0:
            raise RuntimeError(f"the first creator's publisher has the exit code {process.exitcode}")
        records = load.stop_streams()
    print("(pool_capacity, shed_streams) of each second:", capacities)
    print("the two newer streams:", format_summary(records, start_time))
    return count_blanks(records, start_time) > len(list_frames(records, start_time)) / 100


if __name__ == "__main__":
    run_main(main)
