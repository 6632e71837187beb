"""`audit` confirms a period only if every visible frame of it has a record, and always without a fault."""
import json
import os
import random
import subprocess
import threading
import time
from datetime import datetime, timezone

import pytest

from cluster import wait_until
from controller_support import list_admin_records, start_publisher

SEEDS = os.environ.get("PRIVACY_RELAY_AUDIT_SEEDS", "1").split()
WINDOW_SECONDS = 1
# A subscriber receives a frame at most this long after its emission, unless it joined late.
RECEIPT_SECONDS = 0.5


class WatchedStream:
    """`outputs` has the time of receipt and the JSON object of each frame."""

    def __init__(self, cluster, creator):
        self.cluster, self.creator, self.outputs = cluster, creator, []
        self.publisher = wait_until(self.try_admission)
        self.subscriber = cluster.start_command("subscribe", "--creator", creator, "--format", "json",
                                                stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        threading.Thread(target=self.read_outputs, daemon=True).start()
        self.wait_for_visible_frames()

    def try_admission(self):
        """A relay is ready before the leader has its first report of the workers' capacity."""
        publisher = start_publisher(self.cluster, self.creator)
        return publisher.stderr.readline().startswith("publishing stream") and publisher

    def read_outputs(self):
        for line in self.subscriber.stdout:
            self.outputs.append((time.time(), json.loads(line)))

    def list_visible_frames(self, start_time, end_time):
        return {(output["sequence"], output["output_hash"]) for receipt_time, output in self.outputs
                if output["outcome"] == "verified" and start_time < receipt_time < end_time}

    def wait_for_visible_frames(self):
        start_time = time.time()
        wait_until(lambda: len(self.list_visible_frames(start_time, time.time())) >= 10)

    def get_primary(self):
        return self.cluster.get_node(next(stream["primary"] for stream in list_admin_records(
            self.cluster, "streams") if stream["creator_id"] == str(self.creator)))

    def finish(self):
        self.publisher.terminate()
        assert self.publisher.wait(30) == 0

    def audit_period(self, middle_time):
        """Return the result of `audit`. Exit code 0 requires a record of each visible frame."""
        result = self.cluster.run_command(
            "audit", "--creator", self.creator, "--window-ms", 1000 * WINDOW_SECONDS, "--time",
            datetime.fromtimestamp(middle_time, timezone.utc).isoformat(), check=False)
        recorded = {(record["sequence"], record.get("output_hash"))
                    for record in map(json.loads, result.stdout.splitlines())}
        visible = self.list_visible_frames(middle_time - WINDOW_SECONDS + RECEIPT_SECONDS,
                                           middle_time + WINDOW_SECONDS)
        if result.returncode == 0 and not visible <= recorded:
            # A frame that was received late has a record from before the period.
            output = self.cluster.run_command("audit", "--creator", self.creator, "--directory",
                                              self.cluster.directory / "data/audit").stdout
            recorded |= {(record["sequence"], record.get("output_hash"))
                         for record in map(json.loads, output.splitlines())
                         if datetime.fromisoformat(record["time"]).timestamp() < middle_time - WINDOW_SECONDS}
            assert visible <= recorded, result.stderr
        return result

    def wait_for_confirmation(self, middle_time):
        def is_confirmed():
            result = self.audit_period(middle_time)
            print(result.stderr)
            return result.returncode == 0
        wait_until(is_confirmed, description=f"the confirmation of {middle_time}")

    def list_period_middles(self):
        first_time, last_time = self.outputs[0][0], self.outputs[-1][0]
        return [first_time + index / 2 for index in range(int(2 * (last_time - first_time)) + 2)]


def start_nodes(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()


def restart_controllers(cluster):
    for controller in cluster.controllers:
        controller.drain()
    start_nodes(cluster.controllers)


def delete_archive(relay):
    for path in relay.cluster.directory.glob(f"data/audit/{relay.name}.*"):
        path.unlink()


def test_every_period_is_confirmed_without_a_fault(start_cluster):
    cluster = start_cluster(relays=3, failure_domains=3)
    stream = WatchedStream(cluster, 1)
    first_relay = stream.get_primary()
    cluster.run_command("admin", "drain-relay", first_relay.name)
    wait_until(lambda: stream.get_primary() is not first_relay)
    cluster.run_command("admin", "drain-relay", first_relay.name, "--undo")
    stream.wait_for_confirmation(time.time())

    second_relay, stop_time = stream.get_primary(), time.time()
    second_relay.drain()
    stream.wait_for_confirmation(stop_time)  # From the copy.
    start_nodes([second_relay])
    stream.finish()
    replaced_stream, abandoned_stream = WatchedStream(cluster, 1), WatchedStream(cluster, 1)
    abandoned_stream.publisher.kill()
    restart_controllers(cluster)
    for watched in (stream, replaced_stream, abandoned_stream):
        for middle_time in watched.list_period_middles():
            watched.wait_for_confirmation(middle_time)


def test_stream_that_left_no_record_is_not_confirmed_by_the_next_one(cluster):
    first_stream = WatchedStream(cluster, 1)
    first_stream.finish()
    for relay in cluster.relays:
        relay.kill()
        delete_archive(relay)
    start_nodes(cluster.relays)
    second_stream = WatchedStream(cluster, 1)
    second_stream.wait_for_confirmation(time.time() + WINDOW_SECONDS)
    second_stream.finish()
    second_stream.wait_for_confirmation(time.time())
    restart_controllers(cluster)
    middle_time = round((first_stream.outputs[-1][0] + second_stream.outputs[0][0]) / 2)
    result = cluster.run_command("audit", "--creator", 1, "--time", middle_time, "--window-ms", 10_000,
                                 check=False)
    assert result.returncode == 2 and result.stdout
    assert 'incomplete: relay "relay-0", relay "relay-1"\n' in result.stderr


def test_dead_relay_without_the_stream_matters_until_its_leases_end(start_cluster):
    cluster = start_cluster(relays=3, failure_domains=3, settings="[registry]\nmax_outage_ms = 4000")
    stream = WatchedStream(cluster, 1)
    earlier_time = time.time()
    stream.wait_for_confirmation(earlier_time + 3)  # An idle relay reports its coverage every 2 s.
    primary = stream.get_primary()
    dead_relay = next(relay for relay in cluster.relays if relay is not primary)
    dead_relay.kill()
    kill_time = time.time()
    stream.wait_for_confirmation(earlier_time)
    wait_until(lambda: "a simultaneous stream" in stream.audit_period(kill_time).stderr)
    down_time = kill_time + 14 + WINDOW_SECONDS  # After max_outage_ms and twice lease_ms.
    time.sleep(max(0, down_time - time.time()))
    stream.wait_for_confirmation(down_time)
    start_nodes([dead_relay])
    stream.wait_for_confirmation(down_time)
    assert stream.audit_period(kill_time).returncode == 2


@pytest.mark.parametrize("seed", SEEDS)
def test_no_period_with_an_unrecorded_frame_is_confirmed_under_random_faults(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(relays=4, failure_domains=4)
    streams = []
    for creator in range(1, 6):
        stream = WatchedStream(cluster, creator)
        streams.append(stream)
        time.sleep(generator.uniform(0, 1.5))
        primary = stream.get_primary()
        relays = list(dict.fromkeys([primary, generator.choice(cluster.relays)]))
        has_publisher_crashed = creator % 2 == 1
        if generator.random() < 0.5 and not has_publisher_crashed:
            primary.pause()
            time.sleep(generator.uniform(0, 1))
        if has_publisher_crashed:
            stream.publisher.kill()
        for relay in relays:
            relay.kill()
            if generator.random() < 0.3:
                delete_archive(relay)
        if generator.random() < 0.3:
            restart_controllers(cluster)
        start_nodes(relays)
        if not has_publisher_crashed:
            stream.wait_for_visible_frames()
            stream.finish()

    # Once a later period is confirmed, the earlier records have their seals.
    WatchedStream(cluster, 6).wait_for_confirmation(time.time() + 2 * WINDOW_SECONDS)
    exit_codes = [stream.audit_period(middle_time).returncode
                  for stream in streams for middle_time in stream.list_period_middles()]
    assert 2 in exit_codes
