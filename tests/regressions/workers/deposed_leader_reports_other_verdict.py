"""A leader that is cut off from the store keeps reporting itself as the leader, with another verdict and
stale streams.

Another controller takes over. The deposed one polls it twice a second and sees the higher term, but does not
step down. Its page says "failing" while `status` says "healthy" and lists two leaders, and its /v1/streams
answers 200 instead of 421. Requires root.

--control: no partition.
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=110)]


ATTEMPT_COUNT = 4  # The deposed leader steps down if it happens to send an announcement to a relay.


def run_attempt():
    with LocalCluster(2, 3, is_routed=True) as cluster:
        time.sleep(4)
        controllers, leader = cluster.list_nodes("controller"), cluster.find_leader()
        if not IS_CONTROL:
            pairs = [(leader, name) for name in cluster.list_nodes("store")]
            cluster.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs])
        time.sleep(10)
        load = Load(cluster, [1])
        time.sleep(10)
        print(cluster.run_command("status").stdout)
        verdicts = [cluster.request_http(name, "GET", "/v1/overview")[1]["verdict"] for name in controllers]
        gauges = [cluster.get_metrics(name)["is_leader"] for name in controllers]
        streams = [
            (status, len(body.get("streams", [])))
            for status, body in (cluster.request_http(name, "GET", "/v1/streams") for name in controllers)
        ]
        load.stop_streams()
    print(
        f"first leader: {leader}\nverdicts: {verdicts}\nis_leader: {gauges}\n/v1/streams (status, "
        f"count): {streams}"
    )
    require_condition(any(gauges), "no controller leads")
    return len(set(verdicts)) > 1 or sum(gauges) > 1


if __name__ == "__main__":
    run_main(lambda: any(run_attempt() for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT)))
