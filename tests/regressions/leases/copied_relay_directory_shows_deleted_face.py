"""A relay that starts from a file-level copy of a state directory lets a deletion be acknowledged while the
face is visible.

relay-0 has its own ext4 volume. `cp -a` copies its files to another new ext4 volume, where the lock file gets
the same inode number. relay-0 and relay-1 are cut off from the controllers and from relay-2, and renew each
other's leases. A replacement of relay-0 starts from the copy at a new address. It reports that the original
has left, so `face delete` succeeds while the two relays still show the face.

--control: the replacement starts with an empty volume.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.summaries import list_frames
from harness.variant import Variant
from harness.volumes import mount_volume

VARIANTS = [Variant(seconds=40)]


VOLUME_SIZE = "1G"  # One flexible block group. With N groups the inode numbers are equal less often.


def list_lock_inodes(cluster, name):
    return [path.stat().st_ino for path in cluster.get_state_path(name).rglob("*.lock")]


def main():
    with LocalCluster(
        3, 3, is_routed=True, prepare_directory=lambda cluster: mount_volume(cluster, "relay-0", VOLUME_SIZE)
    ) as cluster:
        load = Load(cluster, range(1, 10), frames_per_second=5, timeout=5, is_checked=False)
        time.sleep(8)
        cut_relays = ["relay-0", "relay-1"]
        creator = next(creator for creator in range(1, 10) if cluster.find_relays(creator)[0] in cut_relays)
        replacement = cluster.define_node("relay", 3)
        cluster.commands[replacement] = [
            "relay-0" if item == replacement else item for item in cluster.commands[replacement]
        ]
        mount_volume(cluster, replacement, VOLUME_SIZE)
        if not IS_CONTROL:
            run_tool(
                "cp", "-a", f"{cluster.get_state_path('relay-0')}/.", cluster.get_state_path(replacement)
            )
        print(
            "lock inodes of the original and the copy:",
            list_lock_inodes(cluster, "relay-0"),
            list_lock_inodes(cluster, replacement),
        )
        cluster.set_blocked_pairs(
            create_pairs(cut_relays, cluster.list_nodes("controller") + ["relay-2", replacement])
        )
        time.sleep(2)
        cluster.start_node(replacement)
        result = cluster.time_command("face", "delete", "--creator", creator, "--timeout", 20)
        acknowledgment_time = get_time()
        print("face delete:", result)
        time.sleep(20 if result[0] == 0 else 0)
        end_time = get_time()
        cluster.set_blocked_pairs([])
        time.sleep(2)
        records = [record for record in load.stop_streams() if record.creator == creator]
    # The recorder knows only the registration, so "ok" is a frame in which the deleted face is visible.
    outcomes = [outcome for _, outcome, _ in list_frames(records, acknowledgment_time, end_time)]
    print(f"{outcomes.count('ok')} of {len(outcomes)} frames after the acknowledgment show the deleted face")
    require_condition(
        "ok" in records[0].outcomes, f"creator {creator} had no verified frame before the deletion"
    )
    return result[0] == 0 and "ok" in outcomes


if __name__ == "__main__":
    run_main(main)
