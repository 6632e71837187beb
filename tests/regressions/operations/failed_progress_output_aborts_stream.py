"""`publish` and `subscribe` die from a signal when a write to standard error or a closed pipe fails.

Three commands run while their relays are drained, which makes `publish` print "moved to ...":
- `publish` logs to a file system that has filled up since its start. It must finish its stream.
- `publish` logs to a pipe whose reader has exited. It must finish its stream.
- `subscribe` writes frames to a pipe whose reader has exited. It must exit with 0 or 1.
--control leaves the disk empty and the pipes open.
"""

import subprocess
import threading
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


FRAME_COUNT = 240


def main():
    with create_cluster(relay_count=4) as cluster:
        wait_for_admission(cluster)
        cluster.mount_tmpfs("logs", "64k")
        log_path = cluster.get_state_path("logs") / "publish.log"
        with open(log_path, "ab", buffering=0) as log:
            disk_publisher = start_command(
                cluster, "publish", "--creator", 1, "--synthetic", "--frames", FRAME_COUNT, stderr=log
            )
            pipe_publisher = start_publisher(cluster, 2, "--frames", FRAME_COUNT)
            viewers = [Viewer(cluster, "cli", creator) for creator in (1, 2)]
            subscriber = start_command(cluster, "subscribe", "--creator", 1, stdout=subprocess.PIPE)
            time.sleep(1)
            if IS_CONTROL:
                threading.Thread(target=subscriber.stdout.raw.readall, daemon=True).start()
            else:
                # Other programs fill the log's last page.
                log.write(b"\n" * (4096 - log_path.stat().st_size))
                cluster.fill_tmpfs("logs")
                subscriber.stdout.close()
                pipe_publisher.stderr.close()
                pipe_publisher.stderr = None
        for relay in {cluster.find_relays(creator)[0] for creator in (1, 2)}:
            cluster.run_command("admin", "drain-relay", relay).check_returncode()
        exit_codes = [
            wait_for_exit(process, 30)[0] for process in (disk_publisher, pipe_publisher, subscriber)
        ]
        for viewer in viewers:
            viewer.wait_for_exit(3)
        frame_counts = [len(viewer.frames) for viewer in viewers]
        print(
            "exit codes (negative: signal) with a full disk, closed log pipe, closed output pipe: "
            f"{exit_codes}; "
            f"the viewers received {frame_counts} of {FRAME_COUNT} frames"
        )
        return exit_codes not in ([0, 0, 0], [0, 0, 1]) or frame_counts != [FRAME_COUNT] * 2


if __name__ == "__main__":
    run_main(main)
