"""`admin force-black --undo` prints "was not set" for an override that was set and that it has removed
itself.

A relay has just been killed, so the removal waits for its lease. controller-0 is killed during that wait.

--control: controller-0 keeps running.
"""

import threading
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_success
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with LocalCluster(3, 3) as cluster:
        require_success(cluster.time_command("admin", "force-black", 1))
        time.sleep(4)
        cluster.kill_node("relay-0")
        if not IS_CONTROL:
            threading.Timer(1, cluster.kill_node, ["controller-0"]).start()
        result = require_success(cluster.time_command("admin", "force-black", 1, "--undo"))
        print("admin force-black 1 --undo:", result)
        return "was not set" in result[2]


if __name__ == "__main__":
    run_main(main)
