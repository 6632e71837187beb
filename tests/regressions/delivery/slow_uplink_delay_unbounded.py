"""The C++ publisher does not bound the delay on a slow uplink.

Eight `publish --synthetic` streams (369 kB/s) each have their own link with a 40 ms round trip. After 3 s
each uplink falls to 40 kB/s with a 2 s buffer. The connections that the publisher has left go on sending
their backlog, and starve the new one. The fault is a frame that reaches the viewer more than 12 s late, or no
report of the rate in 32 s.
--control leaves the uplink fast. --python uses the Python publisher.
"""

import concurrent.futures
import sys
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.phone_link import PhoneLink
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=45, core_count=3),
    Variant("--python", seconds=45, core_count=3),
]


MAX_DELAY_SECONDS = 12
FRAME_COUNT = 35 * 30


def measure_stream(cluster, creator, link):
    publisher = start_stream(
        cluster, "python" if "--python" in sys.argv else "cli", creator, FRAME_COUNT, prefix=link.prefix
    )
    start_time, viewer = time.monotonic(), Viewer(cluster, "cli", creator)
    time.sleep(3)
    if not IS_CONTROL:
        link.configure(uplink_rate=40_000, queue_seconds=2)
    exit_code, messages = wait_for_exit(publisher, 100)
    viewer.wait_for_exit(10)
    delays = [
        (receive_time - start_time - sequence / 30, outcome)
        for receive_time, sequence, outcome in viewer.frames
    ]
    report_count = messages.count("the uplink carries")
    print(
        f"creator {creator}: exit code {exit_code}, {report_count} rate reports, "
        f"maximum delay {max(delays)[0]:.1f} s, "
        f"of a visible frame {max(delay for delay, outcome in delays if outcome == 'verified'):.1f} s"
    )
    return max(delays)[0] > MAX_DELAY_SECONDS or (report_count == 0 and not IS_CONTROL)


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        links = [PhoneLink(round_trip=0.04) for _ in range(8)]
        with concurrent.futures.ThreadPoolExecutor(len(links)) as executor:
            return any(list(executor.map(lambda entry: measure_stream(cluster, *entry), enumerate(links, 1))))


if __name__ == "__main__":
    run_main(main)
