"""Ending a stream takes far longer than its documented timeout while the publisher is offline.

The link drops every packet shortly before the end. `publish` gets SIGTERM and must fail after 20 s. The
Python finish(), with timeout=5, must raise after 5 s. Each gets 3 s of tolerance.
--control keeps the link. --paused-controllers keeps the link and pauses the controllers.
"""

import signal
import sys
import time

from harness.case import run_main
from harness.client_processes import start_publisher, start_python
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.phone_link import PhoneLink
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


PYTHON_SOURCE = """
import asyncio, signal, sys
from privacy_relay import Cluster, Publisher

async def main(config_path, token):
    is_terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_terminated.set)
    async with Publisher(Cluster.from_config(config_path), 2, token, timeout=5):
        print("open", file=sys.stderr, flush=True)
        await is_terminated.wait()

asyncio.run(main(*sys.argv[1:]))
"""


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        link = PhoneLink(round_trip=0.04)
        python_publisher = start_python(
            PYTHON_SOURCE, cluster.config_path, cluster.create_token("publish", 2), prefix=link.prefix
        )
        python_publisher.stderr.readline()
        cases = [
            ("Python", python_publisher, 5),
            ("publish", start_publisher(cluster, 1, prefix=link.prefix), 20),
        ]
        time.sleep(2)
        if "--paused-controllers" in sys.argv:
            for name in cluster.list_nodes("controller"):
                cluster.signal_node(name, signal.SIGSTOP)
        elif not IS_CONTROL:
            link.configure(loss_ratio=1)
        require_condition(
            all(process.poll() is None for _, process, _ in cases), "a publisher exited before SIGTERM"
        )
        start_time, is_late = time.monotonic(), False
        for _, process, _ in cases:
            process.terminate()
        for name, process, timeout in cases:
            exit_code = wait_for_exit(process, 100)[0]
            print(
                f"{name}: exit code {exit_code} after {time.monotonic() - start_time:.1f} s, "
                f"expected {timeout} s"
            )
            is_late |= time.monotonic() - start_time > timeout + 3
        return is_late


if __name__ == "__main__":
    run_main(main)
