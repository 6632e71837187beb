"""The verdict is healthy although the followers cannot reach the store, and answer 503.

Both followers are cut off from the store. After the leader's SIGTERM, as in a rolling restart, none can lead.
Their /readyz must agree with whether they take work: a new stream needs its face from one of them.

--control: nothing is cut off.
"""

import json
import time

from harness.case import run_main
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import run_checked, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(2, 2, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        leader = cluster.find_leader()
        followers = [name for name in cluster.list_nodes("controller") if name != leader]
        if not IS_CONTROL:
            cluster.set_blocked_pairs(create_pairs(followers, cluster.list_nodes("store")))
        time.sleep(5)
        token = cluster.create_token("face", 1)
        statuses = [
            cluster.request_http(name, method, "/v1/faces/1", token=token, timeout=8)[0]
            for name, method in zip(followers, ("GET", "DELETE"))
        ]
        readiness = [cluster.is_ready(name) for name in followers]
        verdict = json.loads(run_checked(cluster, "status", "--json"))["overview"]["verdict"]
        _, outcome_counts = sample_stream(cluster, 2)
        print(f"face requests: {statuses}, readiness: {readiness}, verdict: {verdict}, {outcome_counts}")
    require_condition(IS_CONTROL or statuses == [503, 503], "the followers still reach the store")
    return (verdict == "healthy") != IS_CONTROL or all(readiness) != (outcome_counts["blurred"] > 0)


if __name__ == "__main__":
    run_main(main)
