"""A relay that gets no CPU time for a while afterwards emits visible frames that are over 150 ms late.

For 8 s the only relay runs 5 ms in every 405. Six streams are running, and six more open meanwhile. The case
fails if a visible frame arrives more than 300 ms after it was published, which leaves 150 ms for the clients.
--control: the relay is not throttled.
"""

import os
import signal
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.processes import start_process
from harness.summaries import format_admissions, format_summary, list_frames, require_admission_or_refusal
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, core_count=2, xfail="intermittent")]


def throttle_process(process_id):
    for _ in range(20):
        if not IS_CONTROL:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.4)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.005)


def main():
    with LocalCluster(1, 3) as cluster:
        loads = [Load(cluster, range(1, 7))]
        time.sleep(2)
        throttle = start_process(throttle_process, cluster.processes["relay-0"].pid)
        loads.append(Load(cluster, range(7, 13), is_checked=False))
        throttle.join()
        time.sleep(3)
        records = [record for load in loads for record in load.stop_streams()]
    require_admission_or_refusal(records)
    max_delay = max(delay for _, outcome, delay in list_frames(records) if outcome == "ok")
    print(
        f"{format_summary(records)}; {format_admissions(records)}; "
        f"the latest visible frame took {max_delay:.2f} s"
    )
    return max_delay > 0.3


if __name__ == "__main__":
    run_main(main)
