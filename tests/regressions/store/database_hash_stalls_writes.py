"""The members' periodic comparison of database hashes blocks all writes of a healthy store with many faces.

The case fails if a face write takes over 0.5 s, with no fault and no other load.
--face-count=1000000: runs the case, which then takes about 200 s. Without this option it is skipped.
--control: the store has 1,000 faces.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import import_faces, put_first_face
from harness.outcome import skip_unless
from harness.variant import Variant

VARIANTS = [Variant(seconds=1, xfail="intermittent")]
FACE_COUNT = 1000 if IS_CONTROL else get_option("face-count", 0)


def main():
    skip_unless(FACE_COUNT > 0, "--face-count=1000000")
    with LocalCluster(2, 2) as cluster:
        start_time = get_time()
        import_faces(cluster, range(10**6, 10**6 + FACE_COUNT))
        database_mib = cluster.get_metrics("store-0")["store_database_bytes"] / 2**20
        print(f"import: {get_time() - start_time:.0f} s; database: {database_mib:.0f} MiB")
        time.sleep(5)
        start_time, durations = get_time(), []
        while get_time() < start_time + get_option("seconds", 100):
            write_time = get_time()
            status = put_first_face(cluster, "controller-0", len(durations) + 1)
            durations.append(get_time() - write_time)
            if durations[-1] > 0.2 or status != 200:
                print(f"at {write_time - start_time:.1f} s: status {status} after {durations[-1]:.2f} s")
            time.sleep(0.05)
        print(f"{len(durations)} writes; median {sorted(durations)[len(durations) // 2]:.3f} s")
        for name in cluster.list_nodes("controller") + cluster.list_nodes("store"):
            print(name, cluster.read_log(name, 3)[-700:])
        return max(durations) > 0.5


if __name__ == "__main__":
    run_main(main)
