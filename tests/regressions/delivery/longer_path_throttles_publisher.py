"""After a change to a network with a longer round trip, a publisher drops frames on an unlimited uplink.

The C++ and the Python client each publish on a link with a round trip of 30 ms, and then get a new address
and a round trip of 600 ms, as on a satellite link. The script fails if over 10% of the frames that they
publish 7 to 17 s after the change are black.
--round_trip=SECONDS replaces the 600 ms.
With --control the round trip is that long from the start, and only the address changes.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.phone_link import PhoneLink
from harness.variant import Variant

VARIANTS = [Variant(seconds=35), Variant("--round_trip=0.8", seconds=35, xfail="intermittent")]


LONG_ROUND_TRIP, FRAME_COUNT, MEASURED_FRAME_COUNT = get_option("round_trip", 0.6), 600, 300


def main():
    with create_cluster() as cluster:
        time.sleep(2)
        streams = {}
        for creator, client_name in enumerate(("cli", "python"), 1):
            link = PhoneLink(round_trip=LONG_ROUND_TRIP if IS_CONTROL else 0.03)
            publisher = start_stream(cluster, client_name, creator, FRAME_COUNT, 4, 3, prefix=link.prefix)
            streams[client_name] = publisher, Viewer(cluster, "cli", creator)
            time.sleep(3)
            link.configure(round_trip=LONG_ROUND_TRIP)
            link.set_client_address(3)
        black_counts = {}
        for client_name, (publisher, viewer) in streams.items():
            require_condition(publisher.wait(60) == 0, f"the {client_name} publisher failed")
            viewer.wait_for_exit(10)
            require_condition(len(viewer.frames) == FRAME_COUNT, f"the viewer of {client_name} lacks frames")
            black_counts[client_name] = sum(
                outcome != "verified" for _, _, outcome in viewer.frames[-MEASURED_FRAME_COUNT:]
            )
    print(f"black frames among the last {MEASURED_FRAME_COUNT}: {black_counts}")
    return max(black_counts.values()) > MEASURED_FRAME_COUNT / 10


if __name__ == "__main__":
    run_main(main)
