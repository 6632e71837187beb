"""`audit --creator` says "no leak" without any record of a visible stream, after a loss of the relay history.

Three of five relays are cut off, and a replaced stream continues on them. The controllers restart with empty
state directories, so none lists those relays, although their group leases last for 180 s.
--upgrade: the controllers are upgraded from c7dc7ce instead, and keep their directories.
--control: the controllers keep their directories and their release.
"""

import json
import sys
import time

from audit_trusts_lowered_max_outage import MARGIN_SECONDS, WINDOW_SECONDS, run_audit
from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import BINARY, IS_CONTROL, find_release_binary
from harness.faces import register_face
from harness.operations import erase_state, start_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=65), Variant("--upgrade", seconds=65)]
IS_UPGRADE = "--upgrade" in sys.argv


def select_controller_binary(cluster):
    for name in cluster.list_nodes("controller"):
        cluster.commands[name][0] = find_release_binary("c7dc7ce") if IS_UPGRADE else BINARY


def main():
    with LocalCluster(5, 3, is_routed=True, prepare_directory=select_controller_binary) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        old_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        old_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        cut_off_relays = list(dict.fromkeys(cluster.find_relays(1) + cluster.list_nodes("relay")))[:3]
        other_nodes = set(cluster.list_nodes("controller") + cluster.list_nodes("relay")) - {*cut_off_relays}
        cluster.set_blocked_pairs(create_pairs(cut_off_relays, other_nodes))
        for name in cluster.list_nodes("controller"):
            cluster.terminate_nodes([name])
            if not IS_CONTROL and not IS_UPGRADE:
                erase_state(cluster, [name])
            cluster.commands[name][0] = BINARY
            start_nodes(cluster, [name])
        time.sleep(6)
        new_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        center_time = get_time() + MARGIN_SECONDS
        time.sleep(2 * MARGIN_SECONDS)
        result = run_audit(cluster, center_time)
    visible_count = old_subscriber.count_outcomes(center_time - 1, center_time + WINDOW_SECONDS)["face"]
    recorded_ids = {int(json.loads(line)["stream_id"]) for line in result.stdout.splitlines()}
    print(
        f"exit code {result.returncode}: {result.stderr.strip()}\nstreams with records: {recorded_ids}; "
        f"the replaced stream {old_publisher.stream_id} had {visible_count} visible frames"
    )
    require_condition(visible_count, "the replaced stream had no visible frame in the period")
    require_condition(new_publisher.stream_id in recorded_ids, "audit printed no record of the new stream")
    require_condition(result.returncode in (0, 2), f"audit exited with {result.returncode}")
    return result.returncode == 0 and old_publisher.stream_id not in recorded_ids


if __name__ == "__main__":
    run_main(main)
