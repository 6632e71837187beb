"""A proxy that delays TCP segments."""

import asyncio
import logging

from .clock import get_time
from .processes import start_process


def start_proxy(listen_address, target_address, get_delay):
    """Forward TCP connections in a child process. `get_delay(is_request, byte_count)` returns a delay in
    seconds.
    """

    async def forward_segments(reader, writer, is_request):
        queue = asyncio.Queue()

        async def read_segments():
            data = b"first"
            while data:
                try:
                    data = await reader.read(1 << 20)
                except OSError:
                    data = b""
                queue.put_nowait((get_time() + (get_delay(is_request, len(data)) if data else 0), data))

        task = asyncio.create_task(read_segments())
        while True:
            due_time, data = await queue.get()
            await asyncio.sleep(max(0, due_time - get_time()))
            if not data:
                break
            writer.write(data)
        await asyncio.sleep(0.2)  # The end of the stream arrives after its last segment.
        writer.close()
        await task

    async def handle_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection(*target_address.split(":"))
        except OSError:
            return writer.close()
        await asyncio.gather(
            forward_segments(reader, target_writer, True), forward_segments(target_reader, writer, False)
        )

    async def run_server():
        logging.getLogger("asyncio").setLevel(logging.CRITICAL)
        async with await asyncio.start_server(handle_connection, *listen_address.split(":")):
            await asyncio.sleep(600)

    return start_process(lambda: asyncio.run(run_server()))


def route_store_through_proxies(cluster, names, get_delay):
    """Make the nodes `names` reach the client port of every other store member through a proxy."""
    text = cluster.config_path.read_text()
    for index, store in enumerate(cluster.list_nodes("store")):
        if store not in names:
            address = f"{cluster.host}:{8000 + index}"
            start_proxy(address, cluster.get_address(store), get_delay)
            text = text.replace(f'"{cluster.get_address(store)}"', f'"{address}"')
    path = cluster.directory / "proxied.toml"
    path.write_text(text)
    for name in names:
        cluster.commands[name][3] = str(path)
