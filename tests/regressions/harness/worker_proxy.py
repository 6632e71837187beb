"""A proxy that rewrites the Result messages of one real worker (docs/reference/protocol-worker.md)."""

import asyncio
import contextlib
import ssl
import struct

from .clock import get_time
from .processes import start_process

MESSAGE_HEADER = struct.Struct("<IHH")
DISPATCH_TYPE, RESULT_TYPE = 0x0205, 0x0207
ATTEMPT_HEADER_BYTES = 72
CANARY_ID_BIT = 1 << 63


def start_worker_proxy(cluster, name, rewrite_result, observe_dispatch=lambda body: None):
    """Make worker `name` advertise a proxy. Call it from `prepare_directory`, before the worker starts.

    rewrite_result(body, dispatch_time) may change the bytearray `body`. Both callbacks run in a child
    process.
    """
    keys, host, port = cluster.directory / "keys", cluster.hosts[name], cluster.ports[name]
    cluster.commands[name] += ["--advertise", f"{host}:{port + 1}"]
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(keys / "worker.crt", keys / "worker.key")
    server_context.num_tickets = 0
    client_context = ssl.create_default_context(cafile=keys / "ca.crt")
    client_context.check_hostname = False
    client_context.load_cert_chain(keys / "relay.crt", keys / "relay.key")

    async def forward_messages(reader, writer, dispatch_times):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                byte_count, message_type, version = MESSAGE_HEADER.unpack(
                    await reader.readexactly(MESSAGE_HEADER.size)
                )
                body = bytearray(await reader.readexactly(byte_count))
                if message_type == DISPATCH_TYPE:
                    dispatch_times[bytes(body[:8])] = get_time()
                    observe_dispatch(body)
                elif message_type == RESULT_TYPE:
                    rewrite_result(body, dispatch_times.pop(bytes(body[:8])))
                writer.write(MESSAGE_HEADER.pack(len(body), message_type, version) + body)

    async def serve_relay(relay_reader, relay_writer):
        with contextlib.closing(relay_writer), contextlib.suppress(OSError):
            worker_reader, worker_writer = await asyncio.open_connection(host, port, ssl=client_context)
            dispatch_times = {}
            await asyncio.gather(
                forward_messages(relay_reader, worker_writer, dispatch_times),
                forward_messages(worker_reader, relay_writer, dispatch_times),
            )

    async def run_server():
        await (await asyncio.start_server(serve_relay, host, port + 1, ssl=server_context)).serve_forever()

    return start_process(lambda: asyncio.run(run_server()))
