"""A node whose own name resolves to 127.0.1.1, as on Debian, silently listens on loopback.

Each role must exit with an error that names the address and an option, and serve once that option is given.
It has no --control.
"""

import subprocess

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.faces import time_registration
from harness.namespaces import skip_without_namespaces
from harness.outcome import require_success
from harness.processes import run_tool, start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]
HOST_NAME, LOOPBACK_ADDRESS = "node.test", "127.0.1.1"


def is_refused(command, option):
    process = start_program(*command, stderr=subprocess.PIPE, text=True)
    try:
        message = process.communicate(timeout=5)[1]
    except subprocess.TimeoutExpired:
        return False
    print(message)
    return process.returncode != 0 and LOOPBACK_ADDRESS in message and option in message


def main():
    skip_without_namespaces()
    cluster = LocalCluster(1, 1)
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text(f"{LOOPBACK_ADDRESS} {HOST_NAME}\n")
    run_tool("mount", "--bind", hosts_path, "/etc/hosts")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(cluster.host, HOST_NAME))
    cluster.run_command("keys", "renew", "--host", cluster.host).check_returncode()
    for name, option in (("store-0", "--bind"), ("controller-0", "--bind"), ("relay-0", "--advertise"),
                         ("worker-0", "--advertise")):
        command = [part.replace(f"{cluster.host}:", f"{HOST_NAME}:") for part in cluster.commands[name]]
        if not is_refused(command, option):
            return True
    for name in cluster.list_nodes("store") + cluster.list_nodes("controller"):
        cluster.commands[name] += ["--bind", "0.0.0.0"]
    # The readiness checks use cluster.host, which stands for the address that other hosts resolve.
    with cluster:
        require_success(time_registration(cluster, 1))
    return False


if __name__ == "__main__":
    run_main(main)
