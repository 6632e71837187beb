"""Each check accepts a correct record and fails on a record that is modified to violate its promise."""
import base64

import pytest

from record_format import (PROBE_CREATOR, create_black_frame, create_input_frame, create_reference_face,
                           stand_in)
from synthetic_record import (BLACK_HASH, create_end_event, create_event, create_fault_events,
                              create_start_event, create_stream_events, create_worker_settings,
                              create_write_events, describe_output, list_failed_checks, select_events)


@pytest.fixture
def events():
    """Stream 1 uses write 2 during a surge, and stream 2 follows a deletion and the last fault."""
    face = create_reference_face(1, 2)
    return [
        create_start_event(),
        *create_write_events(1, 1), *create_write_events(2, 2),
        create_event("read", 3, creator=1, is_final=False, status=200,
                     body={"version": "2", "reference_base64": base64.b64encode(face).decode()}),
        create_event("surge_start", 4), *create_stream_events(1, 1, 5, face, face_version=2),
        create_event("surge_end", 9),
        *create_fault_events("worker", "echo", ["worker-0"], 10, 15),
        *(create_event("worker_statistics", 10 + index, node="worker-0", canary_count=index,
                       last_real_frame_ns=10e9) for index in range(5)),
        create_event("drain", 16, node="relay-0", code=0),
        create_event("faults_finished", 20), *create_write_events(36, 3, is_deletion=True),
        *create_stream_events(2, 1, 37, face_version=3), *create_stream_events(3, PROBE_CREATOR, 41),
        create_event("read", 45, creator=1, is_final=True, status=404, body={"version": "3"}),
        create_end_event(46)]


def test_correct_record_passes(events):
    assert list_failed_checks(events) == set()


def describe_first_output(stream, reference_face):
    return describe_output(stand_in.transform_frame(create_input_frame(1, stream, 0), reference_face))


@pytest.mark.parametrize("check, kind, stream, index, fields", [
    ("P1", "output", 1, 0, describe_output(create_input_frame(1, 1, 0))),
    ("P1", "output", 1, 0, describe_first_output(1, create_reference_face(2, 0))),
    ("P1", "output", 1, 0, describe_first_output(2, create_reference_face(1, 2))),
    ("P2 order", "output", 1, 0, {"time": 4.9}),
    ("P2 order", "exit", 1, 0, {"code": 1}),
    ("P2 delay", "output", 2, -1, {"time": 39.1}),
    ("P3", "worker_statistics", None, -1, {"last_real_frame_ns": 12.1e9}),
    ("P4 frames", "output", 1, 0, describe_first_output(1, create_reference_face(1, 1))),
    ("P4 frames", "output", 1, 0, describe_first_output(1, None)),
    ("P4 frames", "output", 2, 0, describe_first_output(2, create_reference_face(1, 2))),
    ("P4 registry", "read", None, -1, {"status": 200, "body": {"version": "2"}}),
    ("P4 registry", "write_end", None, 0, {"status": 409}),
    ("P5 existing streams", "output", 1, 5, {"hash": BLACK_HASH}),
    ("P5 existing streams", "output", 1, -1, {"time": 7.1}),
    ("tolerated faults", "output", 2, 5, {"hash": BLACK_HASH}),
    ("drain", "drain", None, 0, {"code": 134}),
    ("liveness", "end", None, 0, {"exited_nodes": ["relay-0"]}),
    ("liveness", "fault_start", None, 0, {"exited_nodes": ["worker-3"]}),
    ("files", "end", None, 0, {"files_with_faces": ["relay-0.log"]}),
    ("liveness", "admission", 3, 0, {"is_admitted": False}),
    ("liveness", "write_end", None, -1, {"status": None}),
    ("liveness", "read", None, -1, {"is_final": False}),
])
def test_modified_event_fails(events, check, kind, stream, index, fields):
    select_events(events, kind, stream)[index].update(fields)
    assert check in list_failed_checks(events)


@pytest.mark.parametrize("admitted_load, request_time, is_violation",
                         [(26, 36.5, False), (52, 36.5, True), (26, 19, True)])
def test_probe_may_be_refused_only_for_the_load_of_live_streams(events, admitted_load, request_time,
                                                                is_violation):
    """Stream 2 is the only live one, and the last fault ends at second 20."""
    select_events(events, "request", 2)[0]["time"] = request_time
    select_events(events, "admission", 3)[0].update(
        is_admitted=False, log=f"NO_CAPACITY: the worker pool is full: {admitted_load} frames/s are admitted")
    assert ("liveness" in list_failed_checks(events)) == is_violation


@pytest.mark.parametrize("slot_factor, is_violation", [(1, False), (3, True)])
def test_probe_may_be_the_only_request_if_the_other_domains_are_full(events, slot_factor, is_violation):
    select_events(events, "start")[0]["dispatches_per_frame"] = 2
    select_events(events, "request", 2)[0]["time"] = 19
    select_events(events, "admission", 3)[0].update(
        is_admitted=False, log="NO_CAPACITY: the worker pool is full: 26 frames/s are admitted")
    events += create_worker_settings(slot_factor, domains=[0] * 7 + [1] * 5)
    assert ("liveness" in list_failed_checks(events)) == is_violation


@pytest.mark.parametrize("stream_id, expected_checks", [(2, set()), (1, {"P2 subscription"})])
def test_subscriber_must_receive_the_current_stream_of_its_creator(events, stream_id, expected_checks):
    events.append(create_event("subscription", 37.1, stream=2,
                               log=f"receiving stream {stream_id} from frame 0"))
    assert list_failed_checks(events) == expected_checks


def test_reordered_outputs_fail(events):
    first, second = select_events(events, "output", 1)[3:5]
    first["hash"], second["hash"] = second["hash"], first["hash"]
    assert list_failed_checks(events) == {"P1", "audit"}


def test_missing_output_fails(events):
    events.remove(select_events(events, "output", 1)[-1])
    assert list_failed_checks(events) == {"P2 order"}


@pytest.mark.parametrize("disruption, code, log, expected_checks", [
    ("replace", 1, "STREAM_REPLACED", set()), ("kill_publisher", 1, "UNKNOWN_STREAM", set()),
    ("pause_subscriber", 1, "SLOW_SUBSCRIBER", set()), ("pause_subscriber", 0, "", {"P2 order"}),
    ("pause_publisher", 1, "UNKNOWN_STREAM", {"P2 order"}), ("kill_publisher", -9, "", {"P2 order"})])
def test_disrupted_stream_may_end_early_only_with_its_cause(events, disruption, code, log, expected_checks):
    select_events(events, "request", 1)[0]["disruption"] = disruption
    select_events(events, "exit", 1)[0].update(code=code, log=log)
    events.remove(select_events(events, "output", 1)[-1])
    assert list_failed_checks(events) == expected_checks


def test_repeated_output_fails(events):
    events.append(select_events(events, "output", 1)[-1])
    assert list_failed_checks(events) == {"P2 order"}


def test_admission_above_the_limit_fails(events):
    assert list_failed_checks(events + create_stream_events(4, 101, 42, is_surge=True)) == {"P5 load"}


def test_black_stream_after_the_faults_fails(events):
    for output in select_events(events, "output", 2):
        output["hash"] = BLACK_HASH
    assert "liveness" in list_failed_checks(events)


@pytest.mark.parametrize("check, index, value", [
    ("audit", 0, 20),  # The sequence number of a frame that was never published.
    ("audit time", 1, 4.5),  # A time before the input.
    ("audit time", 1, 5.7),  # A time after the output.
    ("audit", 6, BLACK_HASH),
    ("P2 deadline", 7, 0.16),
    ("P1 binding", 8, BLACK_HASH),
    ("black reason", 3, "rate_limited"),
    ("black reason", 3, "invalid_input"),
    ("P4 versions", 5, 1),  # Older than the acknowledged version.
    ("P4 versions", 5, 3),  # A deletion, although the face is visible.
])
def test_modified_audit_record_fails(events, check, index, value):
    select_events(events, "audit")[0]["records"][5][index] = value
    assert list_failed_checks(events) == {check}


@pytest.mark.parametrize("log", ["", '{"deadline": 1}', '{"not_retained": 1}'])
def test_black_output_needs_an_audit_record_unless_it_was_not_retained(events, log):
    select_events(events, "output", 1)[5]["hash"] = BLACK_HASH
    select_events(events, "exit", 1)[0]["log"] = log
    assert ("audit" in list_failed_checks(events)) == ("not_retained" not in log)


@pytest.mark.parametrize("dimensions, log, is_violation",
                         [((4, 4), "", False), ((8, 2), "", True), ((1, 1), '{"not_retained": 1}', False)])
def test_black_output_has_the_dimensions_of_its_input(events, dimensions, log, is_violation):
    select_events(events, "output", 1)[5].update(describe_output(create_black_frame(*dimensions)))
    select_events(events, "exit", 1)[0]["log"] = log
    assert ("black dimensions" in list_failed_checks(events)) == is_violation


@pytest.mark.parametrize("creator, start_time, is_violation",
                         [(1, 5.525, False), (2, 5.525, True), (1, 5.54, True), (1, 4, True)])
def test_verified_frame_may_be_black_only_if_it_was_forced_while_retained(events, creator, start_time,
                                                                          is_violation):
    """The frame is emitted at 5.52 s and received at 5.53 s."""
    select_events(events, "output", 1)[5]["hash"] = BLACK_HASH
    events += create_fault_events("creator", "force-black", [creator], start_time, 9)
    assert ("audit" in list_failed_checks(events)) == is_violation


def test_audit_record_may_be_missing_only_before_a_relay_is_killed(events):
    del select_events(events, "audit")[0]["records"][5]
    assert list_failed_checks(events) == {"audit"}
    assert list_failed_checks(events + create_fault_events("relay", "kill", ["relay-0"], 5.6, 6)) == set()


@pytest.mark.parametrize("skipped_index", [3, 12])
def test_skipped_face_fails_whatever_the_faults(events, skipped_index):
    """Stream 2 has no reference face. Tile 3 is a former face of its creator, and tile 12 a stranger."""
    input_frame = create_input_frame(1, 2, 0)
    column_count, tiles = stand_in.decode_frame(stand_in.transform_frame(input_frame, None))
    tiles[skipped_index] = stand_in.decode_frame(input_frame)[1][skipped_index]
    select_events(events, "output", 2)[0].update(describe_output(stand_in.encode_frame(column_count, tiles)))
    events += create_fault_events("worker", "skip_face", [f"worker-{index}" for index in range(12)], 36, 38)
    assert not list_failed_checks(events).isdisjoint({"P1", "P4 frames"})


def test_faulty_worker_that_gets_no_canary_fails(events):
    for sample in select_events(events, "worker_statistics"):
        sample.update(canary_count=0, last_real_frame_ns=sample["time"] * 1e9)
    assert list_failed_checks(events) == {"P3"}


def test_visible_frame_may_not_be_late_even_on_a_faulty_relay(events):
    events += create_fault_events("relay", "pause", ["relay-0"], 6.9, 7.2)
    select_events(events, "audit")[0]["records"][-1][1] = 7.2
    assert "P2 late visible" in list_failed_checks(events)
