"""A stream that loses both relays while no controller runs has no output, although three relays and all
workers serve.

The controllers are down for 20 s. The script fails if the subscriber gets no frame, not even a black one, for
over 5 s.
--control: the controllers keep running.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import kill_nodes, wait_for_lease_groups
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, xfail="strict")]


def main():
    with LocalCluster(5, 3) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1, first_sequence=0).wait_until_open()
        time.sleep(2)
        relays, controllers = cluster.find_relays(1), [] if IS_CONTROL else cluster.list_nodes("controller")
        kill_nodes(cluster, controllers)
        time.sleep(1)
        kill_nodes(cluster, relays)
        time.sleep(19)
        print("ready relays:", list(filter(cluster.is_ready, cluster.list_nodes("relay"))))
        for name in controllers:
            cluster.start_node(name)
        time.sleep(15)
        publisher.end_stream()
        subscriber.thread.join(10)
        times = [output[0] for output in subscriber.outputs] + [publisher.publish_times[-1]]
        max_gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        print(
            f"published {len(publisher.publish_times)}, received {dict(subscriber.count_outcomes())}, "
            f"longest gap {max_gap:.1f} s; "
            f"errors: {publisher.error}, {subscriber.error}"
        )
        return max_gap > 5


if __name__ == "__main__":
    run_main(main)
