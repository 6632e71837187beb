"""Without any failure, the leader moves a stream to a relay whose egress is full, and its viewers get no more
frames.

Each of two relays has egress for ten viewers, and one stream with nine viewers. Six other streams start, and
the three on the second relay end normally. The script fails if an accepted viewer then receives under 90% of
the frames in 15 s.
With --control no stream ends, so the leader moves none.
"""

import subprocess
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


VIEWER_COUNT, BYTES_PER_SECOND, MEASURED_SECONDS = 9, 375_000, 15
SETTINGS = f"[relay]\nmax_frames_per_second = 600\nmax_egress_bytes_per_second = {10 * BYTES_PER_SECOND}"


def main():
    with LocalCluster(2, 4, 3, SETTINGS) as cluster:

        def start_client(*arguments, stdout=subprocess.DEVNULL):
            return subprocess.Popen(
                cluster.create_command(*arguments), stdout=stdout, stderr=subprocess.DEVNULL,
                preexec_fn=set_parent_death_signal,
            )

        time.sleep(3)
        publishers = {}
        for creator in range(1, 9):
            publishers[creator] = start_client(
                "publish", "--creator", creator, "--synthetic", "--bytes-per-second", BYTES_PER_SECOND
            )
            wait_until(
                lambda: len(cluster.list_streams()) == creator, 15, f"the admission of creator {creator}"
            )

        def list_primaries(creators):
            return {creator: cluster.find_relays(creator)[0] for creator in creators}

        primaries = list_primaries(publishers)
        if primaries[1] == primaries[2]:
            raise RuntimeError(f"creators 1 and 2 have the same primary: {primaries}")
        paths = {
            (creator, index): cluster.directory / f"viewer-{creator}-{index}.json"
            for creator in (1, 2)
            for index in range(VIEWER_COUNT)
        }
        viewers = [
            start_client("subscribe", "--creator", creator, "--format", "json", stdout=path.open("w"))
            for (creator, _), path in paths.items()
        ]

        def count_frames():
            return [path.read_text().count("\n") for path in paths.values()]

        wait_until(lambda: min(count_frames()) > 60, 20, "60 frames for each viewer")
        for creator in range(3, 9):
            if primaries[creator] == primaries[2] and not IS_CONTROL:
                publishers[creator].terminate()
        initial_counts = count_frames()
        time.sleep(MEASURED_SECONDS)
        counts = [count - initial_count for count, initial_count in zip(count_frames(), initial_counts)]
        print(cluster.run_command("status").stdout.split("store:")[0], end="")
        print(f"primaries before: {primaries}; after: {list_primaries([1, 2])}")
        for process in viewers + list(publishers.values()):
            process.kill()
    print(f"frames of each viewer in {MEASURED_SECONDS} s, expected {30 * MEASURED_SECONDS}: {counts}")
    return min(counts) < 0.9 * 30 * MEASURED_SECONDS


if __name__ == "__main__":
    run_main(main)
