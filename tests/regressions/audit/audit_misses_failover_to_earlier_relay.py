"""`audit` confirms black frames after a failover if the stream returns to a relay that it used a few seconds
earlier.

A stream moves from relay A to relay B. B then hangs and is killed, so it loses its last records, and the
stream fails over to A, which records the resent frames as black. audit.md says that such a period is not
confirmed, because B may have emitted them. `audit` looks only at the first record of each relay, so it does
not see the second failover.

--control: 8 s instead of 2 s pass between the two moves.
"""

import json
import signal
import time

from harness.case import run_main
from harness.clock import format_wall_time, get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import run_checked, start_nodes
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=90)]


ATTEMPT_COUNT = 4  # An attempt in which a frame has no record at all is not confirmed for that reason.


def run_attempt():
    """Return whether the period was confirmed, or None if the failover caused no black frame."""
    with LocalCluster(2, 3, domain_count=2) as cluster:
        time.sleep(3)
        load = Load(cluster, [1], publisher_options={"is_hedging": False})  # Hedges leave no black frame.
        time.sleep(3)
        first_relay, second_relay = cluster.find_relays(1)
        run_checked(cluster, "admin", "drain-relay", first_relay)
        wait_until(lambda: cluster.find_relays(1)[0] == second_relay, 10, "the first move")
        run_checked(cluster, "admin", "drain-relay", first_relay, "--undo")
        time.sleep(8 if IS_CONTROL else 2)
        if cluster.find_relays(1) != [second_relay, first_relay]:
            raise RuntimeError(f"the stream is on {cluster.find_relays(1)}")
        failover_time = get_time()
        cluster.signal_node(second_relay, signal.SIGSTOP)
        time.sleep(1)
        cluster.kill_node(second_relay)
        start_nodes(cluster, [second_relay])
        time.sleep(7)
        record = load.stop_streams()[0]
        result = cluster.run_command(
            "audit", "--creator", 1, "--time", format_wall_time(failover_time + 0.6), "--window-ms", 500
        )
    entries = [json.loads(line) for line in result.stdout.splitlines()]
    black_sequences = {entry["sequence"] for entry in entries if entry["outcome"] == "black"}
    black_sequences -= {entry["sequence"] for entry in entries if entry["relay"].startswith(second_relay)}
    if not black_sequences:
        return None
    print(
        f"{result.stderr}exit code {result.returncode}; black without a record on {second_relay}: "
        f"{sorted(black_sequences)}; "
        "of those, the subscriber received as visible: "
        f"{sorted(black_sequences & record.face_versions.keys())}"
    )
    require_condition(result.returncode in (0, 2), f"audit exited with {result.returncode}")
    return result.returncode == 0


def main():
    results = [run_attempt() for _ in range(ATTEMPT_COUNT)]
    require_condition(results.count(None) < ATTEMPT_COUNT, "no failover caused a black frame")
    return any(results)


if __name__ == "__main__":
    run_main(main)
