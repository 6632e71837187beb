"""An admission that is never opened delays new subscribers of the running stream for a bounded time.

The script fails if a new subscriber waits over 12 s: the documented 10 s, its backoff of up to 1 s, and 1 s
to connect.
--control: no second admission.
"""

import asyncio
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, messages
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(3, 3) as cluster:
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        time.sleep(1)
        if not IS_CONTROL:
            request = messages.AdmitRequest(0, cluster.create_token("publish", 1), 1, 30, 380_000)
            asyncio.run(client.Cluster.from_config(cluster.config_path).request_placement(request, 10))
        start_time = get_time()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open(75)
        duration = get_time() - start_time
        print(
            f"subscribed to stream {subscriber.stream_id} after {duration:.1f} s; "
            f"the live stream is {publisher.stream_id}"
        )
        return duration > (3 if IS_CONTROL else 12) or subscriber.stream_id != publisher.stream_id


if __name__ == "__main__":
    run_main(main)
