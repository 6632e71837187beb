"""After the runbook's recovery from RegistryAlarm, streams turn black 4 s into a controller outage instead of
after 180 s.

The hosts of the controllers and the store restart without the store's disks, and the operator puts the disks
back. Each controller has read its start count from the empty store, so its lease serials are below the fences
that the running relays hold. The lease groups refuse every renewal from then on, while `status` reports
"healthy".

--control: the same restart, with the store's disks present.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import start_nodes
from harness.recovery import restart_control_plane
from harness.summaries import format_summary, list_frames, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=60)]


def main():
    with LocalCluster(3, 3) as cluster:
        time.sleep(4)
        # An earlier rolling restart, so that the start counts exceed 1.
        for name in cluster.list_nodes("controller"):
            cluster.terminate_nodes([name])
            start_nodes(cluster, [name])
        time.sleep(5)
        load = Load(cluster, [1, 2, 3])
        time.sleep(3)
        restart_control_plane(cluster, are_store_disks_missing=not IS_CONTROL)
        time.sleep(15)
        print(cluster.run_command("status").stdout.splitlines()[0])
        print(
            "face_group_lease:",
            [cluster.get_metrics(name).get("face_group_lease") for name in cluster.list_nodes("relay")],
        )
        outage_time = get_time()
        for name in cluster.list_nodes("controller"):
            cluster.kill_node(name)
        time.sleep(12)
        end_time = get_time()
        start_nodes(cluster, cluster.list_nodes("controller"))
        records = load.stop_streams()
    print("before the outage:", format_summary(records, 0, outage_time))
    print("12 s without controllers:", format_summary(records, outage_time, end_time))
    if any(outcome == "no_lease" for _, outcome, _ in list_frames(records, outage_time, end_time)):
        return True
    require_verified_frames(records, outage_time + 6, end_time)
    return False


if __name__ == "__main__":
    run_main(main)
