"""Streams that the leader shed stay black throughout an outage of the controllers, although all workers are
back.

All workers are paused for 3 s. After 2 s of that, the controllers are killed. The script fails if more than
1% of the frames published from 5 s to 25 s after the workers' return are black.
With --control the controllers are killed 2 s before the pause instead.
"""

import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, core_count=2)]


def main():
    with LocalCluster(3, 4) as cluster:
        time.sleep(3)
        load = Load(cluster, range(1, 7), timeout=40)
        time.sleep(4)
        controllers = cluster.list_nodes("controller")

        def kill_controllers():
            for name in controllers:
                cluster.kill_node(name)

        if IS_CONTROL:
            kill_controllers()
            time.sleep(2)
        for name in cluster.list_nodes("worker"):
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(2)
        kill_controllers()
        time.sleep(1)
        for name in cluster.list_nodes("worker"):
            cluster.signal_node(name, signal.SIGCONT)
        return_time = get_time()
        time.sleep(25)
        end_time = get_time()
        print(
            "healthy workers of each relay:",
            [
                value
                for relay in cluster.list_nodes("relay")
                for key, value in cluster.get_metrics(relay).items()
                if key.startswith("healthy_workers")
            ],
        )
        for name in controllers:
            cluster.start_node(name)
        cluster.wait_until_ready()
        time.sleep(6)
        records = load.stop_streams()
    print("5 s to 25 s after the workers' return:", format_summary(records, return_time + 5, end_time))
    print("after the controllers' restart:       ", format_summary(records, end_time))
    return (
        count_blanks(records, return_time + 5, end_time)
        > len(list_frames(records, return_time + 5, end_time)) / 100
    )


if __name__ == "__main__":
    run_main(main)
