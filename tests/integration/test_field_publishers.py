"""Field cases: publishers that reconnect, repeat frames or stall."""
import contextlib
import time

import pytest

from test_admission import FRAME_RATE, SETTINGS
from test_streams import create_frame
from wire_client import Connection, ServerError, Stream, Viewer


@pytest.mark.parametrize("relay_role", ["primary", "standby"])
def test_reconnect_at_full_capacity_is_accepted_and_the_old_epoch_is_refused(start_cluster, relay_role):
    cluster = start_cluster(settings=SETTINGS)
    stream = Stream(cluster, 1, frame_rate=FRAME_RATE)
    first_sequence = stream.publish_until_verified()
    stream.wait_for_outputs()
    other_streams = []
    with pytest.raises(ServerError, match="NO_CAPACITY"):
        for creator in range(2, 10):
            other_streams.append(Stream(cluster, creator, frame_rate=FRAME_RATE))

    # The old socket stays open and silent, which is all that a relay sees of a half-open connection.
    old_publisher = stream.publisher
    address = getattr(stream.placement, relay_role).address
    start_time = time.monotonic()
    stream.publisher = Connection(cluster, address)
    stream.publisher.open_stream(stream.token, stream.placement, epoch=2, first_sequence=first_sequence)
    assert time.monotonic() - start_time < 1

    if relay_role == "standby":
        stream.viewer = Viewer(cluster, stream.placement, address, first_sequence)
        stream.outputs = stream.viewer.outputs = list(stream.outputs)
        stream.viewer.start_reading()
    old_publisher.send_frame(first_sequence, create_frame("old epoch"))
    with pytest.raises(ServerError, match="STALE_EPOCH"):
        old_publisher.receive_message()
    with pytest.raises(ServerError, match="STALE_EPOCH"):
        Connection(cluster, address).open_stream(stream.token, stream.placement, epoch=1)
    stream.publish_until_verified()
    stream.finish()


def test_repeated_sequence_numbers_are_emitted_once_and_counted(cluster):
    stream = Stream(cluster, 1, frame_rate=100)
    stream.publish_frames(map(create_frame, range(101)), interval=0.01)
    for sequence in range(95, 101):
        stream.publisher.send_frame(sequence, create_frame(f"duplicate {sequence}"))
    stream.publish_frames(map(create_frame, range(101, 111)), interval=0.01)
    outputs = stream.finish()
    assert len(outputs) == 111 and any(output.frame for output in outputs[95:])
    assert stream.relay.get_metric("duplicate_frames_total") == 6


def test_burst_after_a_stall_is_ordered_and_affects_no_other_stream(start_cluster):
    cluster = start_cluster(relays=2, settings="[worker]\nservice_median_ms = 15\nservice_p99_ms = 25")
    stream = Stream(cluster, 1)
    other_streams = [Stream(cluster, creator) for creator in range(2, 5)]
    with contextlib.ExitStack() as stack:
        for other_stream in other_streams:
            stack.enter_context(other_stream.publish_in_background())
        first_sequence = stream.publish_until_verified()
        time.sleep(3)
        stream.publish_frames([create_frame(index) for index in range(90)], interval=0)
        stream.publish_until_verified()
        burst_outputs = stream.finish()[first_sequence:first_sequence + 90]
        time.sleep(1)  # A quarantine would follow the burst's last attempt.
    assert any(output.frame for output in burst_outputs)
    assert {output.black_reason for output in burst_outputs} <= {None, "deadline"}
    assert [controller.get_metric("quarantines_total") for controller in cluster.controllers] == [0] * 3


def test_publisher_over_its_declared_rate_harms_only_itself(start_cluster):
    # The pool serves 600 frames/s, and the publisher that has declared 30 sends about 1,000.
    cluster = start_cluster(relays=1, settings=SETTINGS)
    stream = Stream(cluster, 1)
    other_streams = [Stream(cluster, creator) for creator in range(2, 5)]
    frame = create_frame(0)
    with contextlib.ExitStack() as stack:
        for other_stream in other_streams:
            stack.enter_context(other_stream.publish_in_background())
        stream.publish_until_verified()
        start_time = time.monotonic()
        stream.publish_frames([frame] * 450, interval=0.001)
        outputs = stream.finish()
    black_reasons = [output.black_reason for output in outputs[-450:]]
    assert "rate_limited" in black_reasons
    # The burst allowance is 5 s of the declared rate.
    assert black_reasons.count(None) <= 31 * (time.monotonic() - start_time + 5)
    assert stream.relay.get_metric("throttled_connections_total") > 0
    assert cluster.find_leader().get_metric("quarantines_total") == 0
