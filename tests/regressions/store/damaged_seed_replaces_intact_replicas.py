"""One flipped bit in one store member's database reaches all three at the next restart of the store.

The seed is selected by its log alone. The others copy its database and shred their intact replicas, without
any comparison. The bit is in the key of the newest revision of a deleted face (--case=deletion, the default)
or of the override list (--case=override), so etcd serves the previous revision; or in a registered face's
ciphertext (--case=value).

--control: the same bit is flipped on a member that does not become the seed.
--running: the bit is flipped in the running leader's database, and only the controllers restart. `face get`
should still report the deletion, which two intact members have.
"""

import base64
import http.client
import json
import os
import re
import ssl
import sys
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import create_identity, register_face
from harness.operations import erase_state, run_checked, start_nodes
from harness.outcome import require_condition
from harness.store import find_store_leader, get_store_status
from harness.streams import publish_frames
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=60),
    Variant("--case=override", seconds=60),
    Variant("--case=value", seconds=70),
    Variant("--running", seconds=25),
]


CASE = next((argument.split("=")[1] for argument in sys.argv if argument.startswith("--case=")), "deletion")
KEY = b"registry/0/face/%016x" % {"deletion": 7, "override": 1 << 63, "value": 9}[CASE]


def call_etcd(cluster, name, method, request):
    context = ssl.create_default_context(cafile=cluster.directory / "keys/ca.crt")
    context.load_cert_chain(
        cluster.directory / "keys/controller.crt", cluster.directory / "keys/controller.key"
    )
    connection = http.client.HTTPSConnection(cluster.get_address(name), context=context, timeout=5)
    connection.request("POST", f"/v3/kv/{method}", json.dumps(request))
    return json.load(connection.getresponse())


def read_value(cluster, name):
    entries = call_etcd(cluster, name, "range", {"key": base64.b64encode(KEY).decode()}).get("kvs")
    return entries and base64.b64decode(entries[0]["value"])


def find_seed(cluster, stores):
    """Start each stopped member alone, and return the one whose status has the most recent log."""
    positions = {}
    for name in stores:
        cluster.start_node(name)
        log = wait_until(
            lambda: (lambda status, body: status == 200 and body.get("log"))(
                *cluster.request_http(name, "GET", "/v1/status")
            ),
            20,
            f"the log of {name}",
        )
        positions[name] = (log["last_position"]["term"], log["last_position"]["index"])
        cluster.terminate_nodes([name])
    return max(stores, key=positions.get)


def flip_bit(cluster, name, value):
    with next(cluster.get_state_path(name).glob("replica-*/member/snap/db")).open("r+b") as file:
        content = file.read()
        # One live copy; the others are in free pages.
        for match in re.finditer(re.escape(value), content):
            offset = match.end() - 1 if CASE == "value" else content.rindex(KEY, 0, match.start()) + 20
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)


def main():
    with LocalCluster(2, 3) as cluster:
        stores, token = cluster.list_nodes("store"), cluster.create_token("face", 1)
        # etcd takes a snapshot after 1,000 entries: about 3 minutes of an idle cluster.
        for version in range(1100):
            cluster.request_http(
                "controller-0", "PUT", f"/v1/faces/1?expected_version={version}", bytes(16), token, 10
            )
        for creator in (7, 8, 9):
            register_face(cluster, creator)
        run_checked(cluster, "face", "delete", "--creator", 7)
        run_checked(cluster, "admin", "force-black", 8)
        value = read_value(cluster, stores[0])
        if "--running" in sys.argv:
            cluster.terminate_nodes(cluster.list_nodes("controller"))
            time.sleep(1)  # etcd commits its database file in batches.
            flip_bit(cluster, wait_until(lambda: find_store_leader(cluster), 20, "a store leader"), value)
            start_nodes(cluster, cluster.list_nodes("controller"))
            result = cluster.time_command("face", "get", "--creator", 7, "--timeout", 10)
            print("face get of the deleted face:", result)
            require_condition(result[0] != 0, "the deleted face was returned")
            return result[0] != 3
        for role in ("relay", "controller", "store"):
            cluster.terminate_nodes(cluster.list_nodes(role))

        seed = find_seed(cluster, stores)
        damaged_member = next(name for name in stores if (name != seed) == IS_CONTROL)
        flip_bit(cluster, damaged_member, value)
        print(f"seed: {seed}; damaged: {damaged_member}")

        for name in stores + cluster.list_nodes("controller") + cluster.list_nodes("relay"):
            cluster.start_node(name)

        def is_damage_reported():
            details = [get_store_status(cluster, name).get("detail", "") for name in stores]
            return any("one of the disks is faulty" in detail for detail in details)

        wait_until(lambda: is_damage_reported() or all(map(cluster.is_ready, stores)), 60, "the recovery")
        if not all(map(cluster.is_ready, stores)):
            print("the damage is reported; following the runbook")
            cluster.terminate_nodes([damaged_member])
            erase_state(cluster, [damaged_member])
            cluster.start_node(damaged_member)
        cluster.wait_until_ready(60)
        time.sleep(6)
        print(
            "members with the acknowledged value:",
            [name for name in stores if read_value(cluster, name) == value],
        )
        results = {
            creator: cluster.time_command("face", "get", "--creator", creator, "--timeout", 5)
            for creator in (7, 9)
        }
        print(f"face get 7 (expected 3): {results[7]}\nface get 9 (expected 0): {results[9]}")
        counts = {
            creator: publish_frames(cluster, creator, create_identity(creator, 1)) for creator in (7, 8)
        }
        print(f"frames of 7 (deleted) and 8 (forced): {counts}")
        if CASE == "value":
            print("face delete 9:", cluster.time_command("face", "delete", "--creator", 9, "--timeout", 5))
            print("backup:", cluster.time_command("backup", "--output", cluster.directory / "backup"))
        print(
            "status:", cluster.run_command("status").stdout.splitlines()[:3], "alarms:",
            [cluster.get_metrics(name)["registry_alarm"] for name in cluster.list_nodes("controller")],
        )
    return results[7][0] != 3 or results[9][0] != 0 or "face_visible" in {**counts[7], **counts[8]}


if __name__ == "__main__":
    run_main(main)
