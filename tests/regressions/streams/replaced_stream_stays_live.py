"""A creator has two live streams for as long as the leader cannot reach the relays of the older one.

The relays of a stream are cut off from the leader only, and the creator goes live again. The script fails if
both streams still emit verified frames 15 to 30 s after the newer one was opened. --control: no partition.

--cut=controllers: those relays and a third are cut off from every controller, but not from their lease group.
The older stream may then continue while the newer one is black, and the newer one must be shown afterwards.
"""

import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import cut_off_group_majority, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=50), Variant("--cut=controllers", seconds=50)]
CUT = "none" if IS_CONTROL else get_option("cut", "leader")


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        old_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        old_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        if CUT == "controllers":
            cut_off_group_majority(cluster, 1)
        elif CUT == "leader":
            relays = cluster.find_relays(1)[: get_option("cut_relay_count", 2)]
            cluster.set_blocked_pairs(create_pairs(relays, [cluster.find_leader()]))
        time.sleep(3)
        new_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        open_time = get_time()
        time.sleep(0.5)
        new_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        require_condition(
            new_subscriber.stream_id == new_publisher.stream_id, "the new subscriber located the old stream"
        )
        time.sleep(30)
        listed_ids = [stream["stream_id"] for stream in cluster.list_streams()]
        old_counts, new_counts = (
            s.count_outcomes(open_time + 15, open_time + 30) for s in (old_subscriber, new_subscriber)
        )
        cluster.set_blocked_pairs([])
        heal_time = get_time()
        old_publisher.thread.join(20)
        if CUT == "controllers":
            wait_until(lambda: new_subscriber.count_outcomes(heal_time)["face"], 20, "the newer stream")
        print(
            f"15 to 30 s after the opening: stream {old_publisher.stream_id} {dict(old_counts)}, "
            f"stream {new_publisher.stream_id} "
            f"{dict(new_counts)}; the leader listed {listed_ids}\nold publisher: {old_publisher.error}, "
            f"{(old_publisher.end_time or get_time()) - heal_time:.1f} s after the end of the partition"
        )
        require_condition(
            (new_counts["face"] or CUT == "controllers")
            and old_subscriber.count_outcomes(0, open_time)["face"],
            "a stream had no verified frame",
        )
        return old_counts["face"] > 0 and new_counts["face"] > 0


if __name__ == "__main__":
    run_main(main)
