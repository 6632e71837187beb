"""A video worker in a cgroup of the test's own."""
import os
import re
from pathlib import Path

import pytest

from cluster import wait_until
from video_support import get_video_options


@pytest.fixture
def cpu_group():
    """The directory of a new child of this process's group, in cgroup v1 or v2."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    hierarchy = next((name for name in groups if "cpu" in name.split(",")), "")
    path = Path(f"/sys/fs/cgroup/{hierarchy}{groups[hierarchy]}") / f"privacy-relay-test-{os.getpid()}"
    try:
        path.mkdir()
    except OSError as error:
        pytest.skip(f"cannot create a cgroup: {error}")
    yield path
    wait_until(lambda: path.rmdir() is None)


# `cpu_group` comes first, so that the cluster has stopped when the group is removed.
def test_slots_follow_the_quota(cpu_group, start_cluster):
    is_v2 = (cpu_group / "cpu.max").exists()
    quota_path = cpu_group / ("cpu.max" if is_v2 else "cpu.cfs_quota_us")
    if not quota_path.exists() or len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs the cpu controller and two cores")
    cluster = start_cluster(**get_video_options())
    # `up` has divided the cores among the workers.
    settings = cluster.config_path.read_text()
    cluster.config_path.write_text(re.sub(r"slot_count = \d+", "slot_count = 2", settings))
    worker = cluster.workers[0]
    worker.kill()
    worker.start()
    (cpu_group / "cgroup.procs").write_text(str(worker.pid))
    for quota, slot_count in (("200000", 2), ("150000", 1), ("max" if is_v2 else "-1", 2)):
        quota_path.write_text(quota)
        wait_until(lambda: [entry["slot_count"]
                            for entry in cluster.controllers[0].get_json("/v1/workers")["workers"]
                            if entry["name"] == worker.name] == [slot_count])
