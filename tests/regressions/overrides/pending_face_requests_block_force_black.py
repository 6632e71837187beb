"""Waiting face requests of five creators make a controller refuse /healthz, /metrics and force-black.

A relay is killed, so deletions for its creators wait for its lease. Five creators each send 60 deletions to
controller-0, within the limit of 64; 52 of them have an unused body of 256 KiB. Other requests must still be
served.
--control: the deletions have no body.
"""

import socket
import time

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=20, core_count=2)]


CREATORS = range(1, 6)


def main():
    with LocalCluster(2, 3) as cluster:
        time.sleep(2)
        # The recorder does not see the deletions.
        load = Load(cluster, CREATORS, frames_per_second=5, timeout=5, is_checked=False)
        requests = []
        for index in range(60):
            for creator in CREATORS:
                token, body = (
                    cluster.create_token("face", creator),
                    bytes(0 if IS_CONTROL or index >= 52 else 256 << 10),
                )
                version = cluster.request_http("controller-0", "GET", f"/v1/faces/{creator}", token=token)[1][
                    "version"
                ]
                header = (
                    f"DELETE /v1/faces/{creator}?expected_version={version}&request_id=same HTTP/1.1\r\n"
                    "Host: controller\r\n"
                    f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
                )
                requests.append(header.encode() + body)
        connections = [
            cluster.tls_context.wrap_socket(
                socket.create_connection((cluster.host, cluster.http_ports["controller-0"]), 5)
            )
            for _ in requests
        ]
        cluster.kill_node("relay-0")
        start_time = get_time()
        for index, (connection, request) in enumerate(zip(connections, requests)):
            time.sleep(0.3 if index == 52 * len(CREATORS) else 0)
            connection.sendall(request)
        time.sleep(0.2)
        responses = {
            path: cluster.request_http("controller-0", method, path, timeout=10)
            for method, path in (("GET", "/healthz"), ("GET", "/metrics"), ("PUT", "/v1/creators/9/black"))
        }
        print(
            f"{get_time() - start_time:.1f} s after the kill:",
            {path: (status, str(body)[:50]) for path, (status, body) in responses.items()},
        )
        wait_until(
            lambda: cluster.request_http("controller-0", "GET", "/healthz")[0] == 200,
            20,
            "status 200 from /healthz",
        )
        print(f"/healthz is 200 at {get_time() - start_time:.1f} s")
        require_condition(
            all(record.admission_time for record in load.stop_streams()), "a stream was refused"
        )
    return any(status != 200 for status, _ in responses.values())


if __name__ == "__main__":
    run_main(main)
