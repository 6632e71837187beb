"""If frames normally take over 93 ms, streams that a relay shed during a brief CPU shortage stay black for
good.

Workers take 97 ms, and 12 streams use a fifth of the pool without a black frame. The relay is then throttled
with SIGSTOP until it has lowered its limit. The script fails if more than 1% of the frames are `shed` from 15
s to 25 s after the throttling has ended.
With --control the workers take 60 ms, and the relay is throttled in the same way.
"""

import os
import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import format_summary, list_frames, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=45, core_count=2)]


SERVICE_MILLISECONDS = 60 if IS_CONTROL else 97
# A pause counts as busy time only outside the wait for events. The long coalescing interval makes that
# reliable.
SETTINGS = "[relay]\ncoalescing_interval_ms = 8\n" + (
    f"[worker]\nslot_count = 32\nservice_median_ms = {SERVICE_MILLISECONDS}\n"
    f"service_p99_ms = {SERVICE_MILLISECONDS + 3}"
)


def throttle_relay(cluster):
    end_time = get_time() + 20
    while "sheds its newest streams" not in cluster.read_log("relay-0", 1000):
        if get_time() > end_time:
            raise TimeoutError("relay-0 did not lower its limit within 20 s of throttling")
        for signal_number, seconds in ((signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.005)):
            os.kill(cluster.processes["relay-0"].pid, signal_number)
            time.sleep(seconds)


def main():
    with LocalCluster(1, 6, 3, SETTINGS) as cluster:
        time.sleep(4)
        load = Load(cluster, range(1, 13))
        start_time = get_time()
        time.sleep(4)
        throttle_time = get_time()
        throttle_relay(cluster)
        recovery_time = get_time()
        time.sleep(25)
        end_time = get_time()
        print(cluster.run_command("status").stdout.split("controller ")[0])
        print(
            "relay_loop_utilization:",
            [
                round(value, 3)
                for name in cluster.list_nodes("relay")
                for key, value in cluster.get_metrics(name).items()
                if key.startswith("relay_loop_utilization")
            ],
        )
        print("a new stream:", cluster.time_command("publish", "--creator", 99, "--synthetic", "--frames", 3))
        records = load.stop_streams()
    print("before:", format_summary(records, start_time, throttle_time - 0.2))
    print(
        f"15 s to 25 s after {recovery_time - throttle_time:.1f} s of throttling:",
        format_summary(records, recovery_time + 15, end_time),
    )
    frames = list_frames(records, recovery_time + 15, end_time)
    if sum(outcome == "shed" for _, outcome, _ in frames) > len(frames) / 100:
        return True
    require_verified_frames(records, recovery_time + 15, end_time)
    return False


if __name__ == "__main__":
    run_main(main)
