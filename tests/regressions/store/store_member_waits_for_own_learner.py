"""A restarted store member never rejoins if its request to add a learner arrives just after its 1 s timeout.

store-2 reaches the other members through a proxy, which delays that request by 1.8 s, as TCP retransmissions
do. To make the order certain, it also delays the next attempt's second member list until then. The member
waits forever for a learner that is its own, with the state "joining" and an empty detail.

--control: the request is delayed by 0.5 s.
"""

import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.processes import FORK
from harness.store import describe_stores
from harness.tcp_proxy import route_store_through_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=70)]


MAX_RESTART_COUNT = 6
# Sizes of TLS records: cluster/member/add, and a request with an empty body (status or member list).
ADD_REQUEST_BYTES, EMPTY_REQUEST_BYTES = range(205, 221), range(148, 165)
CLOSE_NOTIFY_BYTES = 24
# The first request can share a segment with the client certificate.
HANDSHAKE_AND_REQUEST_BYTES = range(790, 900)


def main():
    is_armed, due_time, later_request_count = FORK.Value("b", False), 0, 0

    def get_delay(is_request, byte_count):
        nonlocal due_time, later_request_count
        if is_request and byte_count in ADD_REQUEST_BYTES and is_armed.value:
            is_armed.value, due_time, later_request_count = (
                False,
                get_time() + (0.5 if IS_CONTROL else 1.8),
                0,
            )
            return due_time - get_time()
        if is_request and byte_count == CLOSE_NOTIFY_BYTES and get_time() < due_time:
            return due_time + 0.1 - get_time()  # etcd cancels a request whose connection has already closed.
        is_empty_request = byte_count in EMPTY_REQUEST_BYTES or byte_count in HANDSHAKE_AND_REQUEST_BYTES
        if is_request and is_empty_request and get_time() < due_time:
            later_request_count += 1
            return due_time + 0.1 - get_time() if later_request_count == 3 else 0
        return 0

    with LocalCluster(
        1, 1, prepare_directory=lambda cluster: route_store_through_proxies(cluster, ["store-2"], get_delay)
    ) as cluster:
        for index in range(MAX_RESTART_COUNT):
            cluster.terminate_nodes(["store-2"])
            time.sleep(1)
            is_armed.value = True
            cluster.start_node("store-2")
            try:
                wait_until(lambda: cluster.is_ready("store-2"), 45, "readiness of store-2")
            except TimeoutError as error:
                print(
                    f"restart {index + 1}: {error}\n{describe_stores(cluster)}\n"
                    f"{cluster.read_log('store-2', 1)}"
                )
                return True
            if is_armed.value:
                raise RuntimeError("the proxy did not recognize the request that adds the learner")
    return False


if __name__ == "__main__":
    run_main(main)
