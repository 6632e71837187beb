"""Proxies that delay only the connections between clients and relays."""

import asyncio
import socket

from .clock import get_time
from .processes import FORK, run_tool, start_process

PROXY_PORT, PROXY_MARK = 20000, 7


async def run_proxies(cluster, delays):
    async def copy_bytes(reader, writer, index):
        queue = asyncio.Queue()

        async def write_chunks():
            while (entry := await queue.get())[1]:
                await asyncio.sleep(entry[0] - get_time())
                writer.write(entry[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        try:
            while data := await reader.read(1 << 20):
                queue.put_nowait((get_time() + delays[index], data))
        except OSError:
            pass
        queue.put_nowait((0, b""))
        await task

    for index, name in enumerate(cluster.list_nodes("relay")):

        async def serve_connection(reader, writer, index=index, name=name):
            connection = socket.socket(proto=socket.IPPROTO_TCP)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
            connection.connect((cluster.hosts[name], cluster.ports[name]))
            relay_reader, relay_writer = await asyncio.open_connection(sock=connection)
            await asyncio.gather(
                copy_bytes(reader, relay_writer, index), copy_bytes(relay_reader, writer, index)
            )

        await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT + index)
    await asyncio.sleep(120)


def start_proxies(cluster):
    """Return the delay in seconds of each relay's proxy, which the caller can change."""
    relays = cluster.list_nodes("relay")
    delays = FORK.Array("d", len(relays), lock=False)
    start_process(lambda: asyncio.run(run_proxies(cluster, delays)))
    rules = "".join(
        f"meta mark != {PROXY_MARK} ip daddr {cluster.hosts[name]} tcp dport {cluster.ports[name]} "
        f"dnat to 127.0.0.1:{PROXY_PORT + index};"
        for index, name in enumerate(relays)
    )
    chain = f"chain output {{ type nat hook output priority -100; {rules} }}"
    run_tool("nft", "-f", "-", input_text=f"table ip proxy {{\n{chain}\n}}\n")
    return delays
