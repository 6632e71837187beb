"""`drain-relay`, `drain-worker` and `quarantine-worker` apply again after their acknowledged `--undo`.

The commands hedge a PUT without any identity after 300 ms, and do not cancel the first copy. Here the
connection of each command to controller-0 stalls after its handshake (a proxy holds the request), while an
operator drains and undrains both relays in turn. When the held requests arrive, both relays are drained and
no stream can start.

--control: the held requests are dropped.
"""

import json
import socket
import threading
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def start_holding_proxy(cluster, is_released):
    listener = socket.create_server((cluster.host, 8000))

    def copy_responses(source, target, has_responded):
        try:
            while data := source.recv(65536):
                has_responded.set()
                target.sendall(data)
        except OSError:
            pass

    def serve_connection(downstream):
        upstream, has_responded = (
            socket.create_connection((cluster.host, cluster.http_ports["controller-0"])),
            threading.Event(),
        )
        threading.Thread(
            target=copy_responses, args=(upstream, downstream, has_responded), daemon=True
        ).start()
        while data := downstream.recv(65536):
            if has_responded.is_set():
                is_released.wait()
            upstream.sendall(data)
        upstream.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    path = cluster.directory / "proxied.toml"
    path.write_text(
        cluster.config_path.read_text().replace(f':{cluster.http_ports["controller-0"]}"', ':8000"')
    )
    return path


def main():
    with LocalCluster(2, 3) as cluster:
        is_released = threading.Event()
        config_path = start_holding_proxy(cluster, is_released)
        for name in cluster.list_nodes("relay"):
            print(run_checked(cluster, "admin", "drain-relay", name, "--config", config_path))
            print(run_checked(cluster, "admin", "drain-relay", name, "--undo"))
        if not IS_CONTROL:
            is_released.set()
        time.sleep(3)
        overrides = json.loads(run_checked(cluster, "admin", "overrides", "--json"))
        print(f"overrides (expected none): {overrides}\n{cluster.run_command('status').stdout}")
    return overrides != []


if __name__ == "__main__":
    run_main(main)
