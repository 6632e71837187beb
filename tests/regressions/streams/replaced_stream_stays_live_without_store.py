"""Without a store quorum, two streams of a creator are shown, one on relays that reach only followers.

The relays of a stream are cut off from the leader only, and the creator gets another grant. Two store members
are killed before it is opened. The case fails if the successor is shown beside the old stream, or is not
shown within 17 s of the return of the store.
--control: the store keeps its quorum.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import kill_nodes, start_nodes_without_waiting, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant
from harness.wire import OUTPUT_FRAME, SUBSCRIBE, WireConnection, admit_stream, open_publisher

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
        with open_publisher(cluster, grant.primary, grant, token) as connection, \
                WireConnection(cluster, grant.primary) as viewer:
            viewer_token = cluster.create_token("subscribe", 1)
            viewer.send_message(SUBSCRIBE, {1: 1, 2: viewer_token, 3: grant.creator, 4: grant.stream_id})
            open_time, shown_times = get_time(), []
            for sequence in range(250):
                if sequence == 80 and not IS_CONTROL:
                    start_nodes_without_waiting(cluster, cluster.list_nodes("store")[:2])
                connection.send_frame(sequence, old_publisher.frame)
                time.sleep(0.1)
                while (message := viewer.receive_message(0.001))[0] not in ("timeout", "closed"):
                    if message[0] == OUTPUT_FRAME and len(message[1]) > len(old_publisher.frame) / 10:
                        shown_times.append(get_time())
        require_condition(old_subscriber.count_outcomes(0, open_time)["face"], "no frame was verified")
        print(f"{len(shown_times)} frames of the successor were shown; old publisher: {old_publisher.error}")
        return not shown_times or old_subscriber.count_outcomes(shown_times[0])["face"] > 0


if __name__ == "__main__":
    run_main(main)
