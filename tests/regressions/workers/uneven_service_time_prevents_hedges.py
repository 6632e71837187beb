"""If service times vary widely, a relay sends no hedge, so one stalled worker of an idle pool costs frames.

Every worker takes 35 ms, and 85 ms for a quarter of its attempts. One worker after another then stalls for
1 s. The script fails if a frame is black during those stalls. With --control, every attempt takes 35 ms.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=17, xfail="intermittent")]
WARM_UP_FRAME_COUNT = 280


def set_fault(cluster, name, mode, **options):
    require_condition(cluster.set_fault(name, mode, **options) in (200, 204), f"fault injection on {name}")


def set_uneven_service_time(cluster, name):
    set_fault(cluster, name, "none" if IS_CONTROL else "slow", probability=0.25, delay_ms=85)


def main():
    settings = "[worker]\nslot_count = 8\nservice_median_ms = 35\nservice_p99_ms = 36"
    with LocalCluster(1, 3, 3, settings) as cluster:
        start_publisher(cluster, 1, "--fps", 60, "--frames", 3000)
        for name in cluster.list_nodes("worker"):
            set_uneven_service_time(cluster, name)
        viewer = Viewer(cluster, "cli", 1)
        wait_until(lambda: len(viewer.frames) > WARM_UP_FRAME_COUNT, 60, f"{WARM_UP_FRAME_COUNT} frames")
        first_index, before = len(viewer.frames), viewer.count_outcomes()
        require_condition("verified" in before, f"the outcomes before the stalls: {before}")
        for name in cluster.list_nodes("worker"):
            set_fault(cluster, name, "stall")
            time.sleep(1)
            set_uneven_service_time(cluster, name)
            time.sleep(2)
        black_count = sum(outcome != "verified" for _, _, outcome in viewer.frames[first_index:])
        hedge_count = cluster.get_metrics("relay-0").get('attempts_total{kind="hedge"}')
    print(f"before the stalls: {before}; then {black_count} black frames; {hedge_count} hedges in all")
    return black_count > 0


if __name__ == "__main__":
    run_main(main)
