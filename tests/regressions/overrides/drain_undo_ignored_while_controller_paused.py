"""`drain-relay --undo` exits with 0, but the relay stays drained for as long as one controller is paused.

relay-0 is drained on a healthy cluster. A controller that does not lead is paused, and the drain is removed.
The operator then drains the other relay, as in rolling maintenance, and no new stream is admitted.

--control: that controller is killed instead.
"""

import signal
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_success
from harness.summaries import format_summary, list_errors
from harness.variant import Variant

VARIANTS = [Variant(seconds=50)]


def main():
    with LocalCluster(2, 3) as cluster:
        require_success(cluster.time_command("admin", "drain-relay", "relay-0"))
        time.sleep(2)
        leader = cluster.find_leader()
        follower = [name for name in cluster.list_nodes("controller") if name != leader][-1]
        cluster.signal_node(follower, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        print(require_success(cluster.time_command("admin", "drain-relay", "relay-0", "--undo")))
        time.sleep(40)
        is_relay_ready = cluster.is_ready("relay-0")
        print("overrides:", cluster.request_http(leader, "GET", "/v1/overrides")[1]["overrides"])
        print("relay-0 is ready 40 s after the undo:", is_relay_ready)
        print(cluster.time_command("admin", "drain-relay", "relay-1"))
        load = Load(cluster, [1], frames_per_second=10, timeout=10, is_checked=is_relay_ready)
        time.sleep(2)
        records = load.stop_streams()
        print("a new stream:", format_summary(records), list_errors(records))
        return not is_relay_ready


if __name__ == "__main__":
    run_main(main)
