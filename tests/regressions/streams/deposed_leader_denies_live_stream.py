"""A leader that has lost the store finally denies a stream that its successor has admitted.

The creator goes live right after the election, and Python subscribers then start at each controller.
--control: the leader is killed instead.
"""

import asyncio
import subprocess

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, client
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, core_count=2)]


async def subscribe_through(cluster, name):
    transport = client.Cluster.from_config(cluster.config_path)
    transport.controller_addresses = [cluster.get_address(name)] * 3  # Clients start at a random controller.
    try:
        async with client.Subscriber(transport, 1, cluster.create_token("subscribe", 1), timeout=4):
            return "subscribed"
    except client.RelayError as error:
        return error.code.name


def main():
    with LocalCluster(3, 3, is_routed=True) as cluster:
        wait_for_lease_groups(cluster)
        old_leader = cluster.find_leader()
        followers = [name for name in cluster.list_nodes("controller") if name != old_leader]
        if IS_CONTROL:
            cluster.kill_node(old_leader)
        else:
            cluster.set_blocked_pairs(create_pairs([old_leader], cluster.list_nodes("store")))
        new_leader = wait_until(
            lambda: next((name for name in followers if cluster.get_metrics(name).get("is_leader")), None),
            20,
            "a new leader",
        )
        publisher = RecordedPublisher(
            cluster, 1, controller_addresses=[cluster.get_address(new_leader)] * 3
        ).wait_until_open()
        commands = [
            subprocess.Popen(
                cluster.create_command("subscribe", "--creator", 1, "--wait", 0, "--frames", 5), text=True,
                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
            )
            for _ in range(9)
        ]
        results = {name: asyncio.run(subscribe_through(cluster, name)) for name in [old_leader] + followers}
        denial_count = sum("UNKNOWN_STREAM" in command.communicate(timeout=70)[1] for command in commands)
        print(
            f"old leader {old_leader}; Python subscribers: {results}; "
            f"{denial_count} of 9 `subscribe --wait 0` were denied"
        )
        require_condition(
            publisher.error is None and results[new_leader] == "subscribed", "the stream is not live"
        )
        return denial_count > 0 or "UNKNOWN_STREAM" in results.values()


if __name__ == "__main__":
    run_main(main)
