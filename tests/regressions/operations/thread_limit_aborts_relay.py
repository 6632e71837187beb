"""Relays abort if they cannot start a thread for a moment, as at a task limit (RLIMIT_NPROC or a pids
cgroup).

The relays run as an unprivileged user, because root is exempt from RLIMIT_NPROC. While streams run, their
soft limit is 1 for 2 s, which leaves existing threads alone. The relays must keep serving, since only the
audit log needs a new thread.
--control leaves the limit unchanged. It needs root.
"""

import resource
import shutil
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.load import Load
from harness.namespaces import skip_without_namespaces
from harness.processes import run_tool
from harness.summaries import format_summary, require_verified_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


AS_UNPRIVILEGED_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def prepare_directory(cluster):
    shutil.copy(BINARY, cluster.directory / "privacy-relay")
    (cluster.directory / "data").mkdir()
    run_tool("chown", "-R", "65534:65534", cluster.directory)
    for name in cluster.list_nodes("relay"):
        cluster.commands[name][:1] = [
            *AS_UNPRIVILEGED_USER,
            "--pdeathsig=KILL",
            str(cluster.directory / "privacy-relay"),
        ]


def set_task_limit(cluster, limit):
    for name in filter(cluster.is_running, cluster.list_nodes("relay")):
        run_tool(*AS_UNPRIVILEGED_USER, "prlimit", "--pid", cluster.processes[name].pid, f"--nproc={limit}:")


def main():
    skip_without_namespaces()
    with LocalCluster(relay_count=2, worker_count=3, prepare_directory=prepare_directory) as cluster:
        load = Load(cluster, [1, 2], timeout=3)
        time.sleep(1)
        start_time, usual_limit = get_time(), resource.getrlimit(resource.RLIMIT_NPROC)[0]
        set_task_limit(cluster, usual_limit if IS_CONTROL else 1)
        time.sleep(2)
        set_task_limit(cluster, usual_limit)
        time.sleep(2)
        exited_names = [name for name in cluster.list_nodes("relay") if not cluster.is_running(name)]
        for name in exited_names:
            print(f"{name} exited with {cluster.processes[name].poll()}: {cluster.read_log(name, 2)}")
        records = load.stop_streams()
        print(format_summary(records, start_time))
        if not exited_names:
            require_verified_frames(records, start_time)
        return bool(exited_names)


if __name__ == "__main__":
    run_main(main)
