"""Steps of runbook.md and backup.md, for a cluster in which each node has its own disk."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from cluster import wait_until
from store_members import call_etcd, encode_text, get_status, replace_disk


def create_directory(cluster):
    """The cluster's fixture removes it."""
    return Path(tempfile.mkdtemp(dir=cluster.directory / "data"))


def stop_nodes(nodes):
    running_nodes = [node for node in nodes if node.is_running()]
    for node in running_nodes:
        node.send_signal(signal.SIGTERM)
    for node in running_nodes:
        node.wait_for_exit(timeout=40)


def start_nodes(nodes):
    for node in nodes:
        if not node.is_running():
            node.start()


def start_ready_nodes(nodes):
    start_nodes(nodes)
    for node in nodes:
        node.wait_until_ready()


def separate_state_directories(cluster):
    """`up` gives all nodes one `state_directory`. Restart each controller and relay with its own."""
    stop_nodes(cluster.relays)
    stop_nodes(cluster.controllers)
    patterns = {node: f"changes-*-{index}.*" for index, node in enumerate(cluster.controllers)}
    patterns.update({node: f"*{node.name}*" for node in cluster.relays})
    for node, pattern in patterns.items():
        node.data_directory = create_directory(cluster)
        for path in list((cluster.directory / "data").glob(pattern)):
            shutil.move(path, node.data_directory)
        settings = re.sub(r"(?m)^state_directory = .*$", "", cluster.config_path.read_text())
        node.config_path = cluster.directory / f"{node.name}.toml"
        node.config_path.write_text(f'state_directory = "{node.data_directory}"\n{settings}')
        node.arguments[node.arguments.index("--config") + 1] = node.config_path
    start_ready_nodes(cluster.controllers)
    start_ready_nodes(cluster.relays)


def list_store_details(cluster):
    return [get_status(member)["detail"] for member in cluster.stores]


def copy_remaining_disk(cluster, source, empty_member):
    """The runbook's action for "2 of 3 members have no data"."""
    wait_until(lambda: "2 of 3 members have no data" in get_status(source)["detail"], 60,
               f"the refusal of {source} to recover alone")
    stop_nodes([empty_member])
    replace_disk(empty_member, source.data_directory)
    empty_member.start()


def return_disks(cluster, disks):
    """The runbook's actions for missing revisions. `disks` maps members to their current disks."""
    def has_conflict():
        return any("a recovery left out" in detail for detail in list_store_details(cluster))
    stop_nodes(cluster.stores)
    for member, path in disks.items():
        replace_disk(member, path)
    start_nodes(cluster.stores)
    wait_until(lambda: has_conflict() or all(member.is_ready() for member in cluster.stores), 60,
               "readiness of the store, or its refusal of the returned disks")
    if has_conflict():
        stop_nodes(cluster.stores)
        for member in set(cluster.stores) - disks.keys():
            replace_disk(member)
        start_ready_nodes(cluster.stores)


def start_empty_store(cluster):
    stop_nodes(cluster.stores)
    for member in cluster.stores:
        replace_disk(member)
    start_ready_nodes(cluster.stores)


def read_registry_entries(member):
    """Return the store's face records and head, without decrypting them."""
    request = {"key": encode_text("registry/0/face/"), "range_end": encode_text("registry/0/head0")}
    response = wait_until(lambda: call_etcd(member, "kv/range", request), description="a read")
    return {entry["key"]: entry["value"] for entry in response.get("kvs", [])}


def copy_change_record(controller):
    directory = create_directory(controller.cluster)
    for path in controller.data_directory.glob("changes-*"):
        shutil.copy(path, directory)
    return directory


def flip_bit(path, text, generator):
    """Flip one bit of an occurrence of `text` in `path`, or of any byte if there is none."""
    content = bytearray(path.read_bytes())
    offsets = [match.start() + index for match in re.finditer(re.escape(text.encode()), content)
               for index in range(len(text))] or range(len(content))
    content[offsets[int(generator.random() * len(offsets))]] ^= 1
    path.write_bytes(content)


def run_interrupted_command(cluster, arguments, timeout):
    """Run a command whose standard output has no reader, and kill it after `timeout` seconds."""
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    process = cluster.start_command(*arguments, stdout=write_descriptor, stderr=subprocess.DEVNULL)
    os.close(write_descriptor)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout)
    process.kill()
    process.wait()
