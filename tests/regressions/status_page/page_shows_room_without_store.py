"""Without a store, the status page shows room for more streams, although none is admitted.

--control: the store keeps running.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.overview import get_overview
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(2, 2) as cluster:
        leader = cluster.find_leader()

        def get_room():
            return (get_overview(cluster, leader).get("admission") or {}).get("room_stream_count", 0)

        wait_for_admission(cluster)
        require_condition(get_room(), "the idle cluster has no room")
        kill_nodes(cluster, [] if IS_CONTROL else cluster.list_nodes("store"))
        time.sleep(5)
        output = cluster.time_command("publish", "--creator", 1, "--synthetic", "--frames", 3)[2]
        room_stream_count = get_room()
        print(f"room for {room_stream_count} streams; publish: {output}")
        return room_stream_count > 0 and "publishing stream" not in output


if __name__ == "__main__":
    run_main(main)
