"""Gives each node a host of its own: a group ID for packet filters, a configuration file and a disk.

The run has private network and mount namespaces, so its rules, resets and mounts affect nothing else.
"""
import ctypes
import itertools
import os
import re
import shutil
import subprocess

import partitions

from cluster import Node  # record_format extends sys.path.

CLONE_NEWNS = 0x20000
# A relay deletes audit records while its disk has less than 2 GiB free.
DISK_SIZE = "8g"
# Below the ephemeral ports and those that `up` selects. The network namespace has no other listeners.
FIRST_PORT = 2000


def enter_namespaces():
    """It applies to the calling thread and to later threads and children. It needs root."""
    partitions.enter_network_namespace()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), f"unshare(CLONE_NEWNS): {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def replace_argument(arguments, flag, value):
    index = arguments.index(flag) + 1
    return [*arguments[:index], str(value), *arguments[index + 1:]]


class Hosts:
    """`cluster.nodes` keeps removed nodes. `cluster.relays` and `cluster.workers` have the current ones."""

    def __init__(self, cluster, relay_thread_count, worker_settings, write_event):
        """`worker_settings` yields an unequal_workers.WorkerSettings for each new worker."""
        self.cluster = cluster
        self.worker_settings = worker_settings
        self.write_event = write_event
        self.wire_port_counts = {"relay": relay_thread_count, "worker": 1}
        self.name_indexes = {"relay": itertools.count(), "worker": itertools.count()}
        self.disk_indexes = itertools.count()
        self.first_ports = itertools.count(FIRST_PORT, relay_thread_count + 1)
        self.disks = []

    def create_disk(self, name):
        """Return the mount point, and a configuration file whose `state_directory` is on it."""
        disk = self.cluster.directory.resolve() / "disks" / f"{next(self.disk_indexes)}-{name}"
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk], check=True)
        self.disks.append(disk)
        config_path = self.cluster.directory.resolve() / f"{disk.name}.toml"
        other_settings = re.sub(r"(?m)^state_directory\b.*\n", "", self.cluster.config_path.read_text())
        config_path.write_text(f"state_directory = '{disk / 'state'}'\n{other_settings}")
        return disk, config_path

    def move_control_plane(self):
        """Restart the controllers and store members of `up` on their own hosts."""
        cluster = self.cluster
        for node in cluster.controllers + cluster.stores:
            node.kill()
        partitions.create_chains()
        for node in cluster.stores + cluster.controllers:
            node.disk, config_path = self.create_disk(node.name)
            node.arguments = replace_argument(node.arguments, "--config", config_path)
            if node.role == "store":
                node.data_directory = shutil.move(node.data_directory, node.disk / "state")
                node.arguments = replace_argument(node.arguments, "--data-directory", node.data_directory)
            else:
                shutil.copytree(cluster.directory / "data", node.disk / "state")
            partitions.assign_group_id(cluster, node.arguments, partitions.get_group_id(node))
            node.start()
        for node in cluster.stores + cluster.controllers:
            node.wait_until_ready()

    def create_name(self, role):
        return f"{role}-{next(self.name_indexes[role])}"

    def create_worker_config(self, name, settings):
        """The worker gets its own certificate, which names its domain in the releases that support that."""
        cluster = self.cluster
        self.write_event("worker_settings", node=name, **settings._asdict())
        key_directory = cluster.directory.resolve() / "worker-keys" / name
        binds_domain = "--failure-domain" in cluster.run_command("keys", "export", "--help").stdout
        cluster.run_command("keys", "export", "--role", "worker", "--node", name, "--output-directory",
                            key_directory, *["--failure-domain", f"domain-{settings.domain}"] * binds_domain)
        text = re.sub(r"(?m)^key_directory = .*", f"key_directory = '{key_directory}'",
                      cluster.config_path.read_text())
        text = re.sub(r"(?m)^slot_count = (\d+)",
                      lambda match: f"slot_count = {round(int(match[1]) * settings.slot_factor)}", text)
        config_path = cluster.directory.resolve() / f"{name}.toml"
        config_path.write_text(text)
        return config_path

    def start_node(self, role, name, first_port=None, advertised_address=None):
        """Start a relay or worker with an empty disk, without waiting for readiness."""
        cluster = self.cluster
        first_port = first_port or next(self.first_ports)
        address, http_address = (f"127.0.0.1:{first_port + offset}"
                                 for offset in (0, self.wire_port_counts[role]))
        if role == "relay":
            # With a domain for each relay, the lease group's size depends only on the number of relays.
            disk, config_path, domain = *self.create_disk(name), int(name.rpartition("-")[2])
        else:
            settings = next(self.worker_settings)
            disk, config_path, domain = None, self.create_worker_config(name, settings), settings.domain
        arguments = [role, "--config", str(config_path), "--name", name, "--listen", address, "--advertise",
                     advertised_address or address, "--http-listen", http_address, "--failure-domain",
                     f"domain-{domain}", "--enable-fault-injection"]
        if role == "worker":
            arguments += ["--slowdown", str(settings.slowdown)]
        log_path = cluster.directory / "logs" / f"{name}.log"
        with cluster.membership_lock, log_path.open("ab") as log:
            partitions.assign_group_id(cluster, arguments, partitions.FIRST_GROUP_ID + len(cluster.nodes))
            process = cluster.start_command(*arguments, stdout=log, stderr=log, process_group=0)
            node = Node(cluster, {"name": name, "role": role, "pid": process.pid, "address": address,
                                  "http_address": http_address, "arguments": arguments, "log_path": log_path,
                                  "data_directory": None, "disk": disk, "domain": domain,
                                  "advertised_address": advertised_address or address})
            node.restarted_process = process
            cluster.nodes.append(node)
            setattr(cluster, f"{role}s", [*cluster.list_nodes(role), node])
        return node

    def remove_node(self, node):
        """Random faults no longer select `node`. Its process and its disk are unaffected."""
        setattr(self.cluster, f"{node.role}s",
                [other for other in self.cluster.list_nodes(node.role) if other is not node])

    def copy_audit_logs(self, directory):
        """The relays must have exited."""
        for disk in self.disks:
            if (disk / "state/audit").exists():
                shutil.copytree(disk / "state/audit", directory / disk.name)
