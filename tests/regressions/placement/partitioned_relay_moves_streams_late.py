"""The streams of a relay that was cut off from every node were black for 0.4 to 0.6 s.

The relay leaves its publishers once no worker is usable, and it sent an idle worker a canary only every
600 ms. A stream's primary is partitioned five times. The script fails if the median black period is over
350 ms. With --control the primary is paused instead.
"""

import json
import signal
import statistics
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.summaries import count_blanks, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=35)]

FRAMES_PER_SECOND = 30
SETTINGS = "[worker]\nservice_median_ms = 20\nservice_p99_ms = 30"


def set_fault(cluster, relay, is_enabled):
    if IS_CONTROL:
        cluster.signal_node(relay, signal.SIGSTOP if is_enabled else signal.SIGCONT)
    else:
        body = json.dumps({"enabled": is_enabled})
        status, _ = cluster.request_http(relay, "POST", "/debug/partition", body)
        require_condition(status == 200, f"/debug/partition of {relay} answered {status}")


def main():
    with LocalCluster(6, 12, 6, SETTINGS) as cluster:
        wait_for_lease_groups(cluster)
        load, fault_times = Load(cluster, [1], frames_per_second=FRAMES_PER_SECOND), []
        for _ in range(5):
            time.sleep(2.5)
            primary = cluster.find_relays(1)[0]
            fault_times.append(get_time())
            set_fault(cluster, primary, True)
            time.sleep(1.5)
            set_fault(cluster, primary, False)
            wait_until(lambda: cluster.find_relays(1)[0] != primary, 10, f"a move from {primary}")
        records = load.stop_streams()
        require_verified_frames(records)
        seconds = [count_blanks(records, start - 0.2, start + 1.5) / FRAMES_PER_SECOND
                   for start in fault_times]
        print("black seconds for each fault:", [round(value, 2) for value in seconds])
        return statistics.median(seconds) > 0.35


if __name__ == "__main__":
    run_main(main)
