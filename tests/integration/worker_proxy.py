"""Makes real workers faulty by rewriting their Result messages (protocol-worker.md) with a script."""
import asyncio
import contextlib
import functools
import ssl
import struct
import threading
from dataclasses import dataclass

from cluster import wait_until
from wire_client import MESSAGE_HEADER, encode_message

DISPATCH_TYPE = 0x0205
RESULT_TYPE = 0x0207
HEADER_BYTES = 72  # Of Dispatch and of Result.
ATTEMPT_ID = slice(0, 8)
BINDING = slice(8, 56)
STATUS_OFFSET = 60
STATUS_OK, STATUS_PATCH = 0, 7


@dataclass
class Result:
    """A script may change `header`, `frame` and `delay`, which is in seconds."""
    stream_id: int
    sequence: int
    header: bytearray
    frame: bytes
    delay: float = 0


def apply_patch(frame, patch):
    output, position = bytearray(frame), 16
    while position < len(patch):
        offset, byte_count = struct.unpack_from("<II", patch, position)
        position += 8 + byte_count
        output[offset:offset + byte_count] = patch[position - byte_count:position]
    return bytes(output)


class WorkerProxy:
    """Calls scripts[stream ID] with each successful result of that stream, which is then sent whole."""

    def __init__(self, cluster):
        self.scripts = {}
        self.patch_count = 0
        self.client_context = cluster.create_tls_context("relay")
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.server_context.load_cert_chain(cluster.key_directory / "worker.crt",
                                            cluster.key_directory / "worker.key")

    async def forward_messages(self, reader, writer, inputs):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readexactly(MESSAGE_HEADER.size)
                byte_count, message_type, _ = MESSAGE_HEADER.unpack(header)
                body = await reader.readexactly(byte_count)
                if message_type == DISPATCH_TYPE:
                    inputs[body[ATTEMPT_ID]] = body[HEADER_BYTES:]
                if message_type != RESULT_TYPE or byte_count == HEADER_BYTES:
                    writer.write(header + body)
                    continue
                result = Result(*struct.unpack_from("<QQ", body, BINDING.start),
                                bytearray(body[:HEADER_BYTES]), body[HEADER_BYTES:])
                input_frame = inputs.pop(body[ATTEMPT_ID])
                is_patch = body[STATUS_OFFSET] == STATUS_PATCH
                self.patch_count += is_patch
                if script := self.scripts.get(result.stream_id):
                    if is_patch:
                        result.header[STATUS_OFFSET] = STATUS_OK
                        result.frame = apply_patch(input_frame, result.frame)
                    script(result)
                asyncio.get_running_loop().call_later(
                    result.delay, writer.write, encode_message(RESULT_TYPE, result.header + result.frame))

    async def serve_relay(self, worker, relay_reader, relay_writer):
        host, port = worker.address.rsplit(":", 1)
        with contextlib.closing(relay_writer), contextlib.suppress(OSError, asyncio.CancelledError):
            worker_reader, worker_writer = await asyncio.open_connection(host, port, ssl=self.client_context)
            inputs = {}
            await asyncio.gather(self.forward_messages(relay_reader, worker_writer, inputs),
                                 self.forward_messages(worker_reader, relay_writer, inputs))


@contextlib.contextmanager
def start_worker_proxy(cluster):
    """Restart every worker so that it advertises a port of the proxy."""
    proxy = WorkerProxy(cluster)
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:
        for worker in cluster.workers:
            server = runner.run(asyncio.start_server(functools.partial(proxy.serve_relay, worker),
                                                     "127.0.0.1", 0, ssl=proxy.server_context))
            stack.callback(server.close)
            worker.kill()
            worker.start("--advertise", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        stack.callback(thread.join)
        stack.callback(loop.call_soon_threadsafe, loop.stop)
        for worker in cluster.workers:
            wait_until(lambda: worker.get_json("/debug/stats")["canary_count"] > 0)
        wait_for_healthy_workers(cluster)
        yield proxy


def wait_for_healthy_workers(cluster):
    wait_until(lambda: cluster.find_leader().get_json("/v1/status")["healthy_worker_count"] ==
               len(cluster.workers))
    for relay in cluster.relays:
        wait_until(lambda: relay.get_metric("healthy_workers") == len(cluster.workers))
