"""Each check of admission accepts one small record and fails on a similar one."""
import pytest

from synthetic_record import (create_event, create_fault_events, create_status_event, create_stream_events,
                              has_failed, select_events)


def create_refusal_events(time, log):
    return [create_event("request", time - 0.1, stream=9, creator=101, is_surge=True),
            create_event("admission", time, stream=9, is_admitted=False, log=log)]


def test_refusal_needs_a_full_pool():
    """With one creator, the pool's capacity is 50 frames/s, and each stream declares 26."""
    stream = create_stream_events(1, 1, 10)
    assert not has_failed("P5 refusals", stream, create_refusal_events(11, "NO_CAPACITY"))
    assert has_failed("P5 refusals", stream, create_refusal_events(15, "NO_CAPACITY"))
    faults = create_fault_events("worker", "kill", [f"worker-{index}" for index in range(6)], 14, 20)
    assert not has_failed("P5 refusals", stream, faults, create_refusal_events(15, "NO_CAPACITY"))


def test_canaries_of_an_added_relay_lower_the_refusal_limit():
    """One worker serves 4.2 frames/s at these settings, of which one more relay's canaries take 1.7."""
    refusal = create_refusal_events(15, "NO_CAPACITY")
    assert has_failed("P5 refusals", refusal)
    assert not has_failed("P5 refusals", refusal, [create_event("node_added", 5, node="relay-4")])


@pytest.mark.parametrize("log, time, is_violation", [
    ("NO_CAPACITY", 30, False), ("UNAVAILABLE", 8, False), ("UNAVAILABLE", 30, True),
    ("STREAM_REPLACED", 8, True), ("", 8, True)])
def test_admission_may_fail_only_as_unavailable_during_an_outage(log, time, is_violation):
    faults = create_fault_events("controller", "kill", ["controller-0"], 5, 10)
    assert has_failed("admission error", faults, create_refusal_events(time, log)) == is_violation


@pytest.mark.parametrize("time, stream_count, is_violation",
                         [(12, 1, False), (12, 0, True), (12, 2, True), (16, 0, False), (16, 1, True)])
def test_leader_counts_exactly_the_live_streams(time, stream_count, is_violation):
    status = create_status_event(time, stream_count=stream_count)
    assert has_failed("P5 accounting", create_stream_events(1, 1, 10), [status]) == is_violation


@pytest.mark.parametrize("kill_time, time, is_violation", [(15, 25, False), (15, 28, True), (22, 25, True)])
def test_unopened_grant_is_counted_for_ten_seconds_after_its_relay_is_lost(kill_time, time, is_violation):
    faults = create_fault_events("relay", "kill", ["relay-0"], kill_time, kill_time + 1)
    assert has_failed("P5 accounting", faults, create_refusal_events(10, "UNAVAILABLE"),
                      [create_status_event(time, stream_count=1)]) == is_violation


@pytest.mark.parametrize("stream_id, time, is_violation",
                         [(6, 20, False), (5, 20, True), (4, 20, True), (4, 10.2, False)])
def test_later_stream_has_a_larger_id(stream_id, time, is_violation):
    later_events = create_stream_events(7, 2, time)
    select_events(later_events, "admission", 7)[0]["log"] = f"stream {stream_id}"
    assert has_failed("stream IDs", create_stream_events(5, 1, 10), later_events) == is_violation


@pytest.mark.parametrize("term, is_violation", [(2, False), (1, True)])
def test_term_has_one_leader(term, is_violation):
    statuses = [create_status_event(1), create_status_event(2, node="controller-1", term=term)]
    assert has_failed("one leader", statuses) == is_violation
