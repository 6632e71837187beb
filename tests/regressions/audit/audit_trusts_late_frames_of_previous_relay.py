"""`audit` exits with 0 ("no leak") although it has no record of the relay to which a stream failed over.

The primary is isolated for 4 s, and the stream fails over. After about 6.5 s, TCP retransmits the frames of
the publisher's old connection, and the primary emits them and records the move. The standby and the holder of
its copies are then killed. For a period that ends 4 to 5 s before those records, `audit` accepts the late
frames as proof that the publisher never left, and ignores the record of the move.

--control: no relay is killed, so `audit` must confirm the period with the records of both relays.
"""

import json
import time
from datetime import datetime

from harness.case import run_main
from harness.client_processes import Viewer, start_publisher
from harness.clock import WALL_CLOCK_OFFSET, format_wall_time, get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.processes import run_tool
from harness.variant import Variant

VARIANTS = [Variant(seconds=22), Variant("--control", seconds=22)]
SEAL_SECONDS = 3


def run_audit(cluster, subject, first_time, last_time):
    result = cluster.run_command(
        "audit", *subject, "--time", format_wall_time((first_time + last_time) / 2),
        "--window-ms", round(500 * (last_time - first_time)),
    )
    return result, [json.loads(line) for line in result.stdout.splitlines()]


def get_record_time(record):
    return datetime.fromisoformat(record["time"]).timestamp() - WALL_CLOCK_OFFSET


def isolate_node(cluster, name, seconds):
    """Drop the packets in the node's own namespace, because a sender does not back off after a local drop."""
    command = ["nsenter", "-t", cluster.namespaces[name].pid, "-n", "nft", "-f", "-"]
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; drop; }}\n" for hook in ("input", "output")
    )
    run_tool(*command, input_text=f"table ip isolation {{\n{chains}}}\n")
    time.sleep(seconds)
    run_tool(*command, input_text="delete table ip isolation\n")


def start_stream(cluster):
    """Return (creator, publisher, primary) of a stream whose primary does not hold its standby's copies."""
    relays = cluster.list_nodes("relay")
    for creator in range(1, 13):
        publisher = start_publisher(cluster, creator)
        primary, standby = cluster.find_relays(creator)
        if relays[relays.index(primary) - 1] != standby:  # Each relay sends its copies to the next one.
            return creator, publisher, primary
    raise RuntimeError("the primary of every stream holds its standby's copies")


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        wait_for_admission(cluster)
        creator, publisher, primary = start_stream(cluster)
        viewer = Viewer(cluster, "cli", creator)
        time.sleep(1.5)
        fault_time = get_time()
        isolate_node(cluster, primary, 4)
        time.sleep(4)
        publisher.terminate()
        require_condition(publisher.wait(30) == 0, "the publisher failed")
        time.sleep(SEAL_SECONDS)
        records = run_audit(cluster, ("--creator", creator), fault_time - 1, fault_time + 10)[1]
        late_time = max(get_record_time(record) for record in records if record["relay"].startswith(primary))
        last_time = max(late_time - 4.5, fault_time + 1.5)
        visible = {
            sequence for receive_time, sequence, outcome in viewer.frames
            if outcome == "verified" and fault_time < receive_time < last_time - 0.01
        }
        require_condition(visible, "the subscriber received no visible frame after the failover")
        if not IS_CONTROL:
            kill_nodes(cluster, [name for name in cluster.list_nodes("relay") if name != primary])
        has_fault = False
        for subject in (("--creator", creator), ("--stream", records[0]["stream_id"])):
            result, records = run_audit(cluster, subject, fault_time - 1, last_time)
            missing = visible - {record["sequence"] for record in records if record["outcome"] == "verified"}
            print(
                f"{subject[0]}: exit code {result.returncode}; {len(missing)} of {len(visible)} visible "
                f"frames have no record:\n{result.stderr.strip()}"
            )
            require_condition(
                result.returncode in ((0,) if IS_CONTROL else (0, 2)),
                f"audit exited with {result.returncode}",
            )
            has_fault |= result.returncode == 0 and bool(missing)
        return has_fault


if __name__ == "__main__":
    run_main(main)
