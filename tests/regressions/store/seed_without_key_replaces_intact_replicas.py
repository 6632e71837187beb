"""The comparison of databases misses a key that only the joining member has.

One flipped bit in the element count of a leaf page hides a registered face in the seed's database. Both other
members pass the comparison, copy that database and overwrite their intact replicas.

--control: the same bit is flipped on a member that does not become the seed.
"""

import re
import struct
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import put_first_face
from harness.operations import kill_nodes, start_nodes_without_waiting
from harness.outcome import require_condition
from harness.store import describe_stores
from harness.variant import Variant

VARIANTS = [Variant(seconds=90)]

PAGE_BYTES = 4096


def hide_face(path):
    """Clear the lowest bit of the element count of one live leaf page, and return the hidden creator."""
    content = bytearray(path.read_bytes())

    def list_leaves(page_id):
        offset = page_id * PAGE_BYTES
        flags, count = struct.unpack_from("<HH", content, offset + 8)
        elements = []
        for start in range(offset + 16, offset + 16 + 16 * count, 16):
            if flags == 1:
                yield from list_leaves(struct.unpack_from("<Q", content, start + 8)[0])
            else:
                _, key_offset, key_bytes, value_bytes = struct.unpack_from("<IIII", content, start)
                key_end = start + key_offset + key_bytes
                elements.append((content[start + key_offset:key_end], content[key_end:key_end + value_bytes]))
        if elements:
            yield offset, elements

    meta_offset = max((0, PAGE_BYTES), key=lambda offset: struct.unpack_from("<Q", content, offset + 64))
    root_page_id = struct.unpack_from("<Q", content, meta_offset + 32)[0]
    bucket = next(value for _, page in list_leaves(root_page_id) for key, value in page if key == b"key")
    for offset, elements in list_leaves(struct.unpack_from("<Q", bucket)[0]):
        match = re.match(rb"\n.registry/0/face/(0[0-9a-f]{15})", elements[-1][1])
        if match and len(elements) % 2 == 1:
            content[offset + 10] ^= 1
            path.write_bytes(content)
            return int(match[1], 16)
    raise RuntimeError("no leaf page with an odd element count ends with a face")


def main():
    with LocalCluster(2, 2) as cluster:
        stores = cluster.list_nodes("store")
        # etcd takes a snapshot after 1,000 entries.
        creators = [
            index for index in range(1, 1200) if put_first_face(cluster, "controller-0", index) == 200
        ]
        for role in ("relay", "controller"):
            cluster.terminate_nodes(cluster.list_nodes(role))
        time.sleep(2)  # With equal logs, store-0 becomes the seed.
        kill_nodes(cluster, stores)
        path = next(cluster.get_state_path(stores[IS_CONTROL]).glob("replica-*/member/snap/db"))
        creator = hide_face(path)
        require_condition(creator in creators, f"the face of {creator} was not acknowledged")
        start_nodes_without_waiting(
            cluster, stores + cluster.list_nodes("controller") + cluster.list_nodes("relay")
        )
        wait_until(
            lambda: "disks is faulty" in describe_stores(cluster) or all(map(cluster.is_ready, stores)),
            60, "the recovery",
        )
        time.sleep(10)
        print(describe_stores(cluster))
        result = cluster.time_command("face", "get", "--creator", creator, "--timeout", 10)
        print(f"face get {creator} (expected exit code 0): {result}")
        print("backup:", cluster.time_command("backup", "--output", cluster.directory / "backup"))
        print("status:", cluster.run_command("status").stdout.splitlines()[:3])
        return result[0] != 0 and all(map(cluster.is_ready, stores))


if __name__ == "__main__":
    run_main(main)
