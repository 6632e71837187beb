"""`keys revoke` or `keys renew` by root leaves files that the nodes' user cannot read, and exits with 0.

The nodes run as an unprivileged user who owns the key directory, as the package sets it up. After the command
and SIGHUP, every node must accept the files, and a restarted relay must become ready.
--renew: `keys renew` instead of `keys revoke`.
--control: the owner of the key directory runs the command.
"""

import os
import shutil
import signal
import subprocess
import sys

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.operations import run_checked, start_nodes
from harness.outcome import require_condition, skip_unless
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=15), Variant("--renew", seconds=15)]
USER_ID = 65534
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
REFUSED_METRIC = 'certificate_reloads_total{result="refused"}'


def assign_to_service_user(cluster):
    binary = shutil.copy(BINARY, cluster.directory)  # That user may have no access to the checkout.
    run_checked(
        cluster, "keys", "export", "--role", "worker", "--node", "retired",
        "--output-directory", cluster.directory / "retired",
    )
    run_tool("chown", "-R", f"{USER_ID}:{USER_ID}", cluster.directory)
    for command in cluster.commands.values():
        command[:1] = [*USER_PREFIX, binary]


def count_reloads(cluster, name):
    metrics = cluster.get_metrics(name)
    return sum(value for series, value in metrics.items() if series.startswith("certificate_reloads_total"))


def main():
    skip_unless(os.geteuid() == 0, "root")
    with LocalCluster(2, 2, prepare_directory=assign_to_service_user) as cluster:
        arguments = ["renew"] if "--renew" in sys.argv else ["revoke", "--node", "retired"]
        result = subprocess.run([
            *(USER_PREFIX if IS_CONTROL else []), cluster.directory / "privacy-relay", "keys", *arguments,
            "--config", cluster.config_path,
        ])
        require_condition(result.returncode == 0, f"keys exited with {result.returncode}")
        for process in cluster.processes.values():
            process.send_signal(signal.SIGHUP)
        wait_until(lambda: all(count_reloads(cluster, name) for name in cluster.commands), 20, "every reload")
        refusing_nodes = [name for name in cluster.commands if cluster.get_metrics(name).get(REFUSED_METRIC)]
        print("nodes that refused the reload:", refusing_nodes)
        cluster.terminate_nodes(["relay-0"])
        try:
            start_nodes(cluster, ["relay-0"], timeout=20)
        except TimeoutError:
            print("the restarted relay:", cluster.read_log("relay-0", 1))
            return True
        return bool(refusing_nodes)


if __name__ == "__main__":
    run_main(main)
