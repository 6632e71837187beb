"""One Python register_face() is applied twice, and restores a face after its acknowledged deletion.

It is the creator's first write, so it has no expected_version. Its response is lost, and the client has no
connection while another client writes 7 faces and deletes the face. The retry gets 307, which the client
follows.

--control: 2 faces and the deletion, so that the retry is still recognized.
"""

import asyncio
import concurrent.futures
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client
from harness.faces import create_identity, register_face
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.tcp_proxy import start_proxy
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(2, 2) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        register_face(cluster, 2)
        address, target = f"{cluster.host}:8000", f"{cluster.host}:{cluster.http_ports['controller-0']}"
        proxy = start_proxy(address, target, lambda is_request, _: 0 if is_request else 0.4)
        time.sleep(1)
        token = cluster.create_token("face", 1)
        proxied_cluster = client.Cluster(
            cluster.directory / "keys/ca.crt", [cluster.get_address("controller-0")], [address]
        )
        registry = client.FaceRegistry(proxied_cluster, 1, token)

        def get_face():
            return cluster.request_http("controller-0", "GET", "/v1/faces/1", token=token, timeout=10)

        future = executor.submit(asyncio.run, registry.register_face(create_identity(1, 100)))
        wait_until(lambda: get_face()[0] == 200, 10, "the commit of the registration")
        proxy.kill()
        for write_index in range(2 if IS_CONTROL else 7):
            register_face(cluster, 1, write_index)
        run_checked(cluster, "face", "delete", "--creator", 1)
        require_condition(not future.done(), "the response was not lost")
        print("deleted:", get_face())
        start_proxy(address, target, lambda *_: 0)
        print("register_face():", future.exception(40) or future.result())
        status, body = get_face()
        print("afterwards:", status, body)
    return status == 200


if __name__ == "__main__":
    run_main(main)
