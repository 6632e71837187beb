"""With host names, a Python publisher that starts just before a change of network needs 9 s to be admitted.

Its connections to the controllers are bound to the old address, and had the timeout of a name lookup. The
fault is an open stream more than 7 s after the new address works. --control keeps the address.
"""

from harness.case import run_main
from harness.client_processes import start_python
from harness.clock import get_time, wait_until
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.phone_link import PhoneLink
from harness.processes import run_tool, wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=12)]
HOST_NAME = "controllers.test"
PUBLISHER = """
import asyncio, sys
from privacy_relay import Cluster, Publisher

async def main(config_path, token):
    async with Publisher(Cluster.from_config(config_path), 1, token):
        print("open", file=sys.stderr, flush=True)

asyncio.run(main(*sys.argv[1:]))
"""


def count_connection_attempts(process):
    with open(f"/proc/{process.pid}/net/tcp") as table:
        return sum(line.split()[3] == "02" for line in table)  # TCP_SYN_SENT


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        link = PhoneLink(round_trip=0.02, loss_ratio=1)
        hosts_path, config_path = cluster.directory / "hosts", cluster.directory / "client.toml"
        hosts_path.write_text(f"{cluster.host} {HOST_NAME}\n")
        run_tool("mount", "--bind", hosts_path, "/etc/hosts")
        config_path.write_text(cluster.config_path.read_text().replace(cluster.host, HOST_NAME))
        token = cluster.create_token("publish", 1)
        publisher = start_python(PUBLISHER, config_path, token, prefix=link.prefix)
        controller_count = len(cluster.list_nodes("controller"))
        wait_until(
            lambda: count_connection_attempts(publisher) >= controller_count, 30, "a SYN to each controller"
        )
        if not IS_CONTROL:
            link.set_client_address(3)
        link.configure(loss_ratio=0)
        online_time = get_time()
        line = publisher.stderr.readline()
        duration = get_time() - online_time
        print(f"the stream was open {duration:.1f} s after the link works: {wait_for_exit(publisher, 30)}")
        require_condition(line == b"open\n", f"the publisher printed {line!r}")
        return duration > 7


if __name__ == "__main__":
    run_main(main)
