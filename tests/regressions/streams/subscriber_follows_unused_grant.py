"""`subscribe` gets no frame of a live stream if it located the unused one of two grants of one request.

The leader's answer to a publisher is delayed. The leader stops, and its successor cannot reach the granted
relays for a few seconds, so it grants the publisher's retry again. A subscriber locates that grant. The
publisher then gets the first answer.
--control: the subscriber starts after the partition has ended.
"""

import socket
import subprocess
import threading
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import wait_for_lease_groups
from harness.processes import set_parent_death_signal
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


class DelayingProxy:
    """Forwards nothing until `accept_event` is set. Holds what follows the TLS handshake until
    `response_event` is set.
    """

    def __init__(self, host, port):
        self.target, self.listener = (host, port), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.accept_event, self.response_event = threading.Event(), threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        self.accept_event.wait()
        for _ in range(1000):
            source, request_chunks = self.listener.accept()[0], []
            try:
                target = socket.create_connection(self.target)
            except OSError:
                source.close()
                continue
            for arguments in (
                (source, target, request_chunks, False),
                (target, source, request_chunks, True),
            ):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, request_chunks, is_response):
        try:
            while data := source.recv(65536):
                if not is_response:
                    request_chunks.append(len(data))
                elif len(request_chunks) > 1:
                    self.response_event.wait()
                target.sendall(data)
            if is_response:
                time.sleep(0.5)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        leader = cluster.find_leader()
        proxies = {
            name: DelayingProxy(cluster.hosts[name], cluster.ports[name])
            for name in cluster.list_nodes("controller")
        }
        publisher = RecordedPublisher(
            cluster, 1, controller_addresses=[proxy.address for proxy in proxies.values()]
        )
        proxies[leader].accept_event.set()
        first_id = int(wait_until(cluster.list_streams, 10, "the first grant")[0]["stream_id"])
        time.sleep(0.3)
        cluster.set_blocked_pairs(
            create_pairs(cluster.find_relays(1), [name for name in proxies if name != leader])
        )
        cluster.terminate_nodes([leader])
        for proxy in proxies.values():
            proxy.accept_event.set()
        try:
            second_id = int(wait_until(cluster.list_streams, 6, "the second grant")[0]["stream_id"])
        except TimeoutError:
            second_id = None
        output_path = cluster.directory / "output.json"

        def start_subscriber():
            return subprocess.Popen(
                cluster.create_command(
                    "subscribe", "--creator", 1, "--format", "json", "--output", output_path
                ),
                stderr=subprocess.PIPE,
                text=True,
                preexec_fn=set_parent_death_signal,
            )

        command = None if IS_CONTROL else start_subscriber()
        time.sleep(1)
        proxies[leader].response_event.set()
        publisher.wait_until_open(10)
        cluster.set_blocked_pairs([])
        for proxy in proxies.values():
            proxy.response_event.set()
        print(f"grants {first_id} and {second_id}; the publisher opened {publisher.stream_id}")
        if IS_CONTROL:
            time.sleep(6)
            command = start_subscriber()
        start_time = get_time()

        def count_frames():
            return len(output_path.read_text().splitlines()) if output_path.exists() else 0

        while get_time() - start_time < 90 and command.poll() is None and count_frames() < 60:
            time.sleep(0.2)
        exit_code, duration = command.poll(), get_time() - start_time
        command.kill()
        print(
            f"subscribe: {count_frames()} frames in {duration:.1f} s, exit code {exit_code}: "
            f"{command.communicate()[1].strip()[-400:]!r}"
        )
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(1)
        print(
            f"a later subscriber: stream {subscriber.stream_id}, {dict(subscriber.count_outcomes())}; "
            f"publisher error: {publisher.error}"
        )
        return count_frames() == 0


if __name__ == "__main__":
    run_main(main)
