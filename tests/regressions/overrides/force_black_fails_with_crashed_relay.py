"""Without controllers, `force-black` exits with 1 if a relay has crashed, although the creator is black.

The command cannot distinguish that relay from one behind a partition. With --control, no relay crashes.
"""

import json

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, xfail="strict")]


def main():
    with LocalCluster(3, 2) as cluster:
        relays = cluster.list_nodes("relay")
        cluster.config_path.write_text(
            f"relay_addresses = {json.dumps(list(map(cluster.get_address, relays)))}\n"
            + cluster.config_path.read_text()
        )
        wait_for_lease_groups(cluster)
        kill_nodes(cluster, cluster.list_nodes("controller") + ([] if IS_CONTROL else relays[-1:]))
        result = cluster.time_command("admin", "force-black", 1)
        print("force-black:", result)
        require_condition(
            result[0] == 0 or cluster.get_address(relays[-1]) in str(result),
            "the error does not name the crashed relay",
        )
        return result[0] != 0


if __name__ == "__main__":
    run_main(main)
