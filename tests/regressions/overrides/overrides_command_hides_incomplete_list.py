"""`admin overrides` prints an empty list and exits with 0, although the response has is_complete=false.

A direct force-black succeeds without controllers, which then restart while the relay is paused.
--control: the relay is not paused.
"""

import signal
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes, list_forced_creators, run_checked, start_nodes_without_waiting
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(1, 1) as cluster:
        time.sleep(6)  # The relay's roster becomes complete.
        kill_nodes(cluster, cluster.list_nodes("controller"))
        run_checked(cluster, "admin", "force-black", 7, "--relay", cluster.get_address("relay-0"))
        if not IS_CONTROL:
            cluster.signal_node("relay-0", signal.SIGSTOP)
        start_nodes_without_waiting(cluster, cluster.list_nodes("controller"))
        wait_until(lambda: cluster.request_http("controller-0", "GET", "/v1/overrides")[0] == 200, 30, "200")
        time.sleep(5)
        result = cluster.run_command("admin", "overrides")
        print(f"exit code {result.returncode}: {result.stdout!r} {result.stderr!r}")
        cluster.signal_node("relay-0", signal.SIGCONT)
        wait_until(lambda: list_forced_creators(cluster) == [7], 30, "the merged override")
        return result.returncode == 0 and not result.stderr and "force-black" not in result.stdout


if __name__ == "__main__":
    run_main(main)
