"""Streams never return to their zone if its relay restarts once more while they are about to move back.

relay-0 is the only relay of zone-0. It is killed and restarted; as soon as it is its streams' standby again,
it is killed and restarted a second time. The script fails if a stream of zone-0 is still on another relay 30
s later.
With --control relay-0 restarts only once.
"""

import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


CREATORS = [3, 6, 9, 12]  # The recorder's zone is the creator ID modulo 3.


def main():
    with LocalCluster(3, 4, zone_count=3) as cluster:
        time.sleep(3)
        load = Load(cluster, CREATORS)
        time.sleep(3)

        def list_primaries():
            return [cluster.find_relays(creator)[0] for creator in CREATORS]

        if set(list_primaries()) != {"relay-0"}:
            raise RuntimeError(f"the primaries are {list_primaries()}, expected relay-0")

        def restart_relay():
            cluster.kill_node("relay-0")
            time.sleep(1)
            cluster.start_node("relay-0")

        restart_relay()
        wait_until(lambda: "relay-0" in cluster.find_relays(CREATORS[0]), 20, "a placement with relay-0")
        if not IS_CONTROL:
            restart_relay()
        time.sleep(30)
        primaries = list_primaries()
        print(
            f"relay-0 is ready: {cluster.is_ready('relay-0')}; primaries: {primaries}; "
            f"{format_summary(load.stop_streams())}"
        )
    return set(primaries) != {"relay-0"}


if __name__ == "__main__":
    run_main(main)
