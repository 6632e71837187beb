"""`admin force-black --undo` fails on every attempt while controller-0 is partitioned from the cluster.

The override is set during the partition, and nothing changes it afterwards. Each command reads the outdated
list of controller-0 first, and reports that the override "was set again while this command ran".

--control: there is no partition.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.operations import run_checked
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


def main():
    with LocalCluster(2, 2, is_routed=True) as cluster:
        if not IS_CONTROL:
            cluster.set_blocked_pairs(create_pairs(["controller-0"], cluster.commands))
        time.sleep(4)
        run_checked(cluster, "admin", "force-black", 7)
        time.sleep(1)
        results = [cluster.time_command("admin", "force-black", 7, "--undo") for _ in range(4)]
        overrides = cluster.request_http("controller-1", "GET", "/v1/overrides")[1]["overrides"]
        print(*results, f"overrides: {overrides}", sep="\n")
    return bool(overrides) or any(result[0] != 0 for result in results)


if __name__ == "__main__":
    run_main(main)
