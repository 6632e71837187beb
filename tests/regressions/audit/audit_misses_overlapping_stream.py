"""`audit --creator` exits with 0 ("no leak") although it has no record of one of two simultaneous streams.

The relays of a stream are cut off from the controllers and from the HTTP ports of the other relays, which
receive the copies of audit records. The creator goes live again, and both streams emit frames, as in
replaced_stream_stays_live.py --cut=controllers. The cut-off relays are then killed.

--control: the partition ends instead, so `audit` must confirm the period with the records of both streams.
"""

import json
import time

from harness.case import run_main
from harness.clock import format_wall_time, get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.namespaces import set_packet_filter
from harness.operations import cut_off_group_majority, kill_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=40), Variant("--control", seconds=40)]
WINDOW_SECONDS = 2
MARGIN_SECONDS = WINDOW_SECONDS + 6  # `audit` also reads 5 s before and after the period.
SEAL_TIMEOUT_SECONDS = 20


def block_audit_copies(cluster, relays):
    rules = [
        f"ip saddr {cluster.hosts[source]} tcp dport {cluster.http_ports[destination]} drop"
        for source in relays
        for destination in cluster.list_nodes("relay")
    ]
    set_packet_filter("audit_copies", "forward", rules)


def run_audit(cluster, center_time):
    """Repeat `audit` while it does not confirm the period, because seals can be pending."""
    deadline = get_time() + SEAL_TIMEOUT_SECONDS
    options = ["--time", format_wall_time(center_time), "--window-ms", WINDOW_SECONDS * 1000]
    while True:
        result = cluster.run_command("audit", "--creator", 1, *options)
        if result.returncode == 0 or get_time() > deadline:
            return result
        time.sleep(1)


def main():
    with LocalCluster(5, 3, is_routed=True) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        old_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        old_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        cut_off_relays = cut_off_group_majority(cluster, 1)
        block_audit_copies(cluster, cut_off_relays)
        time.sleep(3)
        new_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        center_time = get_time() + MARGIN_SECONDS
        time.sleep(2 * MARGIN_SECONDS)
        if not IS_CONTROL:
            kill_nodes(cluster, cut_off_relays)
        cluster.set_blocked_pairs([])
        set_packet_filter("audit_copies", "forward", [])
        result = run_audit(cluster, center_time)
    visible_count = old_subscriber.count_outcomes(center_time - 1, center_time + WINDOW_SECONDS)["face"]
    recorded_ids = {int(json.loads(line)["stream_id"]) for line in result.stdout.splitlines()}
    print(
        f"exit code {result.returncode}: {result.stderr.strip()}\nstreams with records: {recorded_ids}; "
        f"the replaced stream {old_publisher.stream_id} had {visible_count} visible frames"
    )
    require_condition(visible_count, "the replaced stream had no visible frame in the period")
    require_condition(new_publisher.stream_id in recorded_ids, "audit printed no record of the new stream")
    require_condition(
        result.returncode in ((0,) if IS_CONTROL else (0, 2)), f"audit exited with {result.returncode}"
    )
    return result.returncode == 0 and old_publisher.stream_id not in recorded_ids


if __name__ == "__main__":
    run_main(main)
