"""Cuts relays off from the controllers only: their clients, workers and other relays stay reachable."""
import asyncio
import contextlib
import functools
import threading


class ControllerProxy:
    """Forwards TCP bytes. A partition holds them in both directions and closes nothing, like packet loss."""

    def __init__(self, loop):
        self.loop = loop
        self.open_events = {}

    def set_partitioned(self, relay, is_partitioned):
        async def set_event():
            event = self.open_events[relay.name]
            event.clear() if is_partitioned else event.set()
        asyncio.run_coroutine_threadsafe(set_event(), self.loop).result()

    async def forward_bytes(self, open_event, reader, writer):
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    await open_event.wait()
                    writer.write(data)
            await open_event.wait()

    async def serve_relay(self, relay, controller, relay_reader, relay_writer):
        open_event = self.open_events[relay.name]
        with contextlib.closing(relay_writer), contextlib.suppress(OSError, asyncio.CancelledError):
            await open_event.wait()
            reader, writer = await asyncio.open_connection(*controller.address.rsplit(":", 1))
            await asyncio.gather(self.forward_bytes(open_event, relay_reader, writer),
                                 self.forward_bytes(open_event, reader, relay_writer))


@contextlib.contextmanager
def start_controller_proxy(cluster):
    """Restart every relay with a configuration in which the controllers' addresses are the proxy's."""
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:
        proxy = ControllerProxy(runner.get_loop())
        for relay in cluster.relays:
            proxy.open_events[relay.name] = asyncio.Event()
            proxy.open_events[relay.name].set()
            text = cluster.config_path.read_text()
            for controller in cluster.controllers:
                server = runner.run(asyncio.start_server(
                    functools.partial(proxy.serve_relay, relay, controller), "127.0.0.1", 0))
                stack.callback(server.close)
                text = text.replace(controller.address, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            config_path = cluster.directory / f"{relay.name}.toml"
            config_path.write_text(text)
            relay.arguments[relay.arguments.index("--config") + 1] = config_path
            relay.kill()
            relay.start()
        thread = threading.Thread(target=proxy.loop.run_forever)
        thread.start()
        stack.callback(thread.join)
        stack.callback(proxy.loop.call_soon_threadsafe, proxy.loop.stop)
        for relay in cluster.relays:
            relay.wait_until_ready()
        yield proxy
