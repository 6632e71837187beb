"""After a pause of every relay for less than a lease, all streams are black for a whole controller outage.

A face write during the pause makes the controllers fence the lease group. They fail before the relays resume,
so no relay gets a newer delegation. The script fails if no stream has a verified frame from 5 to 8 s after
the relays resume. With --control no face is written, so there is no fence.
"""

import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import wait_for_lease_groups
from harness.summaries import format_summary, list_frames, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, xfail="strict")]


def main():
    with LocalCluster(4, 4, 4) as cluster:
        wait_for_lease_groups(cluster)
        load = Load(cluster, range(1, 5), write_interval=None if IS_CONTROL else 0.2, timeout=5)
        time.sleep(2)
        pause_time = get_time()
        for relay in cluster.list_nodes("relay"):
            cluster.signal_node(relay, signal.SIGSTOP)
        time.sleep(2)
        for controller in cluster.list_nodes("controller"):
            cluster.kill_node(controller)
        time.sleep(0.2)
        for relay in cluster.list_nodes("relay"):
            cluster.signal_node(relay, signal.SIGCONT)
        time.sleep(8)
        end_time = get_time()
        for controller in cluster.list_nodes("controller"):
            cluster.start_node(controller)
        records = load.stop_streams()
        require_verified_frames(records, 0, pause_time)
        print("5 to 8 s after the relays resumed:", format_summary(records, end_time - 3, end_time))
        return all(outcome != "ok" for _, outcome, _ in list_frames(records, end_time - 3, end_time))


if __name__ == "__main__":
    run_main(main)
