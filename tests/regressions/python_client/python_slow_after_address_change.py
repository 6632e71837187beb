"""Python clients stay offline for 8 to 10 s after a phone has changed its network.

The old network drops packets for a few seconds, and then the client gets a new address. Connections that were
started in between are bound to the old address. The Python client keeps them for its whole 10 s handshake
timeout and starts no other. The fault is a first verified frame more than 6 s after the new address works.
--control restores the link with the same address.
"""

import concurrent.futures
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.phone_link import PhoneLink
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=35, core_count=2)]


CASES = [
    (client_name, role, seconds)
    for client_name in ("cli", "python")
    for role, seconds in (("publisher", 1.5), ("viewer", 4))
]


def measure_gap(cluster, creator, link):
    client_name, role, loss_seconds = CASES[creator]
    publisher = start_stream(
        cluster, client_name, creator, 660, 2, 2, prefix=link.prefix if role == "publisher" else ()
    )
    viewer = Viewer(cluster, client_name, creator, link.prefix if role == "viewer" else ())
    time.sleep(5)
    link.configure(loss_ratio=1)
    time.sleep(loss_seconds)
    if not IS_CONTROL:
        link.set_client_address(3)
    link.configure(loss_ratio=0)
    online_time = time.monotonic()
    wait_for_exit(publisher, 40)
    viewer.wait_for_exit(15)
    gap = next(
        frame_time - online_time
        for frame_time, _, outcome in viewer.frames
        if frame_time > online_time and outcome == "verified"
    )
    print(f"{client_name} {role}: first verified frame {gap:.1f} s after the link works\n", end="")
    return gap


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        links = [PhoneLink(round_trip=0.06) for _ in CASES]
        with concurrent.futures.ThreadPoolExecutor(len(links)) as executor:
            return max(executor.map(lambda entry: measure_gap(cluster, *entry), enumerate(links))) > 6


if __name__ == "__main__":
    run_main(main)
