"""Relays that are added during an upgrade get no group lease, so their streams are black in a controller
outage.

The controllers are upgraded first, as the changelog says, and two relays of the new release are added. They
need the grants of the members that still run the previous release.

--control: the three earlier relays are upgraded before the outage.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, find_release_binary
from harness.load import Load
from harness.operations import start_nodes
from harness.summaries import count_blanks, format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=40, core_count=2)]


def main():
    previous_binary = find_release_binary("02fe6bb")

    def set_binary(cluster, binary=previous_binary):
        for command in cluster.commands.values():
            command[0] = binary

    with LocalCluster(3, 3, prepare_directory=set_binary) as cluster:
        controllers = cluster.list_nodes("controller")
        time.sleep(3)
        set_binary(cluster, BINARY)
        for name in controllers + (cluster.list_nodes("relay") if IS_CONTROL else []):
            cluster.terminate_nodes([name])
            start_nodes(cluster, [name])
        start_nodes(cluster, [cluster.define_node("relay", index) for index in (3, 4)])
        time.sleep(6)
        load = Load(cluster, range(1, 21), frames_per_second=5)
        time.sleep(4)
        print(cluster.run_command("status").stdout.splitlines()[0])
        print(
            "face_group_lease:",
            [cluster.get_metrics(name).get("face_group_lease") for name in cluster.list_nodes("relay")],
        )
        outage_time = get_time()
        for name in controllers:
            cluster.kill_node(name)
        time.sleep(12)
        end_time = get_time()
        start_nodes(cluster, controllers)
        records = load.stop_streams()
    print("12 s without controllers:", format_summary(records, outage_time, end_time))
    return count_blanks(records, outage_time, end_time) > 10


if __name__ == "__main__":
    run_main(main)
