"""After the runbook's recovery from RegistryAlarm, a deletion and a force-black are acknowledged while a
relay shows the face.

The hosts of the controllers and the store restart without the store's disks. The operator follows the
runbook: "stop the store members, put their current disks back, and start them". The alarm clears, but each
controller keeps the lease groups that it read from the empty store, and overwrites the real record. It
therefore never fences the leases from before its start, and a relay that is cut off from the controllers
renews them for up to max_outage_ms. Requires root.

--control: the same restart and partition, with the store's disks present.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.recovery import restart_control_plane
from harness.summaries import list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        load = Load(cluster, [1], is_checked=False)  # The recorder does not see the deletion.
        time.sleep(6)
        primary = cluster.find_relays(1)[0]
        pairs = [(primary, name) for name in cluster.list_nodes("controller")]
        for name in cluster.list_nodes("controller"):
            cluster.kill_node(name)
        cluster.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs])
        restart_control_plane(cluster, are_store_disks_missing=not IS_CONTROL)
        time.sleep(5)
        print(cluster.run_command("status").stdout)

        deletion = cluster.time_command("face", "delete", "--creator", 1)
        deletion_time = get_time()
        time.sleep(5)
        override = cluster.time_command("admin", "force-black", 1)
        override_time = get_time()
        time.sleep(5)
        records = load.stop_streams()
    print(f"cut off from the controllers: {primary}\nface delete: {deletion}\nforce-black: {override}")
    record = records[0]
    require_condition("ok" in record.outcomes, "no frame is verified before the deletion")
    deleted_version = str(record.writes[1].version)
    stale_count = sum(
        deletion[0] == 0 and record.publish_times[sequence] > deletion_time and version == deleted_version
        for sequence, version in record.face_versions.items()
    )
    visible_count = sum(
        override[0] == 0 and record.publish_times[sequence] > override_time
        for sequence in record.face_versions
    )
    print(
        f"{stale_count} of {len(list_frames(records, deletion_time))} frames after the deletion show the "
        "deleted face; "
        f"{visible_count} of {len(list_frames(records, override_time))} frames after force-black are visible"
    )
    require_condition(
        deletion[0] == 0 and override[0] == 0, "the recovered cluster did not acknowledge both writes"
    )
    return stale_count + visible_count > 0


if __name__ == "__main__":
    run_main(main)
