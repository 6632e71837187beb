"""A relay that lacks CPU time (P5): busy processes share its core until it notices."""
import contextlib
import os
import time
from pathlib import Path

import pytest

from cluster import start_child, wait_until
from controller_support import start_admitted_publisher, wait_for_output
from wire_client import Connection, ServerError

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
        if relay.get_metric("relay_overloads_total") > 0:
            return competitors
    raise AssertionError(f"{relay} sheds nothing with {MAX_COMPETITOR_COUNT} competing processes")


def start_recording(cluster, creator, path):
    with path.open("w") as output:
        cluster.start_command("subscribe", "--creator", creator, "--format", "json", stdout=output)
    wait_until(path.read_text, description=f"output of creator {creator}")


def test_relay_without_cpu_time_sheds_its_newest_streams_and_recovers(start_cluster, tmp_path):
    cluster = start_cluster(relays=1)
    relay, leader = cluster.relays[0], cluster.find_leader()
    token = cluster.issue_token("publish", 20)
    publishers = [start_admitted_publisher(cluster, creator, *SCENE_ARGUMENTS) for creator in CREATORS]
    oldest_path, newest_path = tmp_path / "oldest.jsonl", tmp_path / "newest.jsonl"
    start_recording(cluster, CREATORS[0], oldest_path)
    start_recording(cluster, CREATORS[-1], newest_path)

    competitors = start_competitors_until_overload(cluster, relay)
    wait_until(lambda: '"shed"' in newest_path.read_text(), description="a shed frame of the newest stream")
    # One request without retries, which could outlast the shortage.
    with contextlib.closing(Connection(cluster, leader.address)) as connection:
        connection.send_proto("AdmitRequest", request_id=1, token=token, creator_id=20, frames_per_second=240,
                              bytes_per_second=1e6)
        with pytest.raises(ServerError, match="NO_CAPACITY|UNAVAILABLE"):
            connection.receive_message("PlacementResponse")

    for competitor in competitors:
        competitor.kill()
    for creator in CREATORS:
        wait_for_output(cluster, creator, None)
    wait_until(lambda: relay.get_metric("relay_shed_frames_per_second") == 0)
    assert '"shed"' not in oldest_path.read_text()
    assert [publisher.poll() for publisher in publishers] == [None] * len(CREATORS)
    assert leader.get_metric("quarantines_total") == 0
