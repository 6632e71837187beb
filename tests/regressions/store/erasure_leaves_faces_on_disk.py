"""Deleted faces remain on a store member's disk after the member reports their erasure.

Each member has its own ext4 volume. Faces are registered and deleted. The whole store restarts just after an
erasure has rotated the logs, before etcd has deleted the old segment. Once every member reports an
erasure_time more than 60 s after the deletions, the volumes are searched for the stored values, which anyone
with the cluster's keys can decrypt. It takes 3 to 5 minutes.

--control: nothing restarts.
"""

import base64
import json
import mmap
import subprocess
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.operations import start_nodes_without_waiting
from harness.outcome import require_success
from harness.processes import run_tool
from harness.store import get_store_status
from harness.variant import Variant
from harness.volumes import mount_volume

VARIANTS = [Variant(seconds=280)]


ERASURE_PERIOD_SECONDS = 70
LOG_RETENTION_SECONDS = 61


def prepare_volumes(cluster):
    for name in cluster.list_nodes("store"):
        cluster.commands[name] += ["--erasure-period", str(ERASURE_PERIOD_SECONDS)]
        mount_volume(cluster, name, "1G")


def write_and_delete_face(cluster, creator):
    """Return the value that the store held for the face."""
    require_success(time_registration(cluster, creator))
    keys, key = (
        cluster.directory / "keys",
        base64.b64encode(f"registry/0/face/{creator:016x}".encode()).decode(),
    )
    response = subprocess.run(
        [
            "curl", "--silent", "--insecure", "--noproxy", "*", "--max-time", "20", "--retry", "3",
            "--cert", keys / "store.crt", "--key", keys / "store.key", "-d", json.dumps({"key": key}),
            "--fail", f"https://{cluster.get_address('store-1')}/v3/kv/range",
        ],
        capture_output=True,
        check=True,
    )
    require_success(cluster.time_command("face", "delete", "--creator", creator))
    return base64.b64decode(json.loads(response.stdout)["kvs"][0]["value"])


def count_values(path, values):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        found_values, offset = set(), -1
        while (offset := content.find(b"registry/0/face/", offset + 1)) >= 0:
            window = content[offset:offset + 512]
            found_values.update(value for value in values if value in window)
        return len(found_values)


def count_values_by_member(cluster, values):
    for name in cluster.list_nodes("store"):
        run_tool("sync", "-f", cluster.get_state_path(name))
    return {
        name: count_values(cluster.directory / f"{name}.img", values) for name in cluster.list_nodes("store")
    }


def main():
    with LocalCluster(1, 1, prepare_directory=prepare_volumes) as cluster:
        stores = cluster.list_nodes("store")

        def list_statuses():
            return [get_store_status(cluster, name) for name in stores]

        def is_erasing():
            return any(status.get("is_erasing") for status in list_statuses())

        values = [write_and_delete_face(cluster, creator) for creator in range(1, 11)]
        deletion_time = time.time()
        if not all(count_values_by_member(cluster, values).values()):
            raise RuntimeError("the search does not find the values before the erasure")
        wait_until(
            lambda: len(list(cluster.get_state_path("store-0").rglob("*.wal"))) > 1,
            3 * ERASURE_PERIOD_SECONDS,
            "a second log segment",
        )
        wait_until(lambda: not is_erasing(), 2 * ERASURE_PERIOD_SECONDS, "the end of the log rotation")
        if not IS_CONTROL:
            cluster.terminate_nodes(stores)
            start_nodes_without_waiting(cluster, stores)
        wait_until(
            lambda: all(
                status.get("erasure_time", 0) > deletion_time + LOG_RETENTION_SECONDS
                for status in list_statuses()
            ),
            5 * ERASURE_PERIOD_SECONDS,
            "an erasure after the last deletion",
        )
        time.sleep(3)
        counts = count_values_by_member(cluster, values)
        print(
            f"of {len(values)} deleted faces, these remain {time.time() - deletion_time:.0f} s later, "
            f"after the reported erasure: {counts}"
        )
        return any(counts.values())


if __name__ == "__main__":
    run_main(main)
