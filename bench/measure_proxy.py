"""Measures the CPU time per frame of HAProxy or nginx on one core, with TLS on both sides."""
import contextlib
import re
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from measure_relay import Load
from processes import read_cpu_seconds, read_tls_libraries, run_on_cores, split_cores

TEMPLATE_DIRECTORY = Path(__file__).resolve().parent / "peers"
PROXY_COMMANDS = {"haproxy": ["haproxy", "-db", "-f", "haproxy.cfg"],
                  "nginx": ["nginx", "-e", "stderr", "-p", ".", "-c", "nginx.conf"]}
# Puts the heap on huge pages, which saves a proxy about 6%.
PROXY_ENVIRONMENT = ["env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=8388608",
                     "OPENSSL_CONF=openssl.cnf"]
BACKEND_COMMAND = ["env", "PORT={port}", "haproxy", "-db", "-f", "backend.cfg"]
# A TLS handshake costs as much as about ten frames, so this keeps handshakes under 1% of the result.
MAX_HANDSHAKES_PER_FRAME = 0.001
MAX_WARMUP_SECONDS = 30
OPEN_LOOP_WARMUP_SECONDS = 6


class BackendCounts(NamedTuple):
    frame_count: int
    handshake_count: int


class ProxyResult(NamedTuple):
    cpu_us_per_frame: float
    tls_libraries: set[Path]
    p99_delay_ms: float | None = None


class RunningProxy(NamedTuple):
    pid: int
    port: int
    directory: Path
    generator_cores: list[int]


def reserve_port(stack: contextlib.ExitStack) -> int:
    """Bind a port without listening, so that only a socket with SO_REUSEADDR can use it."""
    reservation = stack.enter_context(socket.socket())
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(reservation.getsockname()[1])


def wait_for_port(port: int) -> None:
    for _ in range(200):
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.05)
    raise SystemExit(f"nothing listens on port {port} after 10 s")


def get_module_directory(binary: str) -> Path:
    return Path(binary).resolve().parents[1] / "lib"


def write_files(binary: str, directory: Path, proxy_port: int, backend_ports: list[int],
                frame_bytes: int) -> None:
    substitutions = {
        "PROXY_PORT": proxy_port, "FRAME_BYTES": frame_bytes,
        "MODULE_DIRECTORY": get_module_directory(binary),
        "HAPROXY_SERVERS": "\n".join(f"    server s{port} 127.0.0.1:{port}" for port in backend_ports),
        "NGINX_SERVERS": "\n".join(f"        server 127.0.0.1:{port};" for port in backend_ports)}
    for template in TEMPLATE_DIRECTORY.iterdir():
        text = re.sub(r"@([A-Z_]+)@", lambda match: str(substitutions[match[1]]), template.read_text())
        (directory / template.name).write_text(text)
    (directory / "frame.bin").write_bytes(b"y" * frame_bytes)
    (directory / "cluster.toml").write_text(
        'key_directory = "keys"\ncontrollers = [{address = "localhost:1", http_address = "localhost:2"}]\n')
    subprocess.run([binary, "keys", "generate", "--config", directory / "cluster.toml"], check=True,
                   stdout=subprocess.DEVNULL)
    (directory / "server.pem").write_text(
        "".join((directory / "keys" / name).read_text() for name in ("relay.key", "relay.crt")))


def start_proxy(stack: contextlib.ExitStack, binary: str, name: str, frame_bytes: int,
                backend_commands: list[list[str]], is_batching: bool = False) -> RunningProxy:
    """Each backend's command gets its port in place of {port}."""
    proxy_cores, load_cores = split_cores(1)
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    proxy_port = reserve_port(stack)
    backend_ports = [reserve_port(stack) for _ in backend_commands]
    write_files(binary, directory, proxy_port, backend_ports, frame_bytes)
    for port, command in zip(backend_ports, backend_commands):
        stack.enter_context(run_on_cores(load_cores[:-1][:len(backend_ports)] or load_cores,
                                         [word.format(port=port) for word in command], cwd=directory))
    preload = [f"LD_PRELOAD={get_module_directory(binary)}/libproxy_batching.so"] if is_batching else []
    proxy = stack.enter_context(
        run_on_cores(proxy_cores, PROXY_ENVIRONMENT + preload + PROXY_COMMANDS[name], cwd=directory))
    for port in [*backend_ports, proxy_port]:
        wait_for_port(port)
    return RunningProxy(proxy.pid, proxy_port, directory, load_cores[-1:])


def read_backend_counts(directory: Path) -> BackendCounts:
    frame_count = handshake_count = 0
    for socket_path in directory.glob("*.sock"):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(socket_path))
            connection.sendall(b"show info\n")
            fields = dict(re.findall(r"^(\w+): (\d+)$", connection.makefile().read(), re.MULTILINE))
        frame_count += int(fields["CumReq"])
        handshake_count += int(fields["CumSslConns"])
    return BackendCounts(frame_count, handshake_count)


def measure_steady_cost(proxy_pid: int, directory: Path, seconds: int) -> float:
    """Return the microseconds per frame of the first interval in which the proxy has stopped connecting."""
    for _ in range(MAX_WARMUP_SECONDS // seconds + 1):
        start_seconds, start = read_cpu_seconds(proxy_pid), read_backend_counts(directory)
        time.sleep(seconds)
        end_seconds, end = read_cpu_seconds(proxy_pid), read_backend_counts(directory)
        frame_count = end.frame_count - start.frame_count
        # The added handshake excludes the time before the first frames, in which the counts barely change.
        if end.handshake_count - start.handshake_count + 1 < MAX_HANDSHAKES_PER_FRAME * frame_count:
            return (end_seconds - start_seconds) * 1e6 / frame_count
    raise SystemExit(f"the proxy still opens backend connections after {MAX_WARMUP_SECONDS} s")


def measure_saturated_proxy(binary: str, name: str, connection_count: int, load: Load) -> ProxyResult:
    """Each connection sends a frame when its last one returns, and one backend answers at once.

    wrk and the backend have one thread. More threads would sleep more often, and on loopback the proxy pays
    for waking them: see journal/peer-comparison.md.
    """
    with contextlib.ExitStack() as stack:
        proxy = start_proxy(stack, binary, name, load.frame_bytes, [BACKEND_COMMAND])
        arguments = ["wrk", "--threads", 1, "--connections", connection_count, "--timeout", "20s",
                     "--script", "post_frame.lua", "--duration", "1h", f"https://127.0.0.1:{proxy.port}"]
        generator = stack.enter_context(
            run_on_cores(proxy.generator_cores, arguments, cwd=proxy.directory, stdout=subprocess.PIPE))
        measure_steady_cost(proxy.pid, proxy.directory, seconds=1)  # The warm-up.
        cost = measure_steady_cost(proxy.pid, proxy.directory, load.seconds)
        tls_libraries = read_tls_libraries(proxy.pid)
        generator.send_signal(signal.SIGINT)  # It prints its summary.
        output = generator.communicate()[0]
        if generator.returncode != 0 or "Non-2xx" in output or "Socket errors" in output:
            raise SystemExit(f"{name} did not forward every frame:\n{output}")
    return ProxyResult(cost, tls_libraries)


def measure_pool_proxy(binary: str, name: str, load: Load, is_batching: bool) -> ProxyResult:
    """The proxy gets the relay's open-loop `load`, and one backend with a service time for each worker."""
    peers = str(Path(binary).resolve().with_name("http_peers"))
    backend_command = [peers, "backend", "keys", "127.0.0.1:{port}", str(load.slots), str(load.service_ms)]
    with contextlib.ExitStack() as stack:
        proxy = start_proxy(stack, binary, name, load.frame_bytes,
                            [backend_command] * load.get_worker_count(), is_batching)
        arguments = [peers, "load", "keys", f"127.0.0.1:{proxy.port}", load.streams, load.frame_bytes]
        generator = stack.enter_context(
            run_on_cores(proxy.generator_cores, arguments, cwd=proxy.directory, stdout=subprocess.PIPE))

        def read_second() -> tuple[int, float]:
            """Return the frame count and the 99th percentile delay."""
            fields = generator.stdout.readline().split() if generator.stdout else []
            if not fields:
                raise SystemExit(f"{name} did not forward every frame")
            return int(fields[0]), float(fields[1])

        for _ in range(OPEN_LOOP_WARMUP_SECONDS):
            read_second()
        start_seconds = read_cpu_seconds(proxy.pid)
        frame_counts, delays = zip(*(read_second() for _ in range(load.seconds)))
        cost = (read_cpu_seconds(proxy.pid) - start_seconds) * 1e6 / sum(frame_counts)
        tls_libraries = read_tls_libraries(proxy.pid)
    return ProxyResult(cost, tls_libraries, statistics.median(delays))
