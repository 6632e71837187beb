"""On workers of two speeds, streams that start together are admitted and then shed for good, without any
failure.

Three workers take 10 ms and three take 40 ms (`worker --slowdown 4`). Five streams run; 29 more then ask for
admission together. The script fails if an admitted stream has more than 10% black frames in the next 15 s.
With --control all six workers take 16 ms, which is the same capacity.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import count_blanks, format_summary, require_admission_or_refusal
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=3)]


SETTINGS = "[worker]\nslot_count = 2\nservice_median_ms = 10\nservice_p99_ms = 14"


def set_slowdowns(cluster):
    for index, name in enumerate(cluster.list_nodes("worker")):
        cluster.commands[name] += ["--slowdown", "1.6" if IS_CONTROL else "4" if index >= 3 else "1"]


def main():
    with LocalCluster(2, 6, 3, SETTINGS, prepare_directory=set_slowdowns) as cluster:
        time.sleep(3)
        first_load = Load(cluster, range(1, 6))
        time.sleep(6)
        print("before:", cluster.run_command("status").stdout.split("streams:")[1].split("admission:")[0])
        surge_time = get_time()
        later_load = Load(cluster, range(6, 35), process_count=2, timeout=4, is_checked=False)
        time.sleep(15)
        print("after:", cluster.run_command("status").stdout.split("streams:")[1].split("admission:")[0])
        later_load.stop_event.set()
        first_records = first_load.stop_streams()
        records = [r for r in first_records + later_load.stop_streams() if r.admission_time]
    print("first streams:", format_summary(first_records, surge_time))
    print("all streams:  ", format_summary(records, surge_time))
    print("black frames of each admitted stream:", sorted(count_blanks([r]) for r in records))
    require_admission_or_refusal(records)
    return any(count_blanks([r]) > len(r.publish_times) / 10 for r in records)


if __name__ == "__main__":
    run_main(main)
