"""After a rolling restart of the controllers, `audit` says "no leak" for a period whose second half has no
records.

A stream moves to another relay at time T and continues for 12 s. That relay and the holder of its copies are
then stopped. Controllers keep the list of relays only in memory, so after their restart `audit` does not know
that two relays are unavailable. Nothing else checks that a stream's records reach the end of the period.

--control: the controllers are not restarted.
"""

import time

from harness.case import run_main
from harness.clock import format_wall_time, get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.operations import run_checked, start_nodes
from harness.outcome import require_condition
from harness.summaries import list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=45)]


def main():
    with LocalCluster(6, 4) as cluster:
        relays = cluster.list_nodes("relay")
        time.sleep(3)
        load = Load(cluster, [1])
        time.sleep(7)
        query_time = get_time()
        run_checked(cluster, "admin", "drain-relay", cluster.find_relays(1)[0])
        time.sleep(12)
        records = load.stop_streams()
        time.sleep(3)

        def list_holders(offset):
            return {
                name
                for name in relays
                if cluster.run_command(
                    "audit", "--creator", 1, "--time", format_wall_time(query_time + offset),
                    "--window-ms", 2000, "--directory", cluster.get_state_path(name),
                ).stdout
            }

        earlier_holders, later_holders = list_holders(-3), list_holders(3)
        if earlier_holders <= later_holders:
            raise RuntimeError(f"{later_holders} hold the records from before and after the move")
        run_checked(
            cluster, "audit", "--creator", 1, "--time", format_wall_time(query_time), "--window-ms", 5000
        )
        cluster.terminate_nodes(list(later_holders))
        if not IS_CONTROL:
            for name in cluster.list_nodes("controller"):
                cluster.terminate_nodes([name])
                start_nodes(cluster, [name])
        time.sleep(7)
        result = cluster.run_command(
            "audit", "--creator", 1, "--time", format_wall_time(query_time), "--window-ms", 5000
        )
    received_count, record_count = (
        len(list_frames(records, query_time - 5, query_time + 5)),
        len(result.stdout.splitlines()),
    )
    print(
        f"stopped {sorted(later_holders)}; --time {format_wall_time(query_time)}\n{result.stderr}"
        f"exit code {result.returncode}, {record_count} records for {received_count} received frames"
    )
    require_condition(result.returncode in (0, 2), f"audit exited with {result.returncode}")
    return result.returncode == 0 and record_count < received_count - 30


if __name__ == "__main__":
    run_main(main)
