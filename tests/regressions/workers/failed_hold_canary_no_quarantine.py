"""With `witness`, a worker that answers the canaries of held frames wrongly keeps receiving frames.

For 8 s a proxy flips one bit in worker-0's answer to a canary that follows a held frame, at most once a
second. The script fails if worker-0 receives a real frame more than 2 s after its first wrong answer without
a pause of 1.5 s in between (a quarantine lasts 1.6 s). With --control the proxy corrupts the periodic
canaries instead.
"""

import struct
import threading
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.processes import FORK
from harness.summaries import format_summary
from harness.variant import Variant
from harness.worker_proxy import ATTEMPT_HEADER_BYTES, CANARY_ID_BIT, start_worker_proxy

VARIANTS = [Variant(seconds=20, core_count=2)]


def main():
    is_faulty, events = FORK.Event(), FORK.SimpleQueue()
    frame_times, failure_times, last_corruption_time = [], [], 0

    def observe_dispatch(body):
        if not struct.unpack_from("<Q", body, 8)[0] & CANARY_ID_BIT:
            events.put((False, get_time()))

    def rewrite_result(body, _dispatch_time):
        nonlocal last_corruption_time
        attempt_id, stream_id = struct.unpack_from("<QQ", body)
        is_periodic = bool(attempt_id & CANARY_ID_BIT)
        is_selected = (
            stream_id & CANARY_ID_BIT and is_periodic == IS_CONTROL and len(body) > ATTEMPT_HEADER_BYTES
        )
        if is_selected and is_faulty.is_set() and get_time() > last_corruption_time + 1:
            last_corruption_time = get_time()
            body[-1] ^= 1
            events.put((True, get_time()))

    def collect_events():
        for is_failure, event_time in iter(events.get, None):
            (failure_times if is_failure else frame_times).append(event_time)

    def prepare(cluster):
        return start_worker_proxy(cluster, "worker-0", rewrite_result, observe_dispatch)

    settings = 'verifier = "witness"\n[worker]\nservice_median_ms = 10\nservice_p99_ms = 14'
    with LocalCluster(2, 6, 3, settings, prepare_directory=prepare) as cluster:
        time.sleep(2)
        load = Load(cluster, range(1, 9))
        threading.Thread(target=collect_events, daemon=True).start()
        time.sleep(3)
        is_faulty.set()
        time.sleep(8)
        is_faulty.clear()
        end_time = get_time()
        quarantine_counts = [
            cluster.get_metrics(relay).get('worker_quarantines_total{worker="worker-0"}')
            or sum(
                value
                for key, value in cluster.get_metrics(relay).items()
                if key.startswith("worker_quarantines_total") and "worker-0" in key
            )
            for relay in cluster.list_nodes("relay")
        ]
        records = load.stop_streams()
    if not failure_times or end_time - failure_times[0] < 4:
        raise RuntimeError(f"worker-0 failed {len(failure_times)} canaries, expected one in the first 4 s")
    require_condition(
        frame_times and frame_times[0] < failure_times[0], "worker-0 received no frame before its fault"
    )
    times = [failure_times[0]] + [t for t in frame_times if failure_times[0] < t < end_time] + [end_time]
    longest_pause = max(
        later - earlier for earlier, later in zip(times, times[1:]) if earlier <= failure_times[0] + 2
    )
    late_count = sum(t > failure_times[0] + 2 for t in times[:-1])
    print(
        f"{len(failure_times)} wrong canaries; {late_count} real frames over 2 s after the first; "
        "longest pause that began "
        f"within 2 s: {longest_pause:.2f} s; quarantines on each relay: {quarantine_counts}; "
        f"{format_summary(records)}"
    )
    return late_count > 0 and longest_pause < 1.5


if __name__ == "__main__":
    run_main(main)
