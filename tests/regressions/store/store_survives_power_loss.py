"""After a power loss of all three store members, each must vote again and no acknowledged write may be lost.

Each member has an ext4 image. While faces are registered, the members stop, and so do their file systems,
without a journal flush. They restart without an operator. Requires root.

--control: the members only get SIGKILL.
"""

import base64
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_reference, register_face
from harness.operations import kill_nodes, run_checked, start_nodes
from harness.store import describe_stores
from harness.variant import Variant
from harness.volumes import mount_volume, remount_volume, shut_down_volume

VARIANTS = [Variant(seconds=25)]
DELETED_CREATOR, MIN_WRITE_COUNT = 1, 50


def mount_volumes(cluster):
    for name in cluster.list_nodes("store"):
        mount_volume(cluster, name, "1G")


def request_face(cluster, method, creator, body=None):
    token = cluster.create_token("face", creator)
    return cluster.request_http("controller-0", method, f"/v1/faces/{creator}", body, token)


def register_faces(cluster, acknowledged_versions, stop_event):
    for creator in itertools.count(DELETED_CREATOR + 1):
        if stop_event.is_set():
            return
        status, body = request_face(cluster, "PUT", creator, create_reference(creator))
        if status == 200:
            acknowledged_versions[creator] = body["version"]


def read_face(cluster, creator):
    """Return (version, reference), or None if the creator has no face."""

    def request_result():
        result = request_face(cluster, "GET", creator)
        return result[0] in (200, 404) and result

    status, body = wait_until(request_result, 30, f"a response for the face of creator {creator}")
    return (body["version"], base64.b64decode(body["reference_base64"])) if status == 200 else None


def stop_stores_during_writes(cluster):
    """Return the expected result of read_face() for each creator with an acknowledged write."""
    stores, versions, stop_event = cluster.list_nodes("store"), {}, threading.Event()
    register_face(cluster, DELETED_CREATOR)
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(register_faces, cluster, versions, stop_event)
        try:
            wait_until(lambda: len(versions) >= MIN_WRITE_COUNT, 60, f"{MIN_WRITE_COUNT} acknowledged writes")
            run_checked(cluster, "face", "delete", "--creator", DELETED_CREATOR)
            for name in stores:  # A member must not react to the I/O errors of its volume.
                cluster.signal_node(name, signal.SIGSTOP)
            for name in [] if IS_CONTROL else stores:
                shut_down_volume(cluster.get_state_path(name))
        finally:
            stop_event.set()
        writer.result()
    faces = {creator: (version, create_reference(creator)) for creator, version in versions.items()}
    return {DELETED_CREATOR: None, **faces}


def main():
    with LocalCluster(2, 2, prepare_directory=mount_volumes) as cluster:
        stores, controllers = cluster.list_nodes("store"), cluster.list_nodes("controller")
        expected_faces = stop_stores_during_writes(cluster)
        kill_nodes(cluster, stores + controllers)  # A running controller could answer from its cache.
        for name in stores:
            remount_volume(cluster, name)
        try:
            start_nodes(cluster, stores, 90)  # A member is ready only while it votes.
            start_nodes(cluster, controllers)
            faces = {creator: read_face(cluster, creator) for creator in expected_faces}
        except TimeoutError as error:  # A store that lacks a recorded write raises the registry alarm.
            print(error, describe_stores(cluster), cluster.run_command("status").stdout, sep="\n")
            return True
    lost_creators = [creator for creator, face in faces.items() if face != expected_faces[creator]]
    print(f"{len(faces)} acknowledged writes; creators whose write is lost: {lost_creators}")
    return bool(lost_creators)


if __name__ == "__main__":
    run_main(main)
