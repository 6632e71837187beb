"""An erasure without enough free disk space crashes etcd on one member after another.

Each member has its own tmpfs. First all lack space, and then only two, which the third one's padding would
crash. No etcd may exit, and every member must erase once it has space. --control: there always is enough.
"""

import shutil
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import time_registration
from harness.outcome import require_condition, require_success
from harness.processes import run_tool
from harness.store import get_store_status
from harness.variant import Variant

VARIANTS = [Variant(seconds=70)]
ERASURE_PERIOD_SECONDS = 15
SMALL_FREE_BYTES, LARGE_FREE_BYTES = 30e6, 600e6


def prepare_stores(cluster):
    for name in cluster.list_nodes("store"):
        cluster.commands[name] += ["--erasure-period", str(ERASURE_PERIOD_SECONDS)]
        cluster.mount_tmpfs(name, "1g")


def set_free_bytes(cluster, names, free_bytes):
    for path in map(cluster.get_state_path, names):
        run_tool("mount", "-o", f"remount,size={int(shutil.disk_usage(path).used + free_bytes)}", path)


def main():
    with LocalCluster(1, 1, prepare_directory=prepare_stores) as cluster:
        stores = cluster.list_nodes("store")

        def count_failures():
            return sum(cluster.get_metrics(name).get("store_member_failures_total", 0) for name in stores)

        initial_failure_count, start_time = count_failures(), time.time()
        set_free_bytes(cluster, stores, LARGE_FREE_BYTES if IS_CONTROL else SMALL_FREE_BYTES)
        time.sleep(ERASURE_PERIOD_SECONDS + 3)
        set_free_bytes(cluster, stores[:1], LARGE_FREE_BYTES)
        time.sleep(10)
        if count_failures() > initial_failure_count:
            print(*(cluster.read_log(name) for name in stores), sep="\n")
            return True
        require_success(time_registration(cluster, 1))
        metrics = cluster.get_metrics(stores[1])
        require_condition(
            IS_CONTROL or (metrics["store_free_bytes"] < metrics["store_required_free_bytes"]
                           and "bytes of free disk space" in cluster.read_log(stores[1], 100)),
            "the lack of space is not reported",
        )
        set_free_bytes(cluster, stores, LARGE_FREE_BYTES)
        wait_until(
            lambda: min(get_store_status(cluster, name).get("erasure_time", 0) for name in stores)
            > start_time,
            180,
            "an erasure of every member",
        )
        return count_failures() > initial_failure_count


if __name__ == "__main__":
    run_main(main)
