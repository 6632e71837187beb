"""Worker pools on a real cluster: raw frames reach only the relays and workers of their zone's pool."""
import json

from cluster import wait_until
from test_streams import read_records, start_subscriber

POOLS = """
[[worker_pools]]
name = "east"
zones = ["east-1", "east-2"]

[[worker_pools]]
name = "west"
zones = ["west"]
"""


def count_frames(workers):
    return sum(worker.get_json("/debug/stats")["real_frame_count"] for worker in workers)


def start_stream(cluster, creator, zone):
    """Return the publisher, and a function that returns whether each output frame so far is black."""
    output_path = cluster.directory / f"{creator}.json"
    start_subscriber(cluster, creator, "--format", "json", "--output", output_path)
    publisher = cluster.start_command("publish", "--creator", creator, "--synthetic", "--zone", zone)

    def read_black_flags():
        return [record["outcome"] == "black" for record in read_records(output_path)]
    wait_until(lambda: read_black_flags().count(False) >= 20, description=f"visible frames in {zone}")
    return publisher, read_black_flags


def test_frames_stay_in_the_pool_of_their_zone_also_when_its_nodes_fail(start_cluster):
    cluster = start_cluster(relays=3, workers=3, controllers=1)
    result = cluster.run_command(*cluster.workers[0].arguments, "--zone", "west", check=False)
    assert result.returncode != 0 and "--zone requires an entry of [[worker_pools]]" in result.stderr

    cluster.config_path.write_text(cluster.config_path.read_text() + POOLS)
    for flags, message in (([], "--zone is required"), (["--zone", "north"], '--zone is "north"')):
        for node in (cluster.relays[0], cluster.workers[0]):
            result = cluster.run_command(*node.arguments, *flags, check=False)
            assert result.returncode != 0 and message in result.stderr

    # The last worker keeps the earlier configuration, and so belongs to neither pool.
    east_relays, west_relay = cluster.relays[:2], cluster.relays[2]
    east_worker, west_worker, unassigned_worker = cluster.workers
    zones = {east_relays[0]: "east-1", east_relays[1]: "east-2", west_relay: "west",
             east_worker: "east-2", west_worker: "west"}
    for node, zone in zones.items():
        node.kill()
        node.start("--zone", zone)
    for node in zones:
        node.wait_until_ready()
    wait_until(lambda: cluster.find_leader().get_json("/v1/status")["is_admitting"])

    publisher, read_black_flags = start_stream(cluster, 1, "east-1")
    [stream] = cluster.find_leader().get_json("/v1/streams")["streams"]
    assert "relay-2" not in json.dumps(stream) and west_relay.name == "relay-2"
    assert count_frames([east_worker]) >= 20

    # Every frame is late now, so the relay retries it and the publisher hedges it.
    east_worker.kill()
    black_count = read_black_flags().count(True)
    wait_until(lambda: read_black_flags().count(True) >= black_count + 60, description="black frames")
    for relay in east_relays:
        relay.kill()
    result = cluster.run_command("publish", "--creator", 2, "--synthetic", "--zone", "east-1", check=False)
    assert result.returncode != 0 and "worker pool east" in result.stderr

    # The stream's placement still names these addresses.
    for relay in east_relays:
        relay.start("--zone", "west")
    for relay in east_relays:
        relay.wait_until_ready()
    wait_until(lambda: not cluster.find_leader().get_json("/v1/streams")["streams"], description="release")
    publisher.kill()
    assert count_frames([west_worker, unassigned_worker]) == 0
    for relay in cluster.relays:
        assert relay.get_metric("verified_frames_total") + relay.get_metric("black_frames_total") == 0

    start_stream(cluster, 3, "west")
    assert count_frames([west_worker]) >= 20
    assert count_frames([unassigned_worker]) == 0
