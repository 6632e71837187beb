"""A Python Publisher with timeout=1 reports its healthy relay as unavailable when it publishes no frame.

The script fails if the stream does not survive 3 s without a frame. --control keeps publishing.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.streams import RecordedPublisher
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    with LocalCluster(3, 3) as cluster:
        publisher = RecordedPublisher(cluster, 1, timeout=get_option("timeout", 1.0)).wait_until_open()
        publisher.is_paused = not IS_CONTROL
        time.sleep(3)
        publisher.end_stream()
        print(f"the publisher's error is {publisher.error}")
        return publisher.error is not None


if __name__ == "__main__":
    run_main(main)
