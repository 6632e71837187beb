"""A delayed request of `restore` overwrites a repeated deletion, and `restore` exits with 0.

A TCP proxy between `restore` and the store delays the request that loads the first faces. `restore` repeats
it after its timeout, and later writes the deletion. The delayed request then arrives and applies, because the
load and the replay have the same condition on the head.

--control: the proxy drops the request instead of delivering it late.
"""

import base64
import http.client
import json
import socket
import ssl
import subprocess
import threading
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.faces import import_faces
from harness.operations import accept_refusal, run_checked
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


DELETED_CREATOR, MIN_HELD_BYTES = 7, 8192


class DelayingProxy:
    """Forwards TCP. From the first read of at least MIN_HELD_BYTES, one connection's request bytes wait for
    release_request().
    """

    def __init__(self):
        self.held_bytes, self.held_upstream = b"", None

    def add_listener(self, target):
        listener = socket.create_server(("127.0.0.1", 0))

        def accept_connections():
            for _ in range(1000):
                downstream, upstream = listener.accept()[0], socket.create_connection(target)
                for arguments in ((downstream, upstream, True), (upstream, downstream, False)):
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def forward_bytes(self, source, destination, is_request):
        try:
            while data := source.recv(1 << 20):
                if is_request and self.held_upstream is None and len(data) >= MIN_HELD_BYTES:
                    self.held_upstream = destination
                if destination is self.held_upstream:
                    self.held_bytes += data
                else:
                    destination.sendall(data)
            if destination is not self.held_upstream:
                destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def release_request(self, byte_count):
        self.held_upstream.sendall(self.held_bytes[:byte_count])


def count_key_writes(cluster, context):
    """Return how often the store key of DELETED_CREATOR has been written. It only times the proxy."""
    connection = http.client.HTTPSConnection(
        cluster.hosts["store-0"], cluster.ports["store-0"], timeout=5, context=context
    )
    key = base64.b64encode(f"registry/0/face/{DELETED_CREATOR:016x}".encode()).decode()
    connection.request("POST", "/v3/kv/range", json.dumps({"key": key}))
    return sum(int(entry["version"]) for entry in json.load(connection.getresponse()).get("kvs", []))


def main():
    with LocalCluster(2, 2) as cluster:
        backup_path, keys = cluster.directory / "faces.backup", cluster.directory / "keys"
        import_faces(cluster, range(1, 500))
        run_checked(cluster, "backup", "--output", backup_path)
        run_checked(cluster, "face", "delete", "--creator", DELETED_CREATOR)
        import_faces(cluster, range(1000, 41_000))  # These writes make the replay last over a second.
        prepare_restore(cluster)

        proxy, config_text = DelayingProxy(), cluster.config_path.read_text()
        for name in cluster.list_nodes("store"):
            address = proxy.add_listener((cluster.hosts[name], cluster.ports[name]))
            config_text = config_text.replace(f'"{cluster.get_address(name)}"', f'"{address}"')
        config_path = cluster.directory / "through-proxy.toml"
        config_path.write_text(config_text)
        context = ssl.create_default_context(cafile=keys / "ca.crt")
        context.load_cert_chain(keys / "controller.crt", keys / "controller.key")
        with open(cluster.directory / "restore.json", "w+") as output:
            restore = subprocess.Popen(
                [
                    BINARY, "restore", "--config", config_path, "--input", backup_path,
                    *copy_change_records(cluster),
                ],
                stdout=output,
                preexec_fn=set_parent_death_signal,
            )
            wait_until(lambda: proxy.held_upstream, 20, "the first large request")
            time.sleep(1)
            request_byte_count = len(proxy.held_bytes)
            wait_until(lambda: count_key_writes(cluster, context) >= 2, 40, "the repeated deletion")
            if not IS_CONTROL:
                proxy.release_request(request_byte_count)
            if restore.wait(120) != 0:
                return accept_refusal((restore.returncode, None, "restore failed"))
            output.seek(0)
            print(
                "restore exited with 0; replayed_deletion_count:",
                json.load(output)["replayed_deletion_count"],
            )
        finish_restore(cluster)
        face = cluster.time_command("face", "get", "--creator", DELETED_CREATOR)
        print("face get (expected exit code 3):", face)
    require_condition(face[0] in (0, 3), f"face get returned {face}")
    return face[0] == 0


if __name__ == "__main__":
    run_main(main)
