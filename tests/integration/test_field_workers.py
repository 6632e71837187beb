"""Field cases: workers that fail, or whose results are late, stale or partly stale."""
import struct

import pytest

from controller_support import get_worker_states
from test_streams import create_frame, stand_in
from wire_client import ServerError, Stream
from worker_proxy import BINDING, start_worker_proxy


@pytest.fixture
def proxy(cluster):
    with start_worker_proxy(cluster) as worker_proxy:
        yield worker_proxy


def test_restarted_publisher_replaces_its_stream_and_gets_no_old_result(cluster, proxy):
    old_stream = Stream(cluster, 1)
    old_bindings = {}
    proxy.scripts[old_stream.placement.stream_id] = (
        lambda result: old_bindings.update({result.sequence: result.header[BINDING]}))
    old_stream.publish_until_verified()

    new_stream = Stream(cluster, 1)
    assert new_stream.placement.stream_id > old_stream.placement.stream_id
    with pytest.raises(ServerError, match="STREAM_REPLACED"):
        old_stream.publisher.receive_message()
    old_stream.viewer.wait_for_end()
    old_stream.assert_correct_outputs()

    # The payloads are identical, so an old result differs from a new one only in its stream ID.
    def replay_old_result(result):
        result.header[BINDING] = old_bindings.get(result.sequence, result.header[BINDING])
    proxy.scripts[new_stream.placement.stream_id] = replay_old_result
    new_stream.publish_frames(old_stream.inputs)
    new_stream.publish_until_verified()
    outputs = new_stream.finish()
    assert all(outputs[sequence].black_reason for sequence in old_bindings)
    assert new_stream.relay.get_metric("attempt_failures_total", cause="wrong") > 0


def test_outputs_keep_their_dimensions_across_a_rotation_and_a_timeout(cluster, proxy):
    stream = Stream(cluster, 1)
    late_sequence = stream.publish_until_verified() + 2

    def delay_result(result):
        result.delay = 0.3 if result.sequence == late_sequence else 0.02
    proxy.scripts[stream.placement.stream_id] = delay_result
    # The last landscape frame times out after the relay has received the portrait frames.
    stream.publish_frames([create_frame(index, 4, 3) for index in range(3)] +
                          [create_frame(index, 3, 4) for index in range(3)], interval=0)
    stream.publish_until_verified(create_frame(0, 3, 4))
    outputs = stream.finish()
    assert (outputs[late_sequence].black_reason, outputs[late_sequence].dimensions) == ("deadline", (4, 3))
    assert [output.dimensions for output in outputs] == [
        struct.unpack_from("<HH", frame, 8) for frame in stream.inputs]


def test_only_black_is_emitted_until_failed_workers_recover(cluster):
    stream = Stream(cluster, 1)
    for worker, mode in zip(cluster.workers, ["echo", "garbage", "skip_face", "stall"], strict=True):
        worker.set_fault(mode)
    stream.publish_until(lambda: set(get_worker_states(cluster.controllers[0]).values()) == {"quarantined"})
    stream.publish_frames(map(create_frame, range(15)))
    stream.wait_for_outputs()
    assert all(worker.send_request("GET", "/healthz").status == 200 for worker in cluster.workers)
    assert all(output.black_reason for output in stream.outputs)

    for worker in cluster.workers:
        worker.set_fault("none")
    stream.publish_until_verified()
    stream.finish()


@pytest.mark.parametrize("has_valid_checksum", [False, True])
def test_result_with_a_stale_suffix_is_retried_or_black(cluster, proxy, has_valid_checksum):
    stream = Stream(cluster, 1)
    stream.publish_until_verified()
    assert proxy.patch_count > 0
    stale_frame = stream.outputs[-1].frame
    corrupted_sequences = set()

    def corrupt_result(result):
        prefix_bytes = len(result.frame) - 1500
        result.frame = result.frame[:prefix_bytes] + stale_frame[prefix_bytes:]
        if has_valid_checksum:
            tiles = [result.frame[offset:offset + stand_in.TILE_BYTES]
                     for offset in range(stand_in.HEADER_BYTES, len(result.frame), stand_in.TILE_BYTES)]
            result.frame = stand_in.encode_frame(4, tiles)
        corrupted_sequences.add(result.sequence)

    def corrupt_first_attempt(result):
        if result.sequence % 10 == 0 and result.sequence not in corrupted_sequences:
            corrupt_result(result)

    stream.wait_for_outputs()
    proxy.scripts[stream.placement.stream_id] = corrupt_first_attempt
    stream.publish_until(lambda: any(
        output.frame and output.sequence in corrupted_sequences for output in stream.outputs))
    stream.wait_for_outputs()

    first_sequence = len(stream.inputs)
    proxy.scripts[stream.placement.stream_id] = corrupt_result
    stream.publish_until(lambda: any(
        output.black_reason == "unverified" for output in stream.outputs[first_sequence:]))
    assert all(output.black_reason for output in stream.finish()[first_sequence:])
