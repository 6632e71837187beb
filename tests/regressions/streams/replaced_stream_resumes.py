"""A stream whose viewers were told STREAM_REPLACED goes live again.

A publisher is suspended for 35 s, as a phone app in the background is. After 27 s the creator goes live from
a second publisher, and ends that stream after 5 s. The first stream's viewers fail with STREAM_REPLACED. The
first publisher then resumes, is shown to new viewers under the older stream ID, and exits with 0. No node
fails.
--control starts the second stream after 14 s, before the leader has ended the first one for its absent
publisher.
--leader-change is the control, but stops the leading controller with SIGTERM before the first publisher
resumes.
"""

import signal
import sys
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=60), Variant("--leader-change", seconds=60)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        client_names = {1: "cli", 2: "python"}
        publishers = {
            creator: start_stream(cluster, name, creator, 330) for creator, name in client_names.items()
        }
        viewers = {creator: Viewer(cluster, name, creator) for creator, name in client_names.items()}
        wait_until(
            lambda: all("verified" in viewer.count_outcomes() for viewer in viewers.values()),
            8,
            "a verified frame for each viewer",
        )
        time.sleep(2)
        resume_time = time.monotonic() + 35
        for publisher in publishers.values():
            publisher.send_signal(signal.SIGSTOP)
        time.sleep(14 if IS_CONTROL or "--leader-change" in sys.argv else 27)
        for process in [start_stream(cluster, "cli", creator, 150) for creator in client_names]:
            if (result := wait_for_exit(process, 30))[0] != 0:
                raise RuntimeError(f"the second stream failed: {result}")
        if "--leader-change" in sys.argv:
            cluster.terminate_nodes([cluster.find_leader()])
        time.sleep(max(0, resume_time - time.monotonic()))
        for publisher in publishers.values():
            publisher.send_signal(signal.SIGCONT)
        time.sleep(2)
        results = {
            creator: cluster.run_command(
                "subscribe", "--creator", creator, "--format", "json", "--frames", 30, "--wait", 0
            )
            for creator in client_names
        }
        for creator, name in client_names.items():
            exit_code, messages = wait_for_exit(publishers[creator], 30)
            print(
                f"{name}: first viewer: {viewers[creator].wait_for_exit(10)[1].splitlines()[-1]!r}; "
                "a new viewer got "
                f"{results[creator].stdout.count('verified')} verified frames; first publisher: "
                f"exit code {exit_code}, "
                f"{messages.splitlines()[-1]!r}"
            )
        return any("verified" in result.stdout for result in results.values())


if __name__ == "__main__":
    run_main(main)
