"""One `admin force-black --undo` is applied twice, and removes a later, acknowledged force-black.

controller-0 cannot reach the other controllers. The undo commits there, and the creator becomes visible. A
second force-black then succeeds. The script fails if that override is gone after the undo has exited.
--case=relay: no partition; a relay is killed, and controller-0 is paused while the undo waits for that
relay's lease.
--control: without the partition or the pause.
"""

import signal
import subprocess
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=30), Variant("--case=relay", seconds=30)]


IS_RELAY_CASE = get_option("case", "partition") == "relay"


def list_overrides(cluster):
    return cluster.request_http("controller-1", "GET", "/v1/overrides")[1]["overrides"]


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        require_condition(
            cluster.time_command("admin", "force-black", 1)[0] == 0, "the first force-black failed"
        )
        if IS_RELAY_CASE:
            cluster.kill_node(
                next(name for name in cluster.list_nodes("relay") if name not in cluster.find_relays(1))
            )
        elif not IS_CONTROL:
            cluster.set_blocked_pairs(create_pairs(["controller-0"], ["controller-1", "controller-2"]))
        time.sleep(0.3)
        start_time = get_time()
        undo = subprocess.Popen(
            cluster.create_command("admin", "force-black", 1, "--undo"), text=True, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        wait_until(
            lambda: not list_overrides(cluster) and subscriber.count_outcomes(start_time)["face"],
            4,
            "the undo's effect",
        )
        print(f"{get_time() - start_time:.1f} s: the override list is empty and the creator is visible")
        if IS_RELAY_CASE and not IS_CONTROL:
            cluster.signal_node("controller-0", signal.SIGSTOP)
        result = cluster.time_command("admin", "force-black", 1)
        require_condition(result[0] == 0, f"the second force-black failed: {result}")
        print(
            f"{get_time() - start_time:.1f} s: second force-black {result}; "
            f"overrides {list_overrides(cluster)}"
        )
        output = undo.communicate(timeout=30)[0].strip()
        print(f"{get_time() - start_time:.1f} s: the undo exits with {undo.returncode}: {output}")
        time.sleep(4)
        outcomes, overrides = subscriber.count_outcomes(get_time() - 3), list_overrides(cluster)
        print(f"afterwards: overrides {overrides}, frames {dict(outcomes)}")
        require_condition(
            outcomes["face"] + outcomes["forced"] > 30, "the subscriber received too few frames"
        )
        return outcomes["face"] > 0 or not overrides


if __name__ == "__main__":
    run_main(main)
