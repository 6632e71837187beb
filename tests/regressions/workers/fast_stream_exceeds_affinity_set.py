"""A stream that needs more than six workers is admitted to a mostly idle pool and stays partly black.

24 healthy workers with one slot of 30 ms serve about 700 frames/s. One stream of 240 frames/s asks for
admission. The script fails if it is admitted and more than 1% of its frames are black; a refusal passes.
With --control the same load is eight streams of 30 frames/s.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import (
    count_blanks, format_admissions, format_summary, list_frames, require_admission_or_refusal,
)
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


def main():
    with LocalCluster(
        2, 24, 3, "[worker]\nslot_count = 1\nservice_median_ms = 30\nservice_p99_ms = 33"
    ) as cluster:
        time.sleep(4)
        load = (
            Load(cluster, range(1, 9))
            if IS_CONTROL
            else Load(cluster, [1], frames_per_second=240, is_checked=False)
        )
        time.sleep(15)
        print(cluster.run_command("status").stdout.split("controller ")[0])
        records = load.stop_streams()
    print(format_admissions(records), format_summary(records))
    require_admission_or_refusal(records)
    return count_blanks(records) > len(list_frames(records)) / 100


if __name__ == "__main__":
    run_main(main)
