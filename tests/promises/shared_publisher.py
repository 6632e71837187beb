"""Publishes through shared_publisher.cpp, whose streams share their connections to the relays."""
import io
import socket
import struct
import subprocess
import tomllib

from record_format import DECLARED_FRAME_RATE

from cluster import BINARY, start_child  # record_format extends sys.path.

END_LINE = b"the end is stored\n"


def start_server(cluster):
    """Return the address of the server's socket."""
    config = tomllib.loads(cluster.config_path.read_text())
    addresses = [controller["address"] for cell in (config, *config.get("cells", ()))
                 for controller in cell["controllers"]]
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("")  # Selects an unused abstract address.
        listener.listen(128)
        cluster.processes.append(start_child(
            [BINARY.with_name("shared-publisher"), cluster.key_directory, *addresses], stdin=listener))
        return listener.getsockname()


class SharedPublisher:
    """One stream, with the part of the interface of subprocess.Popen that `publish` is used through."""

    def __init__(self, address, creator, token, bytes_per_second):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(address)
        self.stdin = self.raw = self
        self.stderr = self.socket.makefile("rb")
        self.exit_code = None
        self.write(f"{creator} {DECLARED_FRAME_RATE} {bytes_per_second} {token}".encode())

    def write(self, message):
        self.socket.sendall(struct.pack("<I", len(message)) + message)

    def close(self):
        self.socket.shutdown(socket.SHUT_WR)

    def wait(self, timeout=None):
        if self.exit_code is None:
            self.socket.settimeout(timeout)
            try:
                with self.socket, self.stderr:
                    log = self.stderr.read()
            except TimeoutError:
                raise subprocess.TimeoutExpired("shared-publisher", timeout) from None
            self.stderr, self.exit_code = io.BytesIO(log), int(log != END_LINE)
        return self.exit_code

    def kill(self):
        self.stderr, self.exit_code = io.BytesIO(b"the publisher did not finish"), 1
