"""A leader without a majority replaces a standby that has the face by one that cannot load it.

Both followers are killed. A stream's standby is paused for 2 s and recovers. Later its primary gets SIGTERM,
and the stream is black (`no_face`) until a second controller returns. With --control, the leader is killed
too.
"""

import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


def main():
    with LocalCluster(6, 4) as cluster:
        time.sleep(4)
        load = Load(cluster, [1], frames_per_second=15)
        time.sleep(2)
        (primary, standby), leader = cluster.find_relays(1), cluster.find_leader()
        killed_names = [name for name in cluster.list_nodes("controller") if name != leader or IS_CONTROL]
        for name in killed_names:
            cluster.kill_node(name)
        time.sleep(5)
        cluster.signal_node(standby, signal.SIGSTOP)
        time.sleep(2)
        cluster.signal_node(standby, signal.SIGCONT)
        time.sleep(8)
        drain_time = get_time()
        cluster.terminate_nodes([primary])
        time.sleep(10)
        return_time = get_time()
        for name in killed_names:
            cluster.start_node(name)
        time.sleep(5)
        records = load.stop_streams()
    print("before the drain:", format_summary(records, 0, drain_time))
    print("from the drain until the controllers return:", format_summary(records, drain_time, return_time))
    return count_blanks(records, drain_time, return_time) > 15


if __name__ == "__main__":
    run_main(main)
