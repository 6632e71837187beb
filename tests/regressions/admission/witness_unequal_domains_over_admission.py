"""With `witness` and failure domains of unequal size, admitted streams turn black although no node fails.

Three equal workers are in two failure domains (2 + 1). Every frame needs a result from the smaller domain,
but admission counts half of all slots. Six streams run first; 14 more then ask for admission. The script
fails if the first six, or the admitted streams together, lose more than 1% of their frames afterwards.
With --control the same workers are in three failure domains.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import (
    count_blanks, format_admissions, format_summary, list_frames, require_admission_or_refusal,
)
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=3)]


SETTINGS = 'verifier = "witness"\n[worker]\nslot_count = 4\nservice_median_ms = 10\nservice_p99_ms = 14'


def main():
    with LocalCluster(2, 3, 3 if IS_CONTROL else 2, SETTINGS) as cluster:
        time.sleep(3)
        first_load = Load(cluster, range(1, 7))
        start_time = get_time()
        time.sleep(5)
        admission_time, later_loads = get_time(), []
        for first_creator in range(7, 21, 2):
            later_loads.append(Load(cluster, [first_creator, first_creator + 1], timeout=3, is_checked=False))
            time.sleep(0.5)
        time.sleep(15)
        end_time = get_time()
        print(cluster.run_command("status").stdout)
        for load in later_loads:
            load.stop_event.set()
        first_records = first_load.stop_streams()
        records = first_records + [record for load in later_loads for record in load.stop_streams()]
    print("first streams, before:", format_summary(first_records, start_time, admission_time))
    print(format_admissions(records))
    print("first streams, after: ", format_summary(first_records, admission_time, end_time))
    print("all streams, after:   ", format_summary(records, admission_time, end_time))
    print("black frames of each admitted stream:", [count_blanks([r]) for r in records if r.admission_time])
    if count_blanks(first_records, start_time, admission_time) > 9:
        raise RuntimeError("the first streams lost more than 1% of their frames before the later admissions")
    require_admission_or_refusal(records)
    return any(
        count_blanks(group, admission_time, end_time)
        > len(list_frames(group, admission_time, end_time)) / 100
        for group in (first_records, records)
    )


if __name__ == "__main__":
    run_main(main)
