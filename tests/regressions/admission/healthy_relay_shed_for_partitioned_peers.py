"""When two of three relays lose their path to the workers, the leader also sheds every stream of the healthy
relay.

Each relay is a zone with two streams. For 15 s, relay-1 and relay-2 cannot reach any worker; every other link
works. The script fails if more than 1% of the frames of relay-0's streams are black in that time. With
--control only relay-1 is cut off. It requires network namespaces.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


def main():
    with LocalCluster(3, 6, is_routed=True, zone_count=3) as cluster:
        time.sleep(3)
        load = Load(cluster, range(1, 7))
        time.sleep(4)
        healthy_creators = [
            creator for creator in range(1, 7) if cluster.find_relays(creator)[0] == "relay-0"
        ]
        if not healthy_creators:
            raise RuntimeError("relay-0 is the primary of no stream")
        pairs = [
            (relay, worker)
            for relay in ["relay-1", "relay-2"][: 1 if IS_CONTROL else 2]
            for worker in cluster.list_nodes("worker")
        ]
        cluster.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs])
        start_time = get_time()
        time.sleep(15)
        end_time = get_time()
        print(cluster.run_command("status").stdout.split("controller ")[0])
        print(
            "relay-0:",
            {
                key: value
                for key, value in cluster.get_metrics("relay-0").items()
                if key.startswith("healthy_workers")
            },
        )
        cluster.set_blocked_pairs([])
        records = load.stop_streams()
    healthy_records = [record for record in records if record.creator in healthy_creators]
    print("streams of relay-0:", format_summary(healthy_records, start_time, end_time))
    print("all streams:       ", format_summary(records, start_time, end_time))
    return (
        count_blanks(healthy_records, start_time, end_time)
        > len(list_frames(healthy_records, start_time, end_time)) / 100
    )


if __name__ == "__main__":
    run_main(main)
