"""The relay of a distant zone serves its zone until it stalls once, and is then ejected for good.

relay-0 is the only relay of zone-0, and 60 ms away from the workers (a proxy). It serves its zone's streams
without a black frame. It is then paused for 0.7 s. The script fails if, 20 s later, it is not ready or its
streams have not returned.
With --control it is not paused. It requires network namespaces.
"""

import asyncio
import contextlib
import functools
import logging
import signal
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.processes import FORK, start_process
from harness.summaries import format_summary
from harness.variant import Variant

VARIANTS = [Variant(seconds=45, core_count=2)]


DELAY_SECONDS = 0.06
CREATORS = [3, 6, 9, 12]  # The recorder's zone is the creator ID modulo 3.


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
        3, 6, is_routed=True, zone_count=3,
        prepare_directory=lambda cluster: start_delay_proxies(cluster, is_delayed),
    ) as cluster:
        time.sleep(6)
        is_delayed.set()
        time.sleep(3)
        load = Load(cluster, CREATORS)
        time.sleep(5)

        def get_state():
            return (cluster.is_ready("relay-0"), {cluster.find_relays(creator)[0] for creator in CREATORS})

        if get_state() != (True, {"relay-0"}):
            raise RuntimeError(f"(readiness, primaries) is {get_state()} before the pause")
        pause_time = get_time()
        if not IS_CONTROL:
            cluster.signal_node("relay-0", signal.SIGSTOP)
            time.sleep(0.7)
            cluster.signal_node("relay-0", signal.SIGCONT)
        time.sleep(20)
        state = get_state()
        print(cluster.run_command("status").stdout.split("frames:")[0])
        records = load.stop_streams()
    print(
        "before:", format_summary(records, 0, pause_time - 0.2), "after:", format_summary(records, pause_time)
    )
    print("(readiness of relay-0, primaries):", state)
    return state != (True, {"relay-0"})


if __name__ == "__main__":
    run_main(main)
