"""A stream whose viewer was told STREAM_REPLACED goes live again if the store was down at its replacement.

A publisher is suspended. A second one gets a grant, opens it after the store has lost its quorum, and
vanishes. The leader restarts, the store returns, and the first publisher continues. It may do so only if its
viewer was not told STREAM_REPLACED.
--restart-all: every controller restarts.
--control: the store keeps its quorum.
"""

import signal
import sys
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.clock import wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import kill_nodes, start_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant
from harness.wire import admit_stream, open_publisher

VARIANTS = [Variant(seconds=75), Variant("--restart-all", seconds=90)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        client_name = get_option("client", "cli")
        publisher = start_stream(cluster, client_name, 1, 450)
        viewer = Viewer(cluster, client_name, 1)
        wait_until(lambda: "verified" in viewer.count_outcomes(), 8, "a verified frame")
        controllers = (
            cluster.list_nodes("controller") if "--restart-all" in sys.argv else [cluster.find_leader()]
        )
        publisher.send_signal(signal.SIGSTOP)
        stores = [] if IS_CONTROL else cluster.list_nodes("store")[:2]
        time.sleep(27)  # The relay closes the connection, so the publisher misses the replacement.
        token = cluster.create_token("publish", 1)
        grant = admit_stream(cluster, 1, token)
        kill_nodes(cluster, stores)
        time.sleep(3)  # The remaining member could otherwise keep the write, and commit it later.
        with open_publisher(cluster, grant.primary, grant, token):
            time.sleep(2)
        time.sleep(20)
        cluster.terminate_nodes(controllers)
        start_nodes(cluster, stores + controllers)
        cluster.wait_until_ready()
        time.sleep(3)
        publisher.send_signal(signal.SIGCONT)
        time.sleep(3)
        result = cluster.run_command(
            "subscribe", "--creator", 1, "--format", "json", "--frames", 30, "--wait", 0, timeout=90
        )
        exit_code, messages = wait_for_exit(publisher, 30)
        viewer_message = viewer.wait_for_exit(30)[1].splitlines()[-1]
        print(
            f"first viewer: {viewer_message!r}; a new viewer got {result.stdout.count('verified')} verified "
            f"frames; first publisher: exit code {exit_code}, {messages.splitlines()[-1]!r}"
        )
        is_replaced = "STREAM_REPLACED" in viewer_message
        require_condition(is_replaced or not IS_CONTROL, "the first stream was not replaced")
        return is_replaced and "verified" in result.stdout


if __name__ == "__main__":
    run_main(main)
