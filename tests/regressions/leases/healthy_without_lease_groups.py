"""`status` says `healthy` while all links between relays are cut, although no relay could then outlast the
controllers.

The verdict must name the relays' lease groups during the cut, and be `healthy` again after it. With
--control, no link is cut, and the verdict must stay `healthy`.
"""

import itertools
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


MAX_CUT_SECONDS = 20


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:

        def get_status():
            return cluster.run_command("status").stdout

        def is_healthy():
            return get_status().startswith("verdict:   healthy")

        wait_until(is_healthy, 30, "the verdict `healthy`")
        pairs = list(itertools.permutations(cluster.list_nodes("relay"), 2))
        cluster.set_blocked_pairs([] if IS_CONTROL else pairs)
        deadline = get_time() + MAX_CUT_SECONDS
        while "lease group" not in (status := get_status()) and get_time() < deadline:
            time.sleep(0.5)
        print(status.split("frames:")[0])
        cluster.set_blocked_pairs([])
        wait_until(is_healthy, 30, "the verdict `healthy` after the cut")
    return ("lease group" in status) == IS_CONTROL


if __name__ == "__main__":
    run_main(main)
