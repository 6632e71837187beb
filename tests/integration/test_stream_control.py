"""Zones, expired tokens and the end of a stream, through the command-line clients on a real cluster."""
import subprocess

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher
from wire_client import find_stored_end


def start_subscriber(cluster, *arguments):
    return cluster.start_command("subscribe", "--creator", 1, "--format", "json", "--from", 0, *arguments,
                                 stdout=subprocess.PIPE, text=True)


def get_primary(cluster):
    return cluster.get_node(list_admin_records(cluster, "streams")[0]["primary"])


def test_stream_is_served_in_its_zone_and_returns_after_a_crash(start_cluster):
    cluster = start_cluster(relays=3, failure_domains=3)
    relay = cluster.relays[2]
    relay.kill()
    relay.start("--zone", "east")
    wait_until(lambda: cluster.find_leader().get_json("/v1/status")["ready_relay_count"] == 3)
    # Until the relay reports a majority of the controllers, admission prefers the other zone.
    wait_until(lambda: "reach no majority" not in str(cluster.find_leader().get_json("/v1/overview")))
    start_admitted_publisher(cluster, 1, "--zone", "east")
    assert get_primary(cluster) is relay
    relay.kill()
    wait_until(lambda: get_primary(cluster) is not relay)
    relay.start("--zone", "east")
    wait_until(lambda: get_primary(cluster) is relay)


def test_publisher_and_viewer_follow_two_drains_with_expired_tokens(start_cluster):
    cluster = start_cluster(relays=3, failure_domains=3)
    tokens = [cluster.run_command("token", "--action", action, "--creator", 1, "--lifetime", 2).stdout.strip()
              for action in ("publish", "subscribe")]
    publisher = start_admitted_publisher(cluster, 1, "--token", tokens[0])
    subscriber = start_subscriber(cluster, "--token", tokens[1])
    arguments = "subscribe", "--creator", 1, "--frames", 1, "--token", tokens[1]
    wait_until(lambda: cluster.run_command(*arguments, check=False, text=False).returncode != 0,
               description="expiry of the token")
    for _ in range(2):
        get_primary(cluster).drain()
    publisher.terminate()
    subscriber.communicate(timeout=20)
    assert (publisher.wait(20), subscriber.returncode) == (0, 0)


def has_saved_end(cluster):
    """Ignore the temporary file of a write that has not reached its rename."""
    paths = cluster.directory.glob("**/stream-ends/*")
    return any(path.stat().st_size for path in paths if not path.match("*.??????"))


def test_relay_stores_an_unconfirmed_end_after_everything_has_restarted(cluster):
    publisher = start_admitted_publisher(cluster, 1, "--frames", 60)
    for store in cluster.stores[:2]:
        store.kill()
    wait_until(lambda: has_saved_end(cluster))
    assert publisher.poll() is None
    publisher.kill()
    nodes = cluster.relays + cluster.controllers
    for node in nodes:
        node.kill()
    # A kill inside a later write leaves an incomplete temporary file.
    for path in list(cluster.directory.glob("**/stream-ends/*")):
        path.with_name(path.name + ".a1b2c3").write_bytes(path.read_bytes()[:-1])
    for node in cluster.stores[:2] + nodes:
        node.start()
    wait_until(lambda: not has_saved_end(cluster), 60)
    wait_until(lambda: find_stored_end(cluster, cluster.controllers[0], 1) == 60)
