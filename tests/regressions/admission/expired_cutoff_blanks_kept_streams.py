"""When the controllers fail during a shortage, the streams that were kept lose frames.

Half of the workers are killed, and the newest streams are shed. The controllers are then killed. The
script fails if the streams that were intact lose more than 1% of their frames afterwards.
--previous=PATH: the controllers run that release instead, and are not killed.
--control: the controllers are not killed.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.load import Load
from harness.outcome import require_condition
from harness.summaries import count_blanks, format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, core_count=2)]
SETTINGS = "[worker]\nslot_count = 4\nservice_median_ms = 25\nservice_p99_ms = 30"


def main():
    previous_binary = get_option("previous", "")

    def select_release(cluster):
        for name in cluster.list_nodes("controller") if previous_binary else []:
            cluster.commands[name][0] = previous_binary

    with LocalCluster(3, 4, 3, SETTINGS, prepare_directory=select_release) as cluster:
        time.sleep(3)
        load = Load(cluster, range(1, 13), timeout=3, is_checked=False)
        time.sleep(3)
        for name in cluster.list_nodes("worker")[2:]:
            cluster.kill_node(name)
        time.sleep(9)
        fault_time = get_time()
        for name in [] if IS_CONTROL or previous_binary else cluster.list_nodes("controller"):
            cluster.kill_node(name)
        time.sleep(20)
        end_time = get_time()
        records = sorted((r for r in load.stop_streams() if r.admission_time), key=lambda r: r.stream_id)
    kept_records = [r for r in records if count_blanks([r], fault_time - 4, fault_time) < 3]
    print("black frames before:", [count_blanks([r], fault_time - 4, fault_time) for r in records])
    print("black frames after: ", [count_blanks([r], fault_time, end_time) for r in records])
    require_condition(0 < len(kept_records) < len(records), f"{len(kept_records)} streams were intact")
    print("kept streams:", format_summary(kept_records, fault_time, end_time))
    frame_count = len(list_frames(kept_records, fault_time, end_time))
    return count_blanks(kept_records, fault_time, end_time) > frame_count / 100


if __name__ == "__main__":
    run_main(main)
