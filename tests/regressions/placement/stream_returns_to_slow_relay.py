"""Streams stay on slow relays if their standby is as slow.

Two of four relays get 80 ms each way to the clients. The other two have room for all 12 streams. The script
fails if on average over two streams are on a slow relay from 25 to 40 s after that.
With --control only one relay is slow.
"""

import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.relay_proxies import start_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, core_count=2, xfail="intermittent")]


def main():
    with LocalCluster(4, 4, 4, "[relay]\nmax_frames_per_second = 600", is_routed=True) as cluster:
        relays, delays = cluster.list_nodes("relay"), start_proxies(cluster)
        time.sleep(3)
        creators = range(1, 13)
        for creator in creators:
            start_publisher(cluster, creator, "--columns", 4, "--rows", 3)
        time.sleep(1)
        slow_relays = relays[: 1 if IS_CONTROL else 2]
        for name in slow_relays:
            delays[relays.index(name)] = 0.08
        time.sleep(25)
        end_time, counts = get_time() + 15, []
        while get_time() < end_time:
            counts.append(sum(cluster.find_relays(creator)[0] in slow_relays for creator in creators))
            time.sleep(1)
    print(f"streams on {slow_relays}: {counts}")
    return sum(counts) > 2 * len(counts)


if __name__ == "__main__":
    run_main(main)
