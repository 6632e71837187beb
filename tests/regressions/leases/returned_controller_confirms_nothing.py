"""A controller that was down while the relays were replaced is ready, but confirms no write for
max_outage_ms.

While controller-2 is stopped, three new relays start and the three old ones stop with SIGTERM. 10 s after
controller-2 is ready again, controller-1 stops. With one controller down, a deletion must be acknowledged
within --timeout seconds.
--control: controller-2 stops only after the relays have been replaced.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import start_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=35)]


def main():
    with LocalCluster(3, 2) as cluster:
        register_face(cluster, 1)
        time.sleep(3)
        old_relays = cluster.list_nodes("relay")
        if not IS_CONTROL:
            cluster.terminate_nodes(["controller-2"])
        for index, name in enumerate(old_relays[: get_option("replaced-count", 3)]):
            start_nodes(cluster, [cluster.define_node("relay", 3 + index)])
            time.sleep(1)
            cluster.terminate_nodes([name])
            time.sleep(1)
        time.sleep(5)
        if IS_CONTROL:
            cluster.terminate_nodes(["controller-2"])
        register_face(cluster, 2)
        start_nodes(cluster, ["controller-2"])
        time.sleep(10)
        print(
            "controller-2 is ready:",
            cluster.is_ready("controller-2"),
            "\n" + cluster.run_command("status").stdout,
        )
        cluster.terminate_nodes(["controller-1"])
        result = cluster.time_command(
            "face", "delete", "--creator", 1, "--timeout", get_option("timeout", 20)
        )
        print(
            "face delete:", result, "\ncontroller-2 is ready:", cluster.is_ready("controller-2"),
            "\n" + cluster.run_command("status").stdout,
        )
    return result[0] != 0 or result[1] > 15


if __name__ == "__main__":
    run_main(main)
