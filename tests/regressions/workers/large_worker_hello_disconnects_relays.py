"""One WorkerHello of the largest permitted size disconnects every relay from the controllers.

A worker sends each controller one hello of 8 MiB, whose failure_domain has no length limit, and stays
connected. The controllers copy it into HealthUpdate messages that exceed the relays' message limit. The
relays must keep their connections, and face registrations and admissions must work.
--control uses a failure_domain of 8 bytes.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.summaries import print_phases
from harness.variant import Variant
from harness.wire import (
    ADMIT_REQUEST, WORKER_HELLO, Fixed64, WireConnection, encode_fields, request_placement,
)

VARIANTS = [Variant(seconds=20, core_count=2)]


MAX_MESSAGE_BYTES = 8 << 20


def count_framing_failures(cluster):
    return sum(
        cluster.get_metrics(name).get('connection_failures_total{reason="framing"}', 0)
        for name in cluster.list_nodes("relay")
    )


def main():
    fields = {1: "other-worker", 2: "127.0.0.1:9", 4: Fixed64(7), 5: Fixed64(1), 6: 1}
    domain_bytes = 8 if IS_CONTROL else MAX_MESSAGE_BYTES - len(encode_fields(fields)) - 5
    with LocalCluster(relay_count=3, worker_count=3) as cluster:
        load = Load(cluster, [1, 2, 3], timeout=10)
        time.sleep(2)
        phases = [(get_time() - 2, "before"), (get_time(), "hello")]
        connections = [
            WireConnection(cluster, cluster.get_address(name), "worker")
            for name in cluster.list_nodes("controller")
        ]
        for connection in connections:
            connection.send_message(WORKER_HELLO, {**fields, 3: "d" * domain_bytes})
        time.sleep(6)
        failure_count = 0
        for creator in (11, 12, 13):
            phases.append((get_time(), "write and admission"))
            framing_failure_count = count_framing_failures(cluster)
            status, body = cluster.request_http(
                "controller-0", "PUT", f"/v1/faces/{creator}", bytes(range(32)),
                cluster.create_token("face", creator), timeout=12,
            )
            grant = request_placement(
                cluster, ADMIT_REQUEST,
                {2: cluster.create_token("publish", creator), 3: Fixed64(creator), 4: 30.0, 5: 4e5},
                timeout=5,
            )
            time.sleep(2)
            framing_failure_count = count_framing_failures(cluster) - framing_failure_count
            print(
                f"{get_time() - phases[1][0]:.0f} s after the hello: PUT {status} {body}; "
                f"admission {grant.error or 'granted'}; "
                f"{framing_failure_count:.0f} relay connections failed"
            )
            failure_count += status != 200 or grant.error is not None or framing_failure_count > 0
        records = load.stop_streams()
        print_phases(records, phases)
        total_count = count_framing_failures(cluster)
        print(f"{total_count:.0f} relay connections failed on an oversized message")
        return failure_count > 0 or total_count > 0


if __name__ == "__main__":
    run_main(main)
