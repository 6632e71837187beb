"""A restarted leader answers UNKNOWN_STREAM for a stored end, while it still reads the log of stream ends.

The log has as many batches as a busy cluster keeps. A subscriber is stopped, both of its relays restart in
turn, and the stream ends. The controllers restart, and the subscriber continues. It must get every frame.
The restarted controllers' round trip to the store is 60 ms, or --delay-ms.
--streams=N: N short streams fill the log, at 25 a second. By default, the batches are written to the store.
--control: the subscriber continues once the controllers have read the log.
"""

import asyncio
import base64
import http.client
import json
import re
import signal
import ssl
import time

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, get_option
from harness.operations import start_nodes, start_nodes_without_waiting
from harness.outcome import require_condition
from harness.processes import FORK
from harness.tcp_proxy import route_store_through_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=35)]
BATCH_COUNT, BATCHES_PER_TRANSACTION = 16_000, 100
STORE_DELAY_SECONDS = FORK.Value("d", 0)  # The proxies run in other processes.


def write_empty_batches(cluster):
    keys = cluster.directory / "keys"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(keys / "controller.crt", keys / "controller.key")
    connection = http.client.HTTPSConnection(cluster.host, cluster.ports["store-0"], context=context)
    for first_index in range(0, BATCH_COUNT, BATCHES_PER_TRANSACTION):
        puts = [
            {"request_put": {"key": base64.b64encode(b"controller/stream-ends/%016x" % index).decode()}}
            for index in range(first_index, first_index + BATCHES_PER_TRANSACTION)
        ]
        connection.request("POST", "/v3/kv/txn", json.dumps({"success": puts}))
        require_condition(json.load(connection.getresponse()).get("succeeded"), "the store refused a batch")


async def run_short_streams(cluster, stream_count):
    transport, frame = client.Cluster.from_config(cluster.config_path), client.encode_frame(1, 1, bytes(256))

    async def run_stream(creator):
        await asyncio.sleep((creator - 1000) / 25)
        async with client.Publisher(transport, creator, cluster.create_token("publish", creator)) as stream:
            stream.publish_frame(frame)

    await asyncio.gather(*map(run_stream, range(1000, 1000 + stream_count)))


def loses_stream_end(cluster, creator, delay_seconds, is_control):
    controllers = cluster.list_nodes("controller")
    publisher = start_publisher(cluster, creator)
    viewer = Viewer(cluster, "cli", creator)
    wait_until(lambda: len(viewer.frames) > 30, 20, "30 frames at the subscriber")
    viewer.process.send_signal(signal.SIGSTOP)
    for relay in cluster.find_relays(creator):
        cluster.terminate_nodes([relay])
        start_nodes(cluster, [relay])
        time.sleep(1)
    publisher.terminate()
    summary = publisher.communicate(timeout=30)[1].decode()
    require_condition(publisher.returncode == 0, f"publish printed {summary!r}")
    frame_count = int(re.search(r"published (\d+) frames", summary)[1])
    time.sleep(7)  # The relays keep an ended stream for 5 s.
    cluster.terminate_nodes(controllers)
    STORE_DELAY_SECONDS.value = delay_seconds
    start_nodes_without_waiting(cluster, controllers)
    time.sleep(25 if is_control else 0)
    viewer.process.send_signal(signal.SIGCONT)
    exit_code, error_output = viewer.wait_for_exit(60)
    print(f"subscribe: exit code {exit_code}, {len(viewer.frames)} of {frame_count} frames: {error_output}")
    return exit_code != 0 or len(viewer.frames) != frame_count


def add_store_proxies(cluster):
    route_store_through_proxies(
        cluster, cluster.list_nodes("controller"),
        lambda is_request, _: 0 if is_request else STORE_DELAY_SECONDS.value,
    )


def main():
    with LocalCluster(3, 2, prepare_directory=add_store_proxies) as cluster:
        if stream_count := get_option("streams", 0):
            asyncio.run(run_short_streams(cluster, stream_count))
        else:
            write_empty_batches(cluster)
        return loses_stream_end(cluster, 1, get_option("delay-ms", 60) / 1000, IS_CONTROL)


if __name__ == "__main__":
    run_main(main)
