"""One zone's slow path to the workers makes the leader shed the streams of healthy zones at half load.

relay-0 is the only relay of zone-0, which has 9 streams. Its path to the workers gains 95 ms (a proxy). The
script fails if one of 3 newer streams of the other zones is shed. With --control the relays have no zones. It
requires network namespaces.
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
from harness.summaries import format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]
DELAY_SECONDS = get_option("delay-ms", 95) / 1000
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
        load = Load(cluster, range(3, 30, 3))  # The recorder's zone is the creator ID modulo 3.
        other_load = Load(cluster, [1, 2, 4])
        time.sleep(2)
        is_delayed.set()
        interval = get_time() + 5, get_time() + 15
        time.sleep(15)
        print(cluster.run_command("status").stdout)
        records, other_records = load.stop_streams(), other_load.stop_streams()
    print("the streams of the other zones:", format_summary(other_records, *interval))
    print("5 to 15 s after the delay began:", format_summary(records, *interval))
    return any(outcome == "shed" for _, outcome, _ in list_frames(other_records, *interval))


if __name__ == "__main__":
    run_main(main)
