"""`audit` exits with 0 for a period in which a stream's records begin after frame 0.

A stream starts on a relay that the controllers' audit list lacks, and is drained to another relay. The
opening event there has epoch 2, and there is no record of epoch 1.

Options: [--cause=disabled|blocked]
disabled: relay-0 has `audit_max_bytes = 0`, as during a rolling restart that enables the log.
blocked: relay-0 cannot reach the controllers' HTTP ports. It requires network namespaces.
--control: neither.
"""

import json
import time

from harness.case import run_main
from harness.clock import format_wall_time, get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import run_checked, wait_for_admission
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=20),
    Variant("--cause=blocked", seconds=20),
]


CAUSE = "none" if IS_CONTROL else get_option("cause", "disabled")


def apply_trigger(cluster):
    if CAUSE == "disabled":
        config_path = cluster.directory / "relay-0.toml"
        config_path.write_text(cluster.config_path.read_text() + "[relay]\naudit_max_bytes = 0\n")
        cluster.commands["relay-0"][3] = str(config_path)
    elif CAUSE == "blocked":
        ports = ", ".join(str(cluster.http_ports[name]) for name in cluster.list_nodes("controller"))
        run_tool(
            "nft", "-f", "-",
            input_text="table ip seals {\nchain forward { type filter hook forward priority 0; "
            f"ip saddr {cluster.hosts['relay-0']} tcp dport {{ {ports} }} drop; }}\n}}\n",
        )


def main():
    with LocalCluster(3, 3, prepare_directory=apply_trigger, is_routed=CAUSE == "blocked") as cluster:
        wait_for_admission(cluster)
        for creator in range(1, 13):
            publisher = RecordedPublisher(cluster, creator).wait_until_open()
            if cluster.find_relays(creator)[0] == "relay-0":
                break
            publisher.is_paused = True
        require_condition(not publisher.is_paused, "relay-0 is the primary of no stream")
        subscriber = RecordedSubscriber(cluster, creator).wait_until_open()
        time.sleep(4)
        drain_time = get_time()
        run_checked(cluster, "admin", "drain-relay", "relay-0")
        wait_until(lambda: cluster.find_relays(creator)[0] != "relay-0", 10, "the move")
        time.sleep(8)
        visible = {
            sequence for receive_time, sequence, outcome in subscriber.outputs
            if outcome == "blurred" and abs(receive_time - drain_time) < 2.5
        }
        require_condition(visible, "the subscriber received no visible frame")
        has_fault = False
        for subject in (("--creator", creator), ("--stream", publisher.stream_id)):
            result = cluster.run_command(
                "audit", *subject, "--time", format_wall_time(drain_time), "--window-ms", 3000
            )
            missing = visible - {json.loads(line)["sequence"] for line in result.stdout.splitlines()}
            print(
                f"{subject[0]}: exit code {result.returncode}; {len(missing)} of {len(visible)} visible "
                f"frames have no record: {result.stderr.strip()}"
            )
            require_condition(
                result.returncode in ((0,) if IS_CONTROL else (0, 2)),
                f"audit exited with {result.returncode}",
            )
            has_fault |= result.returncode == 0 and bool(missing)
        return has_fault


if __name__ == "__main__":
    run_main(main)
