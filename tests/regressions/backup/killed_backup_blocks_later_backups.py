"""After one `backup` is killed, every later one with the same process ID fails, as in a container.

Each backup runs in a new PID namespace. The first is killed while it waits for a paused store.
--control: the first backup is left to finish.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.namespaces import skip_without_namespaces
from harness.processes import set_parent_death_signal
from harness.store import find_etcd_process_id
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def signal_etcd_processes(cluster, signal_number):
    for name in cluster.list_nodes("store"):
        os.kill(find_etcd_process_id(cluster, name), signal_number)


def main():
    skip_without_namespaces()
    with LocalCluster(2, 2) as cluster:
        register_face(cluster, 1)
        command = [
            "unshare", "--pid", "--fork",
            "--kill-child", *cluster.create_command("backup", "--output", cluster.directory / "faces.backup"),
        ]
        signal_etcd_processes(cluster, signal.SIGSTOP)
        process = subprocess.Popen(command, preexec_fn=set_parent_death_signal)
        time.sleep(1)
        if not IS_CONTROL:
            os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGKILL)
            time.sleep(0.2)
        signal_etcd_processes(cluster, signal.SIGCONT)
        process.wait(40)
        register_face(cluster, 2)
        results = [subprocess.run(command, capture_output=True, text=True, timeout=40) for _ in range(3)]
        print("later backups:", [result.returncode for result in results], results[-1].stderr.strip())
        print("files:", [path.name for path in cluster.directory.glob("faces.backup*")])
    return any(result.returncode for result in results)


if __name__ == "__main__":
    run_main(main)
