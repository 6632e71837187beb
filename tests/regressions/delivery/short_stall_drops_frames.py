"""A stall of under 4 s blanks frames on an uplink that is several times faster than the stream.

Each publisher sends 369 kB/s over an uplink of 1,250 kB/s (10 Mbit/s) with a 40 ms round trip. The link holds
all packets for 3.5 s and loses none. While the backlog drains, both publishers take it for a standing queue,
reset the connection and send the remaining frames as `expired`. --control leaves the stall out. --unlimited
keeps the stall and removes the rate limit.
"""

import sys
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.phone_link import PhoneLink
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=2)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        expired_count = 0
        for creator, client_name in enumerate(("cli", "python"), 1):
            link = PhoneLink(
                round_trip=0.04, uplink_rate=0 if "--unlimited" in sys.argv else 1_250_000, queue_seconds=10
            )
            publisher = start_stream(cluster, client_name, creator, 360, prefix=link.prefix)
            viewer = Viewer(cluster, "cli", creator)
            time.sleep(4)
            if not IS_CONTROL:
                link.configure(stall_end_time=time.monotonic() + 3.5)
            exit_code, messages = wait_for_exit(publisher, 40)
            viewer.wait_for_exit(10)
            print(
                f"{client_name}: exit code {exit_code}, {viewer.count_outcomes()}, "
                f"{messages.splitlines()[:-1]}"
            )
            require_condition(
                len(viewer.frames) == 360 and viewer.count_outcomes().get("verified", 0) > 90,
                "the viewer lacks frames, or under 3 s of them are verified",
            )
            expired_count += viewer.count_outcomes().get("expired", 0)
        return expired_count > 0


if __name__ == "__main__":
    run_main(main)
