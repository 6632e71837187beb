"""A library warning blocks the event loop of `subscribe` while its standard error is a full pipe.

The token file is empty during a refresh, the stream's relay is drained, and `subscribe` logs a warning.
The recording must still get the stream's frames. --control: the token file is never empty.
"""

import fcntl
import os
import subprocess
import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal, wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


FRAME_BYTES, FRAME_COUNT = 12 + 8 * 6 * 256, 240


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        token_path, output_path = cluster.directory / "token", cluster.directory / "recording"
        token_path.write_text(cluster.create_token("subscribe", 1))
        _, log_descriptor = os.pipe()
        os.write(log_descriptor, bytes(fcntl.fcntl(log_descriptor, fcntl.F_GETPIPE_SZ)))
        with open(output_path, "wb") as output:
            subscriber = subprocess.Popen(
                cluster.create_command("subscribe", "--creator", 1, "--from", 0, "--token-file", token_path),
                stdout=output, stderr=log_descriptor, preexec_fn=set_parent_death_signal,
            )
        publisher = start_publisher(cluster, 1, "--frames", FRAME_COUNT)
        time.sleep(2)
        if not IS_CONTROL:
            token_path.write_text("")
        cluster.run_command("admin", "drain-relay", cluster.find_relays(1)[0]).check_returncode()
        time.sleep(1)
        token_path.with_suffix(".new").write_text(cluster.create_token("subscribe", 1))
        token_path.with_suffix(".new").rename(token_path)
        require_condition(wait_for_exit(publisher, 30)[0] == 0, "publish failed")
        time.sleep(3)
        frame_count = output_path.stat().st_size // FRAME_BYTES
        print(f"exit code {subscriber.poll()}, {frame_count} of {FRAME_COUNT} frames")
        subscriber.kill()
        return frame_count < FRAME_COUNT


if __name__ == "__main__":
    run_main(main)
