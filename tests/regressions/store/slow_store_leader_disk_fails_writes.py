"""A slow disk under one store member delays admissions and fails face writes for as long as it is slow.

strace delays each fsync and fdatasync of the leading etcd by 450 ms. The other two members are healthy. From
10 s later, far beyond an election, the script starts a `publish` command and three face registrations every
second for 15 s. At least 90% of each must succeed.
--control applies the same delay to a member that does not lead.
"""

import collections
import concurrent.futures
import os
import random
import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.frames import create_frame
from harness.namespaces import skip_without_namespaces
from harness.processes import set_parent_death_signal
from harness.store import find_etcd_process_id, find_store_member
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


SYNC_DELAY_MICROSECONDS = get_option("sync-delay-microseconds", 450_000)
REQUEST_COUNT = 15


def main():
    skip_without_namespaces()
    with LocalCluster(relay_count=3, worker_count=3) as cluster:
        input_path = cluster.directory / "input.frames"
        input_path.write_bytes(create_frame(random.Random(1), []) * 3)

        def publish_stream(creator):
            return cluster.time_command("publish", "--creator", creator, "--input", input_path, timeout=60)

        def put_face(creator):
            return cluster.request_http(
                f"controller-{creator % 3}", "PUT", f"/v1/faces/{creator}", bytes(range(32)),
                cluster.create_token("face", creator), timeout=15,
            )[0]

        if (result := publish_stream(1))[0] != 0:
            raise RuntimeError(f"publish failed without a fault: {result}")
        member = find_store_member(cluster, is_leader=not IS_CONTROL)
        tracer = subprocess.Popen(
            [
                "strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync,fsync",
                "-e", f"inject=fdatasync,fsync:delay_enter={SYNC_DELAY_MICROSECONDS}",
                "-p", str(find_etcd_process_id(cluster, member)),
            ],
            preexec_fn=set_parent_death_signal,
        )
        try:
            time.sleep(10)
            if tracer.poll() is not None:
                raise RuntimeError(f"strace exited with {tracer.returncode}")
            with concurrent.futures.ThreadPoolExecutor(4 * REQUEST_COUNT) as executor:
                streams, writes = [], []
                for index in range(REQUEST_COUNT):
                    streams.append(executor.submit(publish_stream, 100 + index))
                    writes += [executor.submit(put_face, 200 + 3 * index + offset) for offset in range(3)]
                    time.sleep(1)
                status_lines = cluster.run_command("status").stdout.splitlines()[:3]
            streams, writes = [future.result() for future in streams], [future.result() for future in writes]
            print(
                f"{member} is slow; store_is_leader {cluster.get_metrics(member).get('store_is_leader')}; "
                f"status: {status_lines}"
            )
        finally:
            tracer.terminate()
            tracer.wait()
        failures = [result for result in streams if result[0] != 0]
        print(
            f"publish: {len(failures)} of {REQUEST_COUNT} failed {failures[:1]}; "
            f"seconds {sorted(result[1] for result in streams)}"
        )
        print("PUT statuses:", dict(collections.Counter(writes)))
        return len(failures) > REQUEST_COUNT / 10 or writes.count(200) < 0.9 * len(writes)


if __name__ == "__main__":
    run_main(main)
