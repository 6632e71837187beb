"""A leader without a majority of controllers moves running streams to relays that cannot load their faces.

Both followers are killed, and the streams of one relay end normally. The leader rebalances other, healthy
streams onto that relay, where they are black (`no_face`) until a second controller returns. No relay or
worker fails.
With --control, the leader is killed too, so nothing is rebalanced.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=40, core_count=2)]


OUTAGE_SECONDS = 20


def main():
    # The lower capacity makes 16 streams enough for the rebalancer's threshold of 5% of a relay.
    with LocalCluster(4, 4, 4, "[relay]\nmax_frames_per_second = 300") as cluster:
        time.sleep(3)
        # The least loaded relay gets each new stream, so every fourth one has the same primary.
        loads = [
            Load(cluster, creators, frames_per_second=15, timeout=40)
            for first in range(1, 17, 4)
            for creators in ([first], range(first + 1, first + 4))
        ]
        time.sleep(2)
        leader = cluster.find_leader()
        primaries = {int(stream["creator_id"]): stream["primary"] for stream in cluster.list_streams()}
        killed_names = [name for name in cluster.list_nodes("controller") if name != leader or IS_CONTROL]
        for name in killed_names:
            cluster.kill_node(name)
        outage_time = get_time()
        time.sleep(5)
        for load in loads[::2]:
            load.stop_event.set()
        time.sleep(OUTAGE_SECONDS - 5)
        if leader not in killed_names:
            print(
                "moved by the leader:",
                {
                    stream["creator_id"]: (primaries[int(stream["creator_id"])], stream["primary"])
                    for stream in cluster.list_streams()
                    if stream["primary"] != primaries[int(stream["creator_id"])]
                },
            )
        return_time = get_time()
        for name in killed_names:
            cluster.start_node(name)
        time.sleep(6)
        records = [record for load in loads[1::2] for record in load.stop_streams()]
        for load in loads[::2]:
            load.stop_streams()
    print("running streams, during the outage:", format_summary(records, outage_time, return_time))
    print("running streams, afterwards:", format_summary(records, return_time))
    counts = {
        record.creator: count
        for record in records
        if (count := count_blanks([record], outage_time, return_time)) > 30
    }
    print("black frames by creator:", counts)
    return bool(counts)


if __name__ == "__main__":
    run_main(main)
