"""A relay whose process is stopped most of the time loses its streams, and returns afterwards."""
import threading
import time

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher, wait_for_output

CREATORS = range(1, 7)


def stop_repeatedly(relay, is_finished):
    """Each stop is too short for a publisher to leave by itself."""
    while not is_finished.wait(0.02):
        relay.pause()
        time.sleep(0.15)
        relay.resume()


def test_stalling_relay_is_ejected_and_named_and_returns(start_cluster):
    cluster = start_cluster(relays=3, workers=6, failure_domains=3)
    relay = cluster.relays[0]
    for creator in CREATORS:
        start_admitted_publisher(cluster, creator)

    def get_relay_record():
        return {record["node_name"]: record for record in list_admin_records(cluster, "relays")}[relay.name]

    def count_streams():
        record = get_relay_record()
        return record["primary_stream_count"] + record["standby_stream_count"]
    assert count_streams() > 0

    is_finished = threading.Event()
    thread = threading.Thread(target=stop_repeatedly, args=(relay, is_finished))
    thread.start()
    try:
        wait_until(lambda: get_relay_record()["is_ejected"] and count_streams() == 0, 60)
        token = cluster.issue_token("admin")
        wait_until(lambda: f"Relay {relay.name} is ejected" in str(
            cluster.find_leader().send_request("GET", "/v1/overview", token=token).json()))
        wait_until(lambda: relay.get_metric("relay_ejected") == 1)
        for creator in CREATORS:
            wait_for_output(cluster, creator, None)
    finally:
        is_finished.set()
        thread.join()
    wait_until(lambda: get_relay_record()["is_ready"] and relay.get_metric("relay_ejected") == 0, 60)
