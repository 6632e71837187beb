"""A relay that gets no CPU time for a while afterwards emits visible frames that are over 150 ms late.

For 8 s the only relay runs 5 ms in every 405. Six streams are running, and six more open meanwhile. The case
fails if a frame is visible although the relay was stopped for the first 300 ms after it was published, which
leaves 150 ms for the clients.
--until_delivery=1: it fails if any visible frame arrives more than 300 ms after it was published. That
includes frames that were in time when the relay was stopped between its last check and its write.
--control: the relay is not throttled.
"""

import os
import signal
import time
from pathlib import Path

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.load import Load
from harness.outcome import require_condition
from harness.processes import FORK, start_process
from harness.summaries import format_admissions, format_summary, list_frames, require_admission_or_refusal
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=25, core_count=2),
    Variant("--until_delivery=1", seconds=25, core_count=2, xfail="intermittent"),
]

MAX_DELAY_SECONDS = 0.3


def is_stopped(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/stat")
    return all(path.read_text().rpartition(")")[2].split()[0] == "T" for path in paths)


def throttle_process(process_id, pause_queue):
    """Put the list of (start_time, end_time) of the pauses into `pause_queue`."""
    pauses = []
    for _ in range(0 if IS_CONTROL else 20):
        os.kill(process_id, signal.SIGSTOP)
        # On a busy machine, the threads can process a frame after the signal is sent.
        while not is_stopped(process_id):
            time.sleep(0.0002)
        start_time = get_time()
        time.sleep(0.4)
        pauses.append((start_time, get_time()))
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.005)
    pause_queue.put(pauses)


def main():
    with LocalCluster(1, 3) as cluster:
        loads = [Load(cluster, range(1, 7))]
        time.sleep(2)
        pause_queue = FORK.Queue()
        start_process(throttle_process, cluster.processes["relay-0"].pid, pause_queue)
        loads.append(Load(cluster, range(7, 13), is_checked=False))
        pauses = pause_queue.get(timeout=60)
        time.sleep(3)
        records = [record for load in loads for record in load.stop_streams()]
    require_admission_or_refusal(records)
    delays = {t: delay for t, outcome, delay in list_frames(records) if outcome == "ok"}
    resume_time = pauses[-1][1] if pauses else 0
    require_condition(any(t > resume_time for t in delays), "no frame is visible after the pauses")
    late_times = [t for t, delay in delays.items() if delay > MAX_DELAY_SECONDS]
    expired_count = sum(start < t < end - MAX_DELAY_SECONDS for t in late_times for start, end in pauses)
    print(
        f"{format_summary(records)}; {format_admissions(records)}; the latest visible frame took "
        f"{max(delays.values()):.2f} s; {expired_count} visible frames had expired before the relay read them"
    )
    return bool(late_times) if get_option("until_delivery", 0) else expired_count > 0


if __name__ == "__main__":
    run_main(main)
