"""While controller-0 commits face writes continuously, force-black on another controller gets 503.

No node fails. The other two controllers have --delay-ms more round trip to the store. --writer-count creators
each replace their own face on controller-0, one request at a time, at most --write-rate times a second in
total. PUT /v1/creators/N/black goes to the other two, as from their status pages.
--control: no face is written meanwhile.
"""

import http.client
import json
import os
import random
import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import register_face
from harness.processes import FORK, start_process
from harness.tcp_proxy import route_store_through_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=15, core_count=3)]


WRITER_COUNT, WRITE_RATE = get_option("writer-count", 8), get_option("write-rate", 1200.0)
DELAY_SECONDS, REQUEST_COUNT = get_option("delay-ms", 10.0) / 2000, 8


def write_faces(cluster, creator, stop_event, write_count):
    connection = http.client.HTTPSConnection(
        cluster.host, cluster.http_ports["controller-0"], timeout=10, context=cluster.tls_context
    )
    headers, version, deadline = (
        {"Authorization": f"Bearer {cluster.create_token('face', creator)}"},
        "0",
        get_time() + 120,
    )
    generator, due_time = random.Random(creator), get_time()
    while not stop_event.is_set() and get_time() < deadline:
        due_time += generator.expovariate(WRITE_RATE / WRITER_COUNT)
        time.sleep(max(0, due_time - get_time()))
        connection.request(
            "PUT", f"/v1/faces/{creator}?expected_version={version}", b"face" + os.urandom(508), headers
        )
        response = connection.getresponse()
        version = json.loads(response.read()).get("version", version)
        with write_count.get_lock():
            write_count.value += response.status == 200


def main():
    def prepare(cluster):
        return route_store_through_proxies(
            cluster, ["controller-1", "controller-2"], lambda *_: DELAY_SECONDS
        )

    with LocalCluster(2, 2, prepare_directory=prepare) as cluster:
        register_face(cluster, 1)
        stop_event, write_count, load_start_time, results = FORK.Event(), FORK.Value("q", 0), get_time(), []
        writers = [
            start_process(write_faces, cluster, 1000 + index, stop_event, write_count)
            for index in range(0 if IS_CONTROL else WRITER_COUNT)
        ]
        time.sleep(2)
        for index in range(REQUEST_COUNT):
            start_time = get_time()
            status, _ = cluster.request_http(
                f"controller-{1 + index % 2}", "PUT", f"/v1/creators/{index + 1}/black", timeout=15
            )
            results.append((status, round(get_time() - start_time, 2)))
        print("force-black (status, seconds):", results)
        print(
            len(cluster.request_http("controller-0", "GET", "/v1/overrides")[1]["overrides"]),
            f"of {REQUEST_COUNT} overrides are set",
        )
        print(
            "admin force-black:",
            cluster.time_command("admin", "force-black", 99),
            cluster.run_command("status").stdout.splitlines()[0],
        )
        print(f"{write_count.value / (get_time() - load_start_time):.0f} acknowledged face writes/s")
        stop_event.set()
        for writer in writers:
            writer.join(15)
    return any(status != 200 for status, _ in results)


if __name__ == "__main__":
    run_main(main)
