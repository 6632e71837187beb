"""`subscribe --token-file` writes a log line into the frames on standard output.

The token file is refreshed as `issue-token > FILE` does it: the shell truncates the file, and the token
arrives later. The subscriber's relay is drained in between, so `subscribe` reads the empty file. Its warning
goes to standard output, between two frames, and it exits with 0. --control replaces the file atomically.
"""

import time

from harness.case import run_main
from harness.client_processes import start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, stand_in
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


FRAME_BYTES = 12 + 8 * 6 * 256


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        token_path, output_path = cluster.directory / "token", cluster.directory / "recording"
        token_path.write_text(cluster.create_token("subscribe", 1))
        publisher = start_publisher(cluster, 1, "--frames", 120)
        with open(output_path, "wb") as output:
            subscriber = start_command(
                cluster, "subscribe", "--creator", 1, "--token-file", token_path, stdout=output
            )
        time.sleep(1)
        if not IS_CONTROL:
            token_path.write_text("")
        cluster.run_command("admin", "drain-relay", cluster.find_relays(1)[0]).check_returncode()
        time.sleep(1)
        token_path.with_suffix(".new").write_text(cluster.create_token("subscribe", 1))
        token_path.with_suffix(".new").rename(token_path)
        if (result := wait_for_exit(publisher, 30))[0] != 0:
            raise RuntimeError(f"publish failed: {result}")
        print("subscribe:", wait_for_exit(subscriber, 20))
        recording = output_path.read_bytes()
        require_condition(
            len(recording) >= 60 * FRAME_BYTES, f"the recording has only {len(recording)} bytes"
        )
        for offset in range(0, len(recording), FRAME_BYTES):
            try:
                stand_in.decode_frame(recording[offset:offset + FRAME_BYTES])
            except ValueError:
                print(f"no frame at byte {offset} of {len(recording)}: {recording[offset:offset + 62]!r}")
                return True
        return False


if __name__ == "__main__":
    run_main(main)
