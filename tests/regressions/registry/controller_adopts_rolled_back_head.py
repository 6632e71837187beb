"""A controller that starts on a rolled-back store adopts its head, and later serves a deleted face.

All nodes restart, the store's members with older disks. The alarm fires, and the operator puts the
current disks back. The controllers lease the relays while they replay the log from the old head.

--control: the controllers keep running.
"""

import base64
import json

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import erase_state, run_checked, start_nodes, start_nodes_without_waiting
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.streams import publish_frames
from harness.tcp_proxy import route_store_through_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=40, core_count=2)]


def import_large_faces(cluster):
    reference = base64.b64encode(b"f" * 4096).decode()
    for first in range(1000, 1000 + 40 * 300, 40):
        faces = [{"creator_id": str(first + index), "reference_base64": reference} for index in range(40)]
        body = json.dumps({"faces": faces})
        status = cluster.request_http("controller-0", "POST", "/v1/faces/import", body, timeout=20)[0]
        require_condition(status == 200, f"the import returned {status}")


def main():
    with LocalCluster(2, 3) as cluster:
        stores, controllers, relays = map(cluster.list_nodes, ("store", "controller", "relay"))
        restarted_controllers = [] if IS_CONTROL else controllers
        register_face(cluster, 1)
        cluster.terminate_nodes(stores)
        for name in stores:
            copy_path = cluster.directory / f"old-{name}"
            run_tool("cp", "-a", "--sparse=always", cluster.get_state_path(name), copy_path)
        start_nodes(cluster, stores)
        register_face(cluster, 7)
        import_large_faces(cluster)
        run_checked(cluster, "face", "delete", "--creator", 7)

        for names in (relays, restarted_controllers, stores):
            cluster.terminate_nodes(names)
        route_store_through_proxies(cluster, controllers, lambda *_: 0.01)
        for name in stores:
            cluster.get_state_path(name).rename(cluster.directory / f"current-{name}")
            (cluster.directory / f"old-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores)
        start_nodes_without_waiting(cluster, relays + restarted_controllers)
        for name in controllers:
            wait_until(lambda: cluster.get_metrics(name).get("registry_alarm") == 1, 30, "the registry alarm")
        cluster.terminate_nodes(stores)
        erase_state(cluster, stores)
        for name in stores:
            (cluster.directory / f"current-{name}").rename(cluster.get_state_path(name))
            cluster.start_node(name)
        counts = publish_frames(cluster, 7, create_identity(7, 1), frame_count=300)
    print(f"frames of the deleted face: {counts}")
    require_condition({"face_visible", "face_hidden"} & set(counts), "every frame is black")
    return "face_visible" in counts


if __name__ == "__main__":
    run_main(main)
