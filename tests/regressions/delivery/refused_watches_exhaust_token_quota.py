"""A drain blanks viewers who share a token, if the standby and the leader restarted a few seconds earlier.

18 viewers share a token that may hold 20 subscriptions. The restarted standby refuses their watches until a
leader assigns it the stream again, and each refusal is charged to the token's request quota. 5 s later the
primary gets SIGTERM. The script fails if a viewer gets `not_retained` frames. --control omits the restarts.
"""

import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]
VIEWER_COUNT, FRAME_COUNT = 18, 420


def main():
    paths = [WORK_DIRECTORY / f"viewer-{index}.json" for index in range(VIEWER_COUNT)]
    with LocalCluster(2, 3, 3, "relay.max_subscriptions_per_token = 20") as cluster:
        time.sleep(2)
        publisher = start_publisher(cluster, 1, "--frames", FRAME_COUNT)
        arguments = "subscribe", "--creator", 1, "--token", cluster.create_token("subscribe", 1)
        viewers = [start_command(cluster, *arguments, "--format", "json", "--output", path) for path in paths]
        time.sleep(2)
        primary, standby = cluster.find_relays(1)
        for name in [] if IS_CONTROL else [cluster.find_leader(), standby]:
            cluster.kill_node(name)
            cluster.start_node(name)
        time.sleep(5)
        require_condition(cluster.find_relays(1) == [primary, standby], "the stream has other relays")
        cluster.terminate_nodes([primary])
        exit_codes = [process.wait(30) for process in [publisher, *viewers]]
    require_condition(not any(exit_codes), f"exit codes {exit_codes}")
    counts = [sum(frame.get("reason") == "not_retained" for frame in read_json_lines(path)) for path in paths]
    print(f"not_retained frames of each viewer: {sorted(counts)}")
    return any(counts)


if __name__ == "__main__":
    run_main(main)
