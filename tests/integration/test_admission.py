"""Admission (P5) on a real cluster whose pool has room for only a few streams."""
import time

import pytest

from cluster import wait_until
from controller_support import (list_admin_records, read_black_reasons, start_admitted_publisher,
                                start_publisher, wait_for_output)

# 4 workers with 6 slots of 40 ms serve 600 frames/s. The admission limit is 480: four streams of 104.
SETTINGS = "[worker]\nslot_count = 6\nservice_median_ms = 40\nservice_p99_ms = 40"
FRAME_RATE = 104
STREAM_LIMIT = 4


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(relays=4, workers=4, settings=SETTINGS)


def run_surge(cluster, creators):
    """Start all publishers at once, and return the admitted ones by creator."""
    publishers = {creator: start_publisher(cluster, creator, "--fps", FRAME_RATE) for creator in creators}
    admitted = {}
    for creator, publisher in publishers.items():
        line = publisher.stderr.readline()
        if line.startswith("publishing stream"):
            admitted[creator] = publisher
        else:
            assert "NO_CAPACITY" in line and "worker pool is full" in line
    return admitted


def test_surge_stops_at_the_limit_and_released_capacity_is_reusable(small_cluster):
    publishers = run_surge(small_cluster, range(1, 17))
    assert len(publishers) == STREAM_LIMIT
    _, publisher = publishers.popitem()
    publisher.terminate()
    assert publisher.wait(10) == 0
    leader = small_cluster.find_leader()
    wait_until(lambda: leader.get_json("/v1/status")["stream_count"] == STREAM_LIMIT - 1, timeout=1)
    assert len(run_surge(small_cluster, range(21, 25))) == 1


def test_surge_during_a_change_of_leader_does_not_over_admit(small_cluster):
    earlier = run_surge(small_cluster, [1, 2])
    small_cluster.find_leader().kill()
    later = run_surge(small_cluster, range(3, 17))
    assert (len(earlier), len(later)) == (2, STREAM_LIMIT - 2)
    streams = list_admin_records(small_cluster, "streams")
    assert {int(stream["creator_id"]) for stream in streams} == {*earlier, *later}


def test_stream_resumes_at_full_capacity_after_losing_both_relays(small_cluster):
    publishers = run_surge(small_cluster, range(1, 7))
    stream = list_admin_records(small_cluster, "streams")[0]
    lost_relays = {stream["primary"], stream["standby"]}
    # Pausing first keeps the leader from replacing one relay before the other is lost.
    for action in ("pause", "kill"):
        for name in lost_relays:
            getattr(small_cluster.get_node(name), action)()
    wait_for_output(small_cluster, stream["creator_id"], None)
    resumed = list_admin_records(small_cluster, "streams")[0]
    assert resumed["stream_id"] == stream["stream_id"] and resumed["primary"] not in lost_relays
    assert [publisher.poll() for publisher in publishers.values()] == [None] * STREAM_LIMIT
    assert not run_surge(small_cluster, [20])


def test_newest_streams_are_black_while_capacity_is_lost(small_cluster):
    for creator in range(1, STREAM_LIMIT + 1):
        start_admitted_publisher(small_cluster, creator, "--fps", FRAME_RATE)
    for worker in small_cluster.workers[:2]:
        worker.kill()
    wait_for_output(small_cluster, 3, "shed")
    assert read_black_reasons(small_cluster, 4) == {"shed"}
    wait_for_output(small_cluster, 2, None)
    for worker in small_cluster.workers[:2]:
        worker.start()
    leader = small_cluster.find_leader()
    wait_until(lambda: leader.get_json("/v1/status")["healthy_worker_count"] == 4)
    start_time = time.monotonic()
    wait_for_output(small_cluster, 4, None)
    assert time.monotonic() - start_time < 3
