"""A relay that lacks CPU time (P5): busy processes share its core until it notices."""
import os
import time
from pathlib import Path

from cluster import start_child, wait_until
from controller_support import read_black_reasons, start_admitted_publisher, start_publisher, wait_for_output

CREATORS = range(1, 7)
# Frames of 0.5 MB, so that a few streams are a load that a share of one core cannot carry.
SCENE_ARGUMENTS = ("--columns", 64, "--rows", 32)
MAX_COMPETITOR_COUNT = 40


def start_competitors_until_overload(cluster, relay):
    """Return the competing processes. Their number depends on the speed of the machine."""
    core = max(os.sched_getaffinity(0))
    for thread in Path(f"/proc/{relay.pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})
        os.setpriority(os.PRIO_PROCESS, int(thread.name), min(os.nice(0) + 5, 19))
    competitors = []
    while len(competitors) < MAX_COMPETITOR_COUNT:
        competitors.append(start_child(["taskset", "--cpu-list", core, "sha256sum", "/dev/zero"]))
        cluster.processes.append(competitors[-1])
        time.sleep(0.7)
        if relay.get_metric("relay_shed_frames_per_second") > 0:
            return competitors
    raise AssertionError(f"{relay} sheds nothing with {MAX_COMPETITOR_COUNT} competing processes")


def test_relay_without_cpu_time_sheds_its_newest_streams_and_recovers(start_cluster):
    cluster = start_cluster(relays=1)
    relay = cluster.relays[0]
    publishers = [start_admitted_publisher(cluster, creator, *SCENE_ARGUMENTS) for creator in CREATORS]
    wait_for_output(cluster, CREATORS[-1], None)

    competitors = start_competitors_until_overload(cluster, relay)
    wait_for_output(cluster, CREATORS[-1], "shed")
    assert "shed" not in read_black_reasons(cluster, CREATORS[0], frame_count=30)
    assert "NO_CAPACITY" in start_publisher(cluster, 20, "--fps", 120).stderr.readline()

    for competitor in competitors:
        competitor.kill()
    for creator in CREATORS:
        wait_for_output(cluster, creator, None)
    wait_until(lambda: relay.get_metric("relay_shed_frames_per_second") == 0)
    assert [publisher.poll() for publisher in publishers] == [None] * len(CREATORS)
    assert cluster.find_leader().get_metric("quarantines_total") == 0
