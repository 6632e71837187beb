"""The Python client cannot connect if a name lookup takes over 4 s.

The first name server in resolv.conf does not answer, so glibc asks the second after its default of 5 s.
`publish` succeeds. The Python Publisher fails with "connect timeout" on every attempt.
--control lists only the server that answers.
"""

import asyncio
import socket
import struct
import threading
import time

from harness.case import run_main
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, client
from harness.namespaces import skip_without_namespaces
from harness.operations import wait_for_admission
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]
HOST_NAME, SILENT_SERVER, WORKING_SERVER = "controllers.test", "127.0.0.2", "127.0.0.3"


def bind_server(address):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    return server


def answer_queries(server, address):
    while True:
        query, peer = server.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address) if is_ipv4 else b""
        server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question + record, peer)


async def publish_stream(cluster, config_path):
    token = cluster.create_token("publish", 2)
    async with client.Publisher(client.Cluster.from_config(config_path), 2, token, timeout=15):
        pass


def main():
    skip_without_namespaces()
    with create_cluster() as cluster, bind_server(SILENT_SERVER), bind_server(WORKING_SERVER) as server:
        wait_for_admission(cluster)
        threading.Thread(target=answer_queries, args=(server, cluster.host), daemon=True).start()
        resolver_path, config_path = cluster.directory / "resolv.conf", cluster.directory / "client.toml"
        addresses = [WORKING_SERVER] if IS_CONTROL else [SILENT_SERVER, WORKING_SERVER]
        resolver_path.write_text("".join(f"nameserver {address}\n" for address in addresses))
        run_tool("mount", "--bind", resolver_path, "/etc/resolv.conf")
        config_path.write_text(cluster.config_path.read_text().replace(cluster.host, HOST_NAME))
        arguments = ["--config", config_path, "--creator", 1, "--synthetic", "--frames", 3]
        print("publish:", cluster.time_command("publish", *arguments))
        start_time = time.monotonic()
        try:
            asyncio.run(publish_stream(cluster, config_path))
        except client.RelayError as error:
            print(f"Python failed after {time.monotonic() - start_time:.1f} s: {error}")
            return True
        print(f"Python succeeded after {time.monotonic() - start_time:.1f} s")
        return False


if __name__ == "__main__":
    run_main(main)
