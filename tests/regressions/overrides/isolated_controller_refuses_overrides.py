"""quarantine-worker, drain-worker and drain-relay fail with "none of the connected ... is named" while
controller-0 is cut off.

controller-0 reaches no other node, but the administrator still reaches it. The other two controllers and the
store work, and the nodes are connected to them.

--control: controller-0 is killed instead.
"""

import json
import time

from harness.case import run_main
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=50)]


def main():
    with LocalCluster(3, 4, is_routed=True) as cluster:
        if IS_CONTROL:
            cluster.kill_node("controller-0")
        else:
            cluster.set_blocked_pairs(
                create_pairs(["controller-0"], [name for name in cluster.commands if name != "controller-0"])
            )
        time.sleep(40)  # A controller drops a silent connection after 30 s.
        workers = json.loads(cluster.run_command("admin", "workers", "--json").stdout)
        print("admin workers:", [(worker["name"], worker["state"]) for worker in workers])
        results = [
            cluster.time_command("admin", *arguments)
            for arguments in (
                ("quarantine-worker", "worker-0"),
                ("drain-worker", "worker-1"),
                ("drain-relay", "relay-0"),
            )
        ]
        print(*results, sep="\n")
        return any(result[0] != 0 for result in results)


if __name__ == "__main__":
    run_main(main)
