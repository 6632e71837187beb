"""`publish` gets a final NO_CAPACITY from an idle pool for 5 s after an outage of the controllers.

Streams fill the pool, the controllers and the store are killed, the streams end, and those nodes restart.
The script fails if a new stream is then refused because the pool is full. With --control the streams end
before the outage. --max_seconds=N also fails if the admission comes over N s after the restart.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.load import Load
from harness.operations import kill_nodes, start_nodes_without_waiting, wait_for_lease_groups
from harness.outcome import require_condition
from harness.summaries import require_admission_or_refusal
from harness.variant import Variant

VARIANTS = [Variant(seconds=30), Variant("--max_seconds=5", seconds=30, xfail="intermittent")]
MAX_SECONDS = get_option("max_seconds", 0)
SETTINGS = "worker.slot_count = 2\nworker.service_median_ms = 20\nworker.service_p99_ms = 25"


def main():
    with LocalCluster(3, 3, settings=SETTINGS) as cluster:
        wait_for_lease_groups(cluster)
        nodes = cluster.list_nodes("controller") + cluster.list_nodes("store")
        load = Load(cluster, range(1, 11), timeout=3, is_checked=False)
        time.sleep(2)
        if not IS_CONTROL:
            kill_nodes(cluster, nodes)
        records = load.stop_streams()
        require_admission_or_refusal(records)
        admitted_count = sum(bool(record.admission_time) for record in records)
        require_condition(2 < admitted_count < len(records), f"{admitted_count} streams do not fill the pool")
        time.sleep(1)
        kill_nodes(cluster, nodes if IS_CONTROL else [])
        restart_time = get_time()
        start_nodes_without_waiting(cluster, nodes)
        refusals = []
        while get_time() < restart_time + 20:
            result = cluster.run_command("publish", "--creator", "100", "--synthetic", "--frames", "2",
                                         "--fps", "60", "--columns", "1", "--rows", "1")
            if result.returncode == 0:
                break
            if "NO_CAPACITY" in result.stderr:
                refusals.append(result.stderr.strip())
            time.sleep(0.2)
        require_condition(result.returncode == 0, f"no stream was admitted within 20 s: {result.stderr}")
        print(f"the first stream was admitted {get_time() - restart_time:.1f} s after the restart, "
              f"after {len(refusals)} refusals", *refusals[-1:])
        return bool(refusals) or 0 < MAX_SECONDS < get_time() - restart_time


if __name__ == "__main__":
    run_main(main)
