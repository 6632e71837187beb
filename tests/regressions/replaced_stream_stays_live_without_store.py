"""Without a store quorum, a replaced stream stays live on relays that reach only follower controllers.

The relays of a stream are cut off from the leader only, and the creator gets another grant. Two store members
are killed before it is opened. The case fails if the old stream emits verified frames 15 to 30 s later.
--control: the store keeps its quorum.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import kill_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant
from harness.wire import admit_stream, open_publisher

VARIANTS = [Variant(seconds=50)]


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        old_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        old_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        relays = cluster.find_relays(1)[: get_option("cut_relay_count", 2)]
        cluster.set_blocked_pairs(create_pairs(relays, [cluster.find_leader()]))
        time.sleep(3)
        token = cluster.create_token("publish", 1)
        grant = admit_stream(cluster, 1, token)
        if not IS_CONTROL:
            kill_nodes(cluster, cluster.list_nodes("store")[:2])
        with open_publisher(cluster, grant.primary, grant, token):
            open_time = get_time()
            time.sleep(2)
            listed_ids = [int(stream["stream_id"]) for stream in cluster.list_streams()]
            require_condition(listed_ids == [grant.stream_id], f"the leader lists {listed_ids}")
            time.sleep(28)
        require_condition(old_subscriber.count_outcomes(0, open_time)["face"], "no frame was verified")
        old_counts = old_subscriber.count_outcomes(open_time + 15, open_time + 30)
        print(f"15 to 30 s after the opening: {dict(old_counts)}; old publisher: {old_publisher.error}")
        return old_counts["face"] > 0


if __name__ == "__main__":
    run_main(main)
