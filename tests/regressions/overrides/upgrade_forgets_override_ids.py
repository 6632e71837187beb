"""After an upgrade of the controllers, a repeated PUT with the same override_id sets a removed override.

The previous release stores the ID only in merged_ids.
--control: the controllers are upgraded before the first PUT, and only restart afterwards.
"""

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, find_release_binary
from harness.operations import list_forced_creators, run_checked, start_nodes
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    previous_binary = find_release_binary("c7dc7ce")

    def select_previous_release(cluster):
        for name in cluster.list_nodes("controller"):
            cluster.commands[name][0] = BINARY if IS_CONTROL else previous_binary

    with LocalCluster(2, 2, prepare_directory=select_previous_release) as cluster:
        def set_override(override_id):
            path = f"/v1/creators/42/black?override_id={override_id}"
            return cluster.request_http("controller-0", "PUT", path, timeout=10)[0]

        wait_until(lambda: set_override(1) == 200, 30, "the first PUT")
        run_checked(cluster, "admin", "force-black", 42, "--undo")
        for name in cluster.list_nodes("controller"):
            cluster.terminate_nodes([name])
            cluster.commands[name][0] = BINARY
            start_nodes(cluster, [name])
        wait_until(lambda: set_override(1) in (200, 409), 30, "the repeated PUT")
        creators = list_forced_creators(cluster)
        print("forced creators:", creators)
        wait_until(lambda: set_override(2) == 200, 30, "a PUT with a new ID")
        require_condition(list_forced_creators(cluster) == [42], "a PUT with a new ID had no effect")
    return bool(creators)


if __name__ == "__main__":
    run_main(main)
