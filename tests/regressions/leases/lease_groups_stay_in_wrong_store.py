"""Relays that join during a registry alarm are forgotten at a restart, and then show a deleted face.

The store's members start without their disks while the controllers keep running. Three relays are added
to two, and the controllers store the new lease group in the empty store. The disks are put back. After a
restart the controllers fence only the group of two, and acknowledge a deletion while the three added
relays, cut off from the controllers, renew each other's leases. Requires root.

--control: the relays are added after the disks are back.
"""

import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.load import Load
from harness.operations import erase_state, start_nodes, start_nodes_without_waiting
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=75)]


def main():
    with LocalCluster(2, 3, domain_count=5, is_routed=True) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")
        added = [cluster.define_node("relay", index) for index in (2, 3, 4)]

        def wait_for_metric(metric, expected):
            for name in controllers:
                wait_until(lambda: cluster.get_metrics(name).get(metric) == expected, 40, metric)

        register_face(cluster, 100)
        wait_for_metric("registry_group_members", 2)
        cluster.terminate_nodes(stores)
        for name in stores:
            cluster.get_state_path(name).rename(cluster.directory / f"disk-{name}")
        start_nodes(cluster, stores)
        wait_for_metric("registry_alarm", 1)
        start_nodes_without_waiting(cluster, [] if IS_CONTROL else added)
        time.sleep(10)
        cluster.terminate_nodes(stores)
        erase_state(cluster, stores)
        for name in stores:
            (cluster.directory / f"disk-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores + (added if IS_CONTROL else []))
        wait_for_metric("registry_alarm", 0)
        wait_for_metric("registry_group_members", 5)
        wait_for_metric("registry_groups", 1)
        cluster.wait_until_ready()

        creators = range(1, 6)
        load = Load(cluster, creators, is_checked=False)  # The recorder does not see the deletion.
        time.sleep(6)
        creator = next(creator for creator in creators if cluster.find_relays(creator)[0] in added)
        cluster.terminate_nodes(controllers)
        pairs = [(relay, name) for relay in added for name in controllers]
        cluster.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs])
        start_nodes_without_waiting(cluster, controllers)
        deletion = cluster.time_command("face", "delete", "--creator", creator, "--timeout", 10)
        deletion_time = get_time()
        time.sleep(3)
        record = next(record for record in load.stop_streams() if record.creator == creator)
    require_condition("ok" in record.outcomes, "no frame is verified before the deletion")
    stale_count = sum(
        record.publish_times[sequence] > deletion_time and version == str(record.writes[1].version)
        for sequence, version in record.face_versions.items()
    )
    print(f"face delete: {deletion}\n{stale_count} later frames show the face")
    return deletion[0] == 0 and stale_count > 0


if __name__ == "__main__":
    run_main(main)
