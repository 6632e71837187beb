"""With the default limits, one subscribe token for one creator locks viewers of other creators out of a
relay.

The token opens up to 1,700 subscriptions to creator 1 on one connection to each relay. The stream declares
the usual 380,000 bytes/s and sends frames of one tile. The second viewer of creator 2 must be accepted.
--control: 10 subscriptions.
"""

import socket
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, messages, stand_in
from harness.outcome import require_condition
from harness.processes import FORK, start_process
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, core_count=2)]


def open_subscriptions(cluster, name, token, stream_id, counts):
    connection = cluster.tls_context.wrap_socket(
        socket.create_connection((cluster.hosts[name], cluster.ports[name]))
    )
    connection.sendall(
        b"".join(
            messages.encode_message(
                messages.Subscribe(token=token, creator_id=1, stream_id=stream_id, subscription_id=index + 1)
            )
            for index in range(10 if IS_CONTROL else 1700)
        )
    )
    while data := connection.recv(1 << 20):
        counts.value += len(data)


def main():
    with LocalCluster(2, 3) as cluster:
        publisher = RecordedPublisher(cluster, 1)
        publisher.frame = stand_in.encode_frame(1, [bytes(256)])
        publisher.wait_until_open()
        RecordedPublisher(cluster, 2).wait_until_open()
        first_viewer = RecordedSubscriber(cluster, 2).wait_until_open()
        token, byte_count, start_time = (
            cluster.create_token("subscribe", 1),
            FORK.Value("q", 0, lock=False),
            get_time(),
        )
        for name in cluster.list_nodes("relay"):
            start_process(open_subscriptions, cluster, name, token, publisher.stream_id, byte_count)
        time.sleep(3)
        errors, accepted_count = [], 0
        for _ in range(10):
            viewer = RecordedSubscriber(cluster, 2, timeout=5)
            viewer.is_stopping = True
            time.sleep(1.5)
            accepted_count += bool(viewer.outputs)
            errors += [viewer.error] if viewer.error else []
        print(
            f"{len(errors)} of 10 further viewers of creator 2 were refused: {errors[:1]}\n"
            "the token's subscriptions received "
            f"{byte_count.value / (get_time() - start_time) / 1e6:.1f} MB/s; first viewer: "
            f"{dict(first_viewer.count_outcomes(start_time))}; "
            f"status: {cluster.run_command('status').stdout.splitlines()[0]}"
        )
        has_fault = any(error.code == client.ErrorCode.NO_CAPACITY for error in errors)
        require_condition(
            byte_count.value and (has_fault or accepted_count), "the subscriptions received no frame"
        )
        return has_fault


if __name__ == "__main__":
    run_main(main)
