"""With `witness` a relay that reaches the workers of only one failure domain stays ready and gets streams.

Every frame of those streams is black (`no_worker`) until the link returns, although three other relays reach
every worker and have room. With --control, no link is cut. With --all-workers, the relay loses both domains
and is ejected.
"""

import sys
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=40, core_count=2)]


CUT_SECONDS = 25


def main():
    with LocalCluster(4, 6, 2, 'verifier = "witness"', is_routed=True) as cluster:
        time.sleep(3)
        loads = [Load(cluster, range(1, 9), frames_per_second=15)]
        time.sleep(2)
        workers = cluster.list_nodes("worker")
        lost_workers = [] if IS_CONTROL else workers if "--all-workers" in sys.argv else workers[1::2]
        cluster.set_blocked_pairs(
            [pair for name in lost_workers for pair in (("relay-0", name), (name, "relay-0"))]
        )
        cut_time = get_time()
        time.sleep(8)
        loads.append(Load(cluster, range(9, 17), frames_per_second=15))
        time.sleep(cut_time + CUT_SECONDS - get_time())
        print(
            "relay-0 is ready:", cluster.is_ready("relay-0"), "and is the primary of",
            sum(stream["primary"] == "relay-0" for stream in cluster.list_streams()), "streams",
        )
        print(cluster.run_command("status").stdout)
        cluster.set_blocked_pairs([])
        records = [record for load in loads for record in load.stop_streams()]
    interval = cut_time + 10, cut_time + CUT_SECONDS
    print("first 8 s of the cut:", format_summary(records, cut_time, cut_time + 8))
    print(f"10 to {CUT_SECONDS} s after the cut:", format_summary(records, *interval))
    black_creators = [
        record.creator
        for record in records
        if count_blanks([record], *interval) > len(list_frames([record], *interval)) / 4
    ]
    print("creators with over a quarter of those frames black:", black_creators)
    return bool(black_creators)


if __name__ == "__main__":
    run_main(main)
