"""The status page lists a stream as live 20 s after both relays were killed.

--control: the relays keep running, and the stream must be listed as live.
"""

import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes
from harness.overview import get_overview
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


def main():
    with LocalCluster(2, 2) as cluster:
        leader = cluster.find_leader()

        def is_listed_as_live():
            return any(stream["state"] == "live" for stream in get_overview(cluster, leader)["streams"])

        start_publisher(cluster, 1)
        wait_until(is_listed_as_live, 20, "a live stream in the overview")
        kill_nodes(cluster, [] if IS_CONTROL else cluster.list_nodes("relay"))
        time.sleep(20)
        print(get_overview(cluster, leader)["streams"])
        return is_listed_as_live() != IS_CONTROL


if __name__ == "__main__":
    run_main(main)
