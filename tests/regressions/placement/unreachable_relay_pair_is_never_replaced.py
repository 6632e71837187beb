"""A stream whose two relays its publisher cannot reach never gets a new pair, although four others are idle.

Clients lose their path to the two relays of a running stream. Those relays still reach every node.
With --control, they are killed instead. With --python, the running stream has the Python publisher.
"""

import subprocess
import sys
import time

from harness.case import run_main
from harness.client_processes import start_stream
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.processes import run_tool, set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2), Variant("--python", seconds=30, core_count=2)]


def main():
    with LocalCluster(6, 3, is_routed=True) as cluster:
        time.sleep(4)

        def start_publisher(creator):
            return subprocess.Popen(
                cluster.create_command("publish", "--creator", creator, "--synthetic", "--frames", 300),
                stderr=subprocess.PIPE, text=True, preexec_fn=set_parent_death_signal,
            )

        is_python = "--python" in sys.argv
        publishers = [start_stream(cluster, "python", 1, 300) if is_python else start_publisher(1)]
        wait_until(
            lambda: any(stream["is_active"] for stream in cluster.list_streams()), 15, "an active stream"
        )
        relays = cluster.find_relays(1)
        if IS_CONTROL:
            for name in relays:
                cluster.kill_node(name)
        else:
            run_tool(
                "nft",
                "-f",
                "-",
                input_text="table ip clients {\nchain input { type filter hook input priority 0; "
                f"ip saddr {{ {', '.join(cluster.hosts[name] for name in relays)} }} drop; }}\n}}\n",
            )
        for creator in range(2, 19):
            publishers.append(start_publisher(creator))
            time.sleep(0.2)
        outputs = [publisher.communicate(timeout=100)[1] for publisher in publishers]
    for creator, (publisher, output) in enumerate(zip(publishers, outputs), 1):
        if publisher.returncode != 0:
            print(f"creator {creator}: {output.splitlines()[-1]}")
    return any(publisher.returncode != 0 for publisher in publishers)


if __name__ == "__main__":
    run_main(main)
