"""One invalid UTF-8 string from an anonymous client stops a relay or controller whose log reader is blocked.

Each relay and controller logs to a pipe that is full, as behind a stalled log collector. That alone must not,
and does not, affect a stream. A client without a token then sends each node one message whose `token` is the
byte 0xff.
--control sends the token "x" instead.
"""

import os
import subprocess
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.processes import set_parent_death_signal
from harness.summaries import format_summary, list_errors, require_verified_frames
from harness.variant import Variant
from harness.wire import LOCATE_REQUEST, PING, WireConnection

VARIANTS = [Variant(seconds=15)]


class PipedCluster(LocalCluster):
    log_pipes = {}

    def start_node(self, name):
        if not name.startswith(("relay", "controller")):
            return super().start_node(name)
        _, writer = self.log_pipes[name] = os.pipe()
        self.processes[name] = subprocess.Popen(
            self.commands[name], stdout=subprocess.DEVNULL, stderr=writer, preexec_fn=set_parent_death_signal,
            env={**os.environ, "STATE_DIRECTORY": str(self.get_state_path(name))}, start_new_session=True,
        )

    def fill_log_pipe(self, name):
        # A second open file description, so that the node's descriptor stays blocking.
        descriptor = os.open(f"/proc/self/fd/{self.log_pipes[name][1]}", os.O_WRONLY | os.O_NONBLOCK)
        try:
            for _ in range(1 << 21):
                os.write(descriptor, b"\n")
        except BlockingIOError:
            os.close(descriptor)


def main():
    token = b"x" if IS_CONTROL else b"\xff"
    with PipedCluster(relay_count=2, worker_count=3) as cluster:
        load = Load(cluster, [1, 2], timeout=3)
        for name in cluster.log_pipes:
            cluster.fill_log_pipe(name)
        time.sleep(2)
        start_time = get_time()
        for name in cluster.log_pipes:
            with WireConnection(cluster, cluster.get_address(name)) as connection:
                connection.send_message(PING if name.startswith("relay") else LOCATE_REQUEST, {2: token})
                print(name, "answer:", connection.receive_message(0.5)[0])
        time.sleep(5)
        silent_nodes = []
        for name in cluster.log_pipes:
            try:
                WireConnection(cluster, cluster.get_address(name), timeout=2).socket.close()
            except OSError:
                silent_nodes.append(name)
        end_time = get_time()
        print("no TLS handshake on the wire port:", silent_nodes)
        print(
            "/readyz:",
            {
                name: cluster.request_http(name, "GET", "/readyz", timeout=0.5)[0]
                for name in cluster.log_pipes
            },
        )
        records = load.stop_streams()
        print("before:", format_summary(records, start_time - 2, start_time))
        print("after:", format_summary(records, start_time, end_time))
        print(*list_errors(records), sep="\n")
        if not silent_nodes:
            require_verified_frames(records, start_time, end_time)
        return bool(silent_nodes)


if __name__ == "__main__":
    run_main(main)
