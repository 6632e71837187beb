"""`audit --creator` says "no leak" without any record of a visible stream, after its relays were replaced.

Three of five relays are cut off from the controllers, and a replaced stream continues on them. New relays
with empty disks start on other hosts under the same names. `audit` takes their logs for those of the cut-off
relays. --control gives the new relays other names.
--earlier=c7dc7ce: the first five relays are of that release. --earlier=without_log: they have no audit log.
--earlier=without_http: they cannot reach the controllers' HTTP ports.
The two that are not cut off then restart with the defaults.
"""

import json
import re
import time

from audit_trusts_lowered_max_outage import MARGIN_SECONDS, WINDOW_SECONDS, run_audit
from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, find_release_binary, get_option
from harness.faces import register_face
from harness.operations import start_nodes, wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=70),
    Variant("--earlier=c7dc7ce", seconds=60),
    Variant("--earlier=without_log", seconds=60),
    Variant("--earlier=without_http", seconds=60),
]
EARLIER_KIND = get_option("earlier", "")


def configure_earlier_relays(cluster):
    config_path = cluster.directory / "earlier.toml"
    config = cluster.config_path.read_text()
    unused_ports = iter(range(2, 100))
    config_path.write_text(
        re.sub(r"(http_address = .*:)\d+", lambda match: f"{match[1]}{next(unused_ports)}", config)
        if EARLIER_KIND == "without_http" else config + "[relay]\naudit_max_bytes = 0\n"
    )
    for name in cluster.list_nodes("relay"):
        if EARLIER_KIND.startswith("without_"):
            cluster.commands[name][3] = str(config_path)
        elif EARLIER_KIND:
            cluster.commands[name][0] = find_release_binary(EARLIER_KIND)


def main():
    with LocalCluster(5, 3, is_routed=True, prepare_directory=configure_earlier_relays) as cluster:
        register_face(cluster, 1)
        wait_for_lease_groups(cluster)
        old_publisher = RecordedPublisher(cluster, 1).wait_until_open()
        old_subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(2)
        cut_off_relays = list(dict.fromkeys(cluster.find_relays(1) + cluster.list_nodes("relay")))[:3]
        new_relays = [cluster.define_node("relay", index) for index in range(5, 8)]
        for old_name, new_name in zip(cut_off_relays, new_relays):
            command = cluster.commands[new_name]
            command[command.index("--name") + 1] = new_name if IS_CONTROL else old_name
        other_nodes = set(cluster.list_nodes("controller") + cluster.list_nodes("relay")) - {*cut_off_relays}
        cluster.set_blocked_pairs(create_pairs(cut_off_relays, other_nodes))
        time.sleep(6)
        start_nodes(cluster, new_relays)
        remaining_relays = set(cluster.list_nodes("relay")) - {*cut_off_relays, *new_relays}
        for name in sorted(remaining_relays) if EARLIER_KIND else []:
            cluster.terminate_nodes([name])
            cluster.commands[name][:4] = cluster.commands[new_relays[0]][:4]
            start_nodes(cluster, [name])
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
