"""The first finding of the status page names a consequence of an outage instead of its cause.

With every relay killed, it is "No worker is healthy".
With --echo, every worker returns its input unchanged, and the finding blames the capacity.
--control: nothing fails.
"""

import sys
import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes
from harness.outcome import require_condition
from harness.overview import get_overview
from harness.variant import Variant

VARIANTS = [Variant(seconds=15), Variant("--echo", seconds=15)]
IS_ECHO = "--echo" in sys.argv


def main():
    with LocalCluster(2, 4) as cluster:
        leader = cluster.find_leader()
        start_publisher(cluster, 1)
        wait_until(lambda: get_overview(cluster, leader)["verdict"] == "healthy", 30, "a healthy verdict")
        if IS_ECHO and not IS_CONTROL:
            for name in cluster.list_nodes("worker"):
                require_condition(cluster.set_fault(name, "echo") == 200, f"{name} refused the fault")
        elif not IS_CONTROL:
            kill_nodes(cluster, cluster.list_nodes("relay"))
        time.sleep(8)
        findings = [finding["text"] for finding in get_overview(cluster, leader)["findings"]]
        print(*findings, sep="\n")
        require_condition(findings or IS_CONTROL, "the outage has no finding")
        return bool(findings) and ("capacity" if IS_ECHO else "No worker is healthy") in findings[0]


if __name__ == "__main__":
    run_main(main)
