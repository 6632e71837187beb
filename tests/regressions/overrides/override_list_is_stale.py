"""`admin overrides` exits with 0 and contradicts changes that were acknowledged before it started.

The leader is cut off from the other nodes, but not from the administrator. Creator 1's `force-black` is
removed, and creator 2 is forced. The list then shows creator 1, who is visible, and omits creator 2.

--control: no partition.
"""

import json

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.operations import run_checked, wait_for_admission
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=12)]


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        wait_for_admission(cluster)
        run_checked(cluster, "admin", "force-black", 1)
        leader = cluster.find_leader()
        if not IS_CONTROL:
            cluster.set_blocked_pairs(create_pairs([leader], cluster.commands))
        print(run_checked(cluster, "admin", "force-black", 1, "--undo"))
        print(run_checked(cluster, "admin", "force-black", 2))
        start_time, stale_count = get_time(), 0
        while get_time() < start_time + 10:
            result = cluster.run_command("admin", "overrides", "--json")
            require_condition(result.returncode == 0 or not IS_CONTROL, result.stderr)
            if result.returncode == 0:
                creators = [int(entry["target"]) for entry in json.loads(result.stdout)]
                if creators == [2]:
                    break
                stale_count += 1
                if stale_count == 1:
                    print(f"the list has the creators {creators}, expected [2]")
        print(f"leader {leader}: {stale_count} stale lists in {get_time() - start_time:.1f} s")
        return stale_count > 0


if __name__ == "__main__":
    run_main(main)
