"""A Python program that exits after finish() has failed never reports its frame count.

The publisher (timeout=6) cannot reach any relay for the last 3 s of its stream, but reaches the controllers.
finish() raises, and asyncio.run() cancels the report before it is sent. The subscriber must get black for the
remaining frames and exit with 0. --control keeps the event loop running for 2 s after the error.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_python
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import kill_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]
FRAME_COUNT = 150
PYTHON_SOURCE = """
import asyncio, sys
from privacy_relay import Cluster, Publisher, encode_frame

async def main(config_path, token, frame_count, exit_delay):
    try:
        async with Publisher(Cluster.from_config(config_path), 1, token, timeout=6) as publisher:
            print("open", file=sys.stderr, flush=True)
            for _ in range(int(frame_count)):
                publisher.publish_frame(encode_frame(2, 2, bytes([90]) * 1024))
                await asyncio.sleep(1 / 30)
            print("published", file=sys.stderr)
    finally:
        if int(exit_delay):
            await asyncio.sleep(int(exit_delay))

asyncio.run(main(*sys.argv[1:]))
"""


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        token = cluster.create_token("publish", 1)
        publisher = start_python(PYTHON_SOURCE, cluster.config_path, token, FRAME_COUNT, 2 * IS_CONTROL)
        publisher.stderr.readline()
        viewer = Viewer(cluster, "cli", 1)
        time.sleep(2)
        kill_nodes(cluster, cluster.list_nodes("relay"))
        exit_code, messages = wait_for_exit(publisher, 30)
        require_condition(exit_code == 1 and "published\n" in messages, f"the publisher printed {messages}")
        print("publisher:", messages.splitlines()[-1])
        print("subscriber:", viewer.wait_for_exit(get_option("timeout", 12)), viewer.count_outcomes())
        return len(viewer.frames) != FRAME_COUNT


if __name__ == "__main__":
    run_main(main)
