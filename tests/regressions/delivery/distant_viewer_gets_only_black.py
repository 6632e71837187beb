"""A distant viewer of large frames reconnects in the middle of every frame and receives only black.

The link has a 250 ms round trip, no rate limit and no loss. The stream has 120 x 68 tiles (1080p, 2.1 MB) at
2 frames/s. TCP slow start needs about eight round trips for the first frame. Both subscribers count only
complete messages as signs of life, so they replace the connection before the frame is complete, and the new
one starts slowly again. The fault is that under half of the last 20 frames are verified. --control uses a 20
ms round trip.
"""

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import wait_for_admission
from harness.phone_link import PhoneLink
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=25, core_count=3),
    Variant("--round-trip=0.4", seconds=25, core_count=2, xfail="intermittent"),
]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        links = [
            PhoneLink(round_trip=0.02 if IS_CONTROL else get_option("round-trip", 0.25)) for _ in range(2)
        ]
        publisher = start_publisher(
            cluster, 1, "--fps", 2, "--frames", 40, "--columns", get_option("columns", 120),
            "--rows", get_option("rows", 68),
        )
        viewers = {
            "distant cli": Viewer(cluster, "cli", 1, links[0].prefix),
            "distant python": Viewer(cluster, "python", 1, links[1].prefix),
            "local": Viewer(cluster, "cli", 1),
        }
        wait_for_exit(publisher, 60)
        verified_counts = {}
        for name, viewer in viewers.items():
            print(f"{name}: {viewer.wait_for_exit(20)}, {viewer.count_outcomes()}")
            verified_counts[name] = sum(outcome == "verified" for _, _, outcome in viewer.frames[20:])
        if verified_counts["local"] < 15:
            raise RuntimeError(
                f"the local viewer got {verified_counts['local']} of the last 20 frames, expected at least 15"
            )
        return min(verified_counts.values()) < 10


if __name__ == "__main__":
    run_main(main)
