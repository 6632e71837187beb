"""A peer with the worker certificate makes a controller's memory grow without bound.

A message that the sender's role does not allow must close the connection. A registry message (LeaseRequest)
from a worker is answered with an error instead, the connection stays open, and the errors queue without a
limit while the worker does not read. The script stops after 5 million messages of 8 bytes, or once the
controller has exited; the nodes have an address space limit of 1 GiB.
--control sends another forbidden type (AdmitRequest), which closes the connection.
"""

import time

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant
from harness.wire import ADMIT_REQUEST, LEASE_REQUEST, WireConnection, encode_message

VARIANTS = [Variant(seconds=15, core_count=2)]


def main():
    with LocalCluster(relay_count=2, worker_count=2, memory_limit=1 << 30) as cluster:
        name = cluster.find_leader()
        initial_mib = peak_mib = cluster.get_resident_mib(name)
        require_condition(initial_mib, f"{name} is not running")
        batch, sent_bytes, start_time = (
            encode_message(ADMIT_REQUEST if IS_CONTROL else LEASE_REQUEST) * 10_000,
            0,
            get_time(),
        )
        with WireConnection(cluster, cluster.get_address(name), "worker") as connection:
            try:
                for _ in range(500):
                    connection.socket.sendall(batch)
                    sent_bytes, peak_mib = (
                        sent_bytes + len(batch),
                        max(peak_mib, cluster.get_resident_mib(name)),
                    )
            except OSError as error:
                print("sending ended with", repr(error))
            time.sleep(2)
            peak_mib = max(peak_mib, cluster.get_resident_mib(name))
        print(
            f"sent {sent_bytes / 1e6:.0f} MB in {get_time() - start_time - 2:.1f} s; "
            f"resident memory {initial_mib} -> {peak_mib} MiB; "
            f"exit code {cluster.processes[name].poll()}; last log line: {cluster.read_log(name, 1)}"
        )
        return not cluster.is_running(name) or peak_mib > initial_mib + 256


if __name__ == "__main__":
    run_main(main)
