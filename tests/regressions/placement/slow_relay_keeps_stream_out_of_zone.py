"""A stream that has left one slow relay never returns to its zone, although another relay there is idle.

The zone has two relays. The primary's path to the clients gets 80 ms each way for 10 s.
The script fails if the stream is not in its zone 10 s after the end of that fault.
With --control the primary is restarted instead.
"""

import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.relay_proxies import start_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=35)]


def main():
    with LocalCluster(4, 4, 4, is_routed=True, zone_count=2) as cluster:
        relays, delays = cluster.list_nodes("relay"), start_proxies(cluster)
        time.sleep(3)
        start_publisher(cluster, 1, "--zone", "zone-0")
        time.sleep(2)
        primary = cluster.find_relays(1)[0]
        if IS_CONTROL:
            cluster.terminate_nodes([primary])
            cluster.start_node(primary)
        else:
            delays[relays.index(primary)] = 0.08
            time.sleep(10)
            delays[relays.index(primary)] = 0
        time.sleep(10)
        placement = cluster.find_relays(1)
    print(f"first primary: {primary}; now {placement}; the zone has {relays[::2]}")
    return placement[0] not in relays[::2]


if __name__ == "__main__":
    run_main(main)
