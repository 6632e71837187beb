"""The C++ clients lose relays of a real cluster. Every published frame must have one correct output."""
import contextlib
import signal
import subprocess
import time

import pytest

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher
from test_streams import (count_verified_frames, create_frame, find_primary, has_queued_output, read_records,
                          split_frames, start_subscriber)
from wire_client import Connection, Stream
from wire_client import find_stored_end


class RecordedStream:
    """`publish --synthetic`, and a `subscribe` that writes one record for each frame."""

    def __init__(self, cluster, creator, directory):
        self.path = directory / f"{creator}.json"
        self.subscriber = start_subscriber(cluster, creator, "--format", "json", "--output", self.path)
        self.publisher = start_admitted_publisher(cluster, creator)

    def wait_for_verified_frames(self):
        """Wait for 10 consecutive verified frames that arrive after this call."""
        first_index = len(read_records(self.path))
        wait_until(lambda: [record["outcome"] for record in read_records(self.path)[first_index:][-10:]] ==
                   ["verified"] * 10, 40, f"verified frames in {self.path}")

    def finish(self):
        """End the stream, assert that no frame is missing, and return the publisher's messages."""
        self.publisher.send_signal(signal.SIGTERM)
        summary = self.publisher.communicate(timeout=30)[1]
        assert (self.publisher.returncode, self.subscriber.wait(30)) == (0, 0), summary
        records = read_records(self.path)
        assert f"published {len(records)} frames" in summary
        assert [record["sequence"] for record in records] == list(range(len(records)))
        return summary


def start_streams(cluster, stream_count, directory):
    """Return each stream with the names of its primary and standby."""
    streams = {creator: RecordedStream(cluster, creator, directory) for creator in range(1, stream_count + 1)}
    for stream in streams.values():
        stream.wait_for_verified_frames()
    return [(streams[int(record["creator_id"])], record["primary"], record["standby"])
            for record in list_admin_records(cluster, "streams")]


def kill_together(relays):
    """No stream can move from one of `relays` to another."""
    for relay in relays:
        relay.pause()
    for relay in relays:
        relay.kill()


def test_stream_continues_after_the_loss_of_both_relays(start_cluster, tmp_path):
    cluster = start_cluster(relays=3, failure_domains=3)
    [(stream, primary, standby)] = start_streams(cluster, 1, tmp_path)
    kill_together([cluster.get_node(primary), cluster.get_node(standby)])
    stream.wait_for_verified_frames()
    [survivor] = [relay for relay in cluster.relays if relay.is_running()]
    assert f"moved to {survivor.address}" in stream.finish()


def test_streams_survive_the_loss_of_a_failure_domain_without_a_leader(start_cluster, tmp_path):
    cluster = start_cluster(relays=4, failure_domains=2)
    lost_relays = cluster.relays[::2]
    lost_names = {relay.name for relay in lost_relays}
    streams = start_streams(cluster, 4, tmp_path)
    assert all((primary in lost_names) != (standby in lost_names) for _, primary, standby in streams)
    assert lost_names <= {primary for _, primary, _ in streams}
    kill_together([*lost_relays, cluster.find_leader()])
    for stream, _, _ in streams:
        stream.wait_for_verified_frames()
    for stream, primary, standby in streams:
        summary = stream.finish()
        assert primary not in lost_names or f"moved to {cluster.get_node(standby).address}" in summary


def test_subscriber_follows_a_publisher_that_leaves_a_healthy_primary(cluster, tmp_path):
    stream = Stream(cluster, 1)
    subscriber = start_subscriber(cluster, 1, "--output", tmp_path / "output")
    stream.publish_until(lambda: (tmp_path / "output").exists() and (tmp_path / "output").stat().st_size > 0)
    move_sequence = stream.publish_until_verified()
    # The primary keeps the publisher's first connection, and receives no PublishMoved.
    with contextlib.closing(stream.publisher):
        stream.publisher = Connection(cluster, stream.placement.standby.address)
        stream.publisher.open_stream(stream.token, stream.placement, epoch=2, first_sequence=move_sequence)
        stream.publish_frames(create_frame(index) for index in range(move_sequence, move_sequence + 30))
        stream.publisher.end_stream(len(stream.inputs))
        assert subscriber.wait(30) == 0
    outputs = split_frames((tmp_path / "output").read_bytes())
    count_verified_frames(stream.inputs, outputs)
    assert count_verified_frames(stream.inputs[move_sequence:], outputs[move_sequence:]) >= 15
    assert stream.relay.is_ready() and len(stream.outputs) == move_sequence


@pytest.mark.parametrize("is_end_sent", [False, True])
def test_crash_before_the_last_frame_is_emitted_loses_no_frame(cluster, tmp_path, is_end_sent):
    inputs = [create_frame(index) for index in range(31)]
    output_path = tmp_path / "output"
    subscriber = start_subscriber(cluster, 1, "--output", output_path)
    publisher = cluster.start_command("publish", "--creator", 1, "--input", "-", stdin=subprocess.PIPE,
                                      bufsize=0)
    publisher.stdin.write(b"".join(inputs[:-1]))
    wait_until(lambda: output_path.exists() and output_path.stat().st_size == 30 * len(inputs[0]))
    primary = find_primary(cluster)
    primary.pause()
    publisher.stdin.write(inputs[-1])
    if is_end_sent:
        publisher.stdin.close()
    time.sleep(0.05)  # The publisher polls its input.
    primary.kill()
    publisher.stdin.close()
    assert (publisher.wait(30), subscriber.wait(30)) == (0, 0)
    assert count_verified_frames(inputs, split_frames(output_path.read_bytes())) >= 15


def publish_beyond_subscriber_buffers(cluster):
    """Return the inputs and the primary of an ended stream, whose last frames and end are queued there."""
    publisher = cluster.start_command("publish", "--creator", 1, "--input", "-", "--fps", 10,
                                      stdin=subprocess.PIPE)
    inputs, primary = [], None
    while len(inputs) < 14 or not has_queued_output(primary):
        assert len(inputs) < 64, "the relay queues no output"
        inputs.append(create_frame(len(inputs), 64, 64))
        publisher.stdin.write(inputs[-1])
        publisher.stdin.flush()
        primary = primary or find_primary(cluster)
    publisher.stdin.close()
    assert publisher.wait(30) == 0
    return inputs, primary


def test_crash_after_the_confirmed_end_completes_a_lagging_subscription(cluster):
    subscriber = start_subscriber(cluster, 1)
    inputs, primary = publish_beyond_subscriber_buffers(cluster)
    primary.kill()
    output, error_output = subscriber.communicate(timeout=30)
    assert subscriber.returncode == 0, error_output
    assert b"not_retained" in error_output, "the relay had written every frame when it was killed"
    assert 0 < count_verified_frames(inputs, split_frames(output)) < len(inputs)


def test_end_survives_the_loss_of_every_relay_and_a_restart_of_every_controller(cluster):
    subscriber = start_subscriber(cluster, 1)
    inputs, _ = publish_beyond_subscriber_buffers(cluster)
    subscriber.send_signal(signal.SIGSTOP)
    kill_together(cluster.relays)
    for controller in cluster.controllers:
        controller.kill()
        controller.start()
        wait_until(lambda: find_stored_end(cluster, controller, 1) == len(inputs))
    subscriber.send_signal(signal.SIGCONT)
    output, error_output = subscriber.communicate(timeout=40)
    assert subscriber.returncode == 0, error_output
    assert 0 < count_verified_frames(inputs, split_frames(output)) < len(inputs)


def test_new_subscription_starts_after_ten_seconds_without_a_leader(cluster):
    publisher = start_admitted_publisher(cluster, 1)
    for controller in cluster.controllers:
        controller.kill()
    subscriber = cluster.start_command("subscribe", "--creator", 1, "--format", "json", "--frames", 1,
                                       "--wait", 40, text=True, stdout=subprocess.PIPE,
                                       stderr=subprocess.PIPE)
    assert subscriber.stderr.readline().startswith("retrying after UNAVAILABLE: no leading controller")
    for controller in cluster.controllers:
        controller.start()
    output, error_output = subscriber.communicate(timeout=60)
    assert (subscriber.returncode, len(output.splitlines())) == (0, 1), error_output
    assert publisher.poll() is None


def test_stream_end_survives_a_restart_of_all_controllers_and_relays(cluster):
    cluster.run_command("publish", "--creator", 1, "--synthetic", "--frames", 3)
    for node in cluster.controllers + cluster.relays:
        node.kill()
    for controller in cluster.controllers:
        controller.start()
    wait_until(lambda: all(find_stored_end(cluster, node, 1) == 3 for node in cluster.controllers))
