"""The Python client never tries the second address of a host name if the first one drops packets.

The controllers' name has two addresses, as on a phone whose IPv6 route is broken. Packets to the first are
dropped. `publish` succeeds at once. The Python Publisher fails after its timeout of 25 s.
--control drops no packets, so the first address refuses the connection.
"""

import asyncio
import socket
import time

from harness.case import run_main
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.namespaces import skip_without_namespaces
from harness.operations import wait_for_admission
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=12)]


HOST_NAME, FIRST_ADDRESS = "controllers.test", "127.0.0.2"


async def publish_stream(cluster, config_path):
    async with client.Publisher(
        client.Cluster.from_config(config_path), 2, cluster.create_token("publish", 2), timeout=25
    ):
        pass


def main():
    skip_without_namespaces()
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        hosts_path, config_path = cluster.directory / "hosts", cluster.directory / "client.toml"
        hosts_path.write_text(f"{FIRST_ADDRESS} {HOST_NAME}\n{cluster.host} {HOST_NAME}\n")
        run_tool("mount", "--bind", hosts_path, "/etc/hosts")
        addresses = [entry[4][0] for entry in socket.getaddrinfo(HOST_NAME, 1, type=socket.SOCK_STREAM)]
        if addresses != [FIRST_ADDRESS, cluster.host]:
            raise RuntimeError(
                f"{HOST_NAME} resolves to {addresses}, expected {[FIRST_ADDRESS, cluster.host]}"
            )
        config_path.write_text(cluster.config_path.read_text().replace(cluster.host, HOST_NAME))
        if not IS_CONTROL:
            run_tool(
                "nft",
                "-f",
                "-",
                input_text="table ip broken_route {\nchain input { type filter hook input "
                f"priority 0; ip daddr {FIRST_ADDRESS} drop; }}\n}}\n",
            )
        print(
            "publish:",
            cluster.time_command(
                "publish", "--config", config_path, "--creator", 1, "--synthetic", "--frames", 3
            ),
        )
        start_time = time.monotonic()
        try:
            asyncio.run(publish_stream(cluster, config_path))
        except client.RelayError as error:
            print(f"Python failed after {time.monotonic() - start_time:.1f} s: {error}")
            return True
        return False


if __name__ == "__main__":
    run_main(main)
