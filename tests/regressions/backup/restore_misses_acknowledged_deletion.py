"""`restore` exits with 0 and revives a face whose deletion was acknowledged.

Options: [--fault=read_only|crash]
read_only: the controllers' file systems are read-only since a rolling restart. The face is deleted 5 s before
a clean stop.
crash: the controllers get SIGKILL as soon as one of many concurrent deletions is acknowledged.
--control: the disks stay writable, and the controllers stop with SIGTERM. A restore that refuses the records,
or a deletion that is not acknowledged, passes.
"""

import asyncio
import shutil
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, get_option
from harness.faces import create_identity
from harness.operations import accept_refusal, kill_nodes
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [Variant(seconds=40), Variant("--control", seconds=40)]


FAULT = get_option("fault", "read_only")
CREATORS = range(1, 2) if FAULT == "read_only" else range(1, 61)


async def write_faces(cluster, is_deletion, on_acknowledgment=lambda creator: None):
    transport, pending = client.Cluster.from_config(cluster.config_path), list(CREATORS)

    async def run_writer():
        while pending:
            creator = pending.pop(0)
            registry = client.FaceRegistry(
                transport, creator, cluster.create_token("face", creator), timeout=4 if is_deletion else 20
            )
            try:
                await (
                    registry.delete_face()
                    if is_deletion
                    else registry.register_face(create_identity(creator, 1))
                )
            except client.FaceError:
                require_condition(is_deletion, f"registration of creator {creator}")
                return
            on_acknowledgment(creator)

    await asyncio.gather(*(run_writer() for _ in range(4)))


def main():
    def mount_disks(cluster):
        if FAULT == "read_only":
            for name in cluster.list_nodes("controller"):
                cluster.mount_tmpfs(name, "16m")

    with LocalCluster(3, 3, prepare_directory=mount_disks) as cluster:
        controllers, stores, relays = map(cluster.list_nodes, ("controller", "store", "relay"))
        backup_path, deleted = cluster.directory / "faces.backup", []
        asyncio.run(write_faces(cluster, False))
        cluster.run_command("backup", "--output", backup_path).check_returncode()
        time.sleep(2)
        if FAULT == "read_only":
            for name in controllers:
                cluster.terminate_nodes([name])
                if not IS_CONTROL:
                    run_tool("mount", "-o", "remount,ro", cluster.get_state_path(name))
                cluster.start_node(name)
                cluster.wait_until_ready()
            time.sleep(5)

        def record_deletion(creator):
            deleted.append(creator)
            if FAULT == "crash" and len(deleted) == 40 and not IS_CONTROL:
                for name in controllers:
                    cluster.processes[name].kill()

        asyncio.run(write_faces(cluster, True, record_deletion))
        is_forced = FAULT == "read_only" and cluster.run_command("admin", "force-black", 99).returncode == 0
        if FAULT == "read_only":
            time.sleep(5)
            print("status before the stop:", cluster.run_command("status").stdout.splitlines()[:2])
            cluster.terminate_nodes(relays + controllers + stores)
            for name in controllers:
                run_tool("mount", "-o", "remount,rw", cluster.get_state_path(name))
        else:
            cluster.terminate_nodes(controllers)
            kill_nodes(cluster, relays + stores)
        for name in stores:
            shutil.rmtree(cluster.get_state_path(name))
            cluster.start_node(name)
        wait_until(lambda: all(map(cluster.is_ready, stores)), 60, "readiness of the store")
        result = cluster.time_command(
            "restore", "--input", backup_path,
            *(flag for name in controllers for flag in ("--record", cluster.get_state_path(name))),
        )
        print(f"{len(deleted)} deletions acknowledged; restore: {result}")
        if result[0] != 0:
            return accept_refusal(result)
        for name in controllers + relays:
            cluster.start_node(name)
        cluster.wait_until_ready()
        require_condition(deleted or not IS_CONTROL, "no deletion was acknowledged")
        exit_codes = {
            creator: cluster.run_command("face", "get", "--creator", creator).returncode
            for creator in deleted[-8:]
        }
        require_condition(set(exit_codes.values()) <= {0, 3}, f"face get exited with {exit_codes}")
        revived = [creator for creator, exit_code in exit_codes.items() if exit_code == 0]
        print("revived faces:", revived, "status:", cluster.run_command("status").stdout.splitlines()[:1])
        if revived:
            print("frames of a deleted creator:", dict(sample_stream(cluster, revived[0])[1]))
        is_override_lost = is_forced and "99" not in cluster.run_command("admin", "overrides").stdout
        print("force-black lost:", is_override_lost)
    return bool(revived) or is_override_lost


if __name__ == "__main__":
    run_main(main)
