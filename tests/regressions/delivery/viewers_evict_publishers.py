"""The viewers of one stream lock every other creator's publisher out of its relays.

Viewers and publishers share a relay's limit of authenticated connections, and the newest one is evicted. That
limit is 8,192, or half of the descriptor limit; DESCRIPTOR_LIMIT is 4,096 by default, to shorten the run. The
viewers of creator 1 share one token and open that many watch connections to each of two relays, which is
below max_subscriptions_per_token and needs no egress. Creator 2 then runs `publish`. It must be served, or be
refused at admission.
--control opens 192 fewer connections to each relay.
"""

import concurrent.futures
import contextlib
import random
import socket
import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.frames import create_frame
from harness.load import Load
from harness.processes import FORK, start_process
from harness.variant import Variant
from harness.wire import SUBSCRIBE, Fixed64, encode_message

VARIANTS = [Variant(seconds=20, core_count=2)]


DESCRIPTOR_LIMIT = get_option("descriptor-limit", 4096)
WATCH_COUNT = min(8192, DESCRIPTOR_LIMIT // 2) - (192 if IS_CONTROL else 0)
PUBLISH_TIMEOUT = get_option("publish-timeout", 20)


def hold_watches(cluster, address, stream_id, pipe):
    host, _, port = address.rpartition(":")
    request = encode_message(
        SUBSCRIBE, {1: 1, 2: cluster.create_token("subscribe", 1), 3: Fixed64(1), 4: Fixed64(stream_id), 6: 1}
    )

    def open_watch(_):
        with contextlib.suppress(OSError):
            connection = cluster.tls_context.wrap_socket(socket.create_connection((host, int(port)), 10))
            connection.sendall(request)
            return connection

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        connections = list(executor.map(open_watch, range(WATCH_COUNT)))
    pipe.send(len(connections))
    time.sleep(PUBLISH_TIMEOUT + 180)


def main():
    with LocalCluster(relay_count=2, worker_count=3, descriptor_limit=DESCRIPTOR_LIMIT) as cluster:
        load = Load(cluster, [1], timeout=8)
        stream_id = next(
            int(stream["stream_id"]) for stream in cluster.list_streams() if stream["creator_id"] == "1"
        )
        pipes = []
        for name in cluster.list_nodes("relay"):
            pipes.append(FORK.Pipe())
            start_process(hold_watches, cluster, cluster.get_address(name), stream_id, pipes[-1][1])
        if not all(pipe.poll(200) for pipe, _ in pipes):
            raise TimeoutError("the watch connections were not open within 200 s")
        time.sleep(2)
        input_path = cluster.directory / "input.frames"
        input_path.write_bytes(create_frame(random.Random(1), []) * 30)
        try:
            exit_code, seconds, output = cluster.time_command(
                "publish", "--creator", 2, "--input", input_path, timeout=PUBLISH_TIMEOUT
            )
        except subprocess.TimeoutExpired as error:
            exit_code, seconds, output = None, PUBLISH_TIMEOUT, (error.stderr or b"").decode()[-500:]
        print(f"publish of creator 2 exited with {exit_code} after {seconds} s: {output}")
        print(*cluster.run_command("status").stdout.splitlines()[:9], sep="\n")
        print(
            "evictions:",
            [
                cluster.get_metrics(name).get('client_evictions_total{class="authenticated"}')
                for name in cluster.list_nodes("relay")
            ],
        )
        load.stop_streams()
        return exit_code != 0 and "NO_CAPACITY" not in output


if __name__ == "__main__":
    run_main(main)
