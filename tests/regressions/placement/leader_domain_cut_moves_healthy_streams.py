"""A partition of the leader's failure domain moves streams from healthy relays into that domain.

The domain has the leader, one store member, 2 of 6 relays and 4 of 10 workers. Clients reach every node. The
four relays of the majority side eject themselves, and their streams are black on the isolated relays. Only
streams that began on the majority side are judged. With --control, the isolated controller is a follower.
"""

import collections
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=125, core_count=2)]


MAX_ROUND_COUNT = 2 if IS_CONTROL else 5
CUT_SECONDS = 8


def run_round(cluster):
    cluster.wait_until_ready()
    time.sleep(12)
    load = Load(cluster, range(1, 19), frames_per_second=15)
    time.sleep(3)
    leader = cluster.find_leader()
    controller = next(name for name in cluster.list_nodes("controller") if (name == leader) != IS_CONTROL)
    minority = [controller] + [
        name for role in ("store", "relay", "worker") for name in cluster.list_nodes(role)[::3]
    ]
    majority = [name for name in cluster.commands if name not in minority]
    creators = [
        int(stream["creator_id"]) for stream in cluster.list_streams() if stream["primary"] in majority
    ]

    def count_ejections():
        return collections.Counter(
            {
                name: cluster.read_log(name, 10**5).count("is ejected")
                for name in majority
                if name.startswith("relay")
            }
        )

    earlier_ejections = count_ejections()
    cluster.set_blocked_pairs(
        [pair for first in minority for second in majority for pair in ((first, second), (second, first))]
    )
    cut_time = get_time()
    time.sleep(CUT_SECONDS)
    print("ejected on the majority side:", list(count_ejections() - earlier_ejections))
    cluster.set_blocked_pairs([])
    records = [record for record in load.stop_streams() if record.creator in creators]
    counts = {
        record.creator: count
        for record in records
        if (count := count_blanks([record], cut_time, cut_time + CUT_SECONDS)) > 7
    }
    print(
        format_summary(records, cut_time, cut_time + CUT_SECONDS),
        "; black for over 0.5 s, by creator:",
        counts,
    )
    return bool(counts)


def main():
    with LocalCluster(6, 10, is_routed=True) as cluster:
        return any(run_round(cluster) for _ in range(MAX_ROUND_COUNT))


if __name__ == "__main__":
    run_main(main)
