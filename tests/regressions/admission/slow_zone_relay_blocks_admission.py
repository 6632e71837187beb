"""One zone's slow path to the workers makes the leader refuse the streams of every zone at half load.

relay-0 is the only relay of zone-0, and its path to the workers gains 70 ms (a proxy). 12 streams use half of
the pool. The script fails if a new stream of zone-1 gets NO_CAPACITY. With --control the relays have no
zones. It requires network namespaces.
"""

import asyncio
import contextlib
import functools
import logging
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.load import Load
from harness.processes import FORK, start_process
from harness.summaries import format_summary, require_admission_or_refusal
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2, xfail="intermittent")]
DELAY_SECONDS = get_option("delay-ms", 70) / 1000
SETTINGS = "[worker]\nslot_count = 4\nservice_median_ms = 30\nservice_p99_ms = 39"


def start_delay_proxies(cluster, is_delayed):
    """Make each worker advertise a TCP proxy that delays what relay-0 sends while `is_delayed` is set."""

    def get_gateway(name):
        return cluster.hosts[name].removesuffix("2") + "1"

    async def forward_bytes(reader, writer, may_delay):
        loop = asyncio.get_running_loop()
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                loop.call_later(DELAY_SECONDS if may_delay and is_delayed.is_set() else 0, writer.write, data)

    async def serve_relay(name, relay_reader, relay_writer):
        with contextlib.closing(relay_writer), contextlib.suppress(OSError):
            worker_reader, worker_writer = await asyncio.open_connection(
                cluster.hosts[name], cluster.ports[name]
            )
            is_distant = relay_writer.get_extra_info("peername")[0] == cluster.hosts["relay-0"]
            await asyncio.gather(
                forward_bytes(relay_reader, worker_writer, is_distant),
                forward_bytes(worker_reader, relay_writer, False),
            )

    async def run_servers():
        logging.getLogger("asyncio").setLevel(logging.ERROR)
        servers = [
            await asyncio.start_server(
                functools.partial(serve_relay, name), get_gateway(name), cluster.ports[name]
            )
            for name in cluster.list_nodes("worker")
        ]
        await servers[0].serve_forever()

    for name in cluster.list_nodes("worker"):
        cluster.commands[name] += ["--advertise", f"{get_gateway(name)}:{cluster.ports[name]}"]
    start_process(lambda: asyncio.run(run_servers()))


def main():
    is_delayed = FORK.Event()
    with LocalCluster(
        3, 6, 3, SETTINGS, is_routed=True, zone_count=0 if IS_CONTROL else 3,
        prepare_directory=lambda cluster: start_delay_proxies(cluster, is_delayed),
    ) as cluster:
        time.sleep(3)
        load = Load(cluster, range(1, 13))  # The recorder's zone is the creator ID modulo 3.
        time.sleep(2)
        is_delayed.set()
        time.sleep(8)
        start_time = get_time()
        print(cluster.run_command("status").stdout)
        new_records = Load(cluster, [13], is_checked=False).stop_streams()
        records = load.stop_streams()
    require_admission_or_refusal(new_records)
    print("admitted streams:", format_summary(records, start_time - 3))
    print("error of the new stream:", new_records[0].publisher_error)
    return not new_records[0].admission_time


if __name__ == "__main__":
    run_main(main)
