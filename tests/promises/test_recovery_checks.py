"""Each check of the state after the faults accepts one small record and fails on a similar one."""
import pytest

from synthetic_record import (FRAME_COUNT, create_event, create_fault_events, create_stream,
                              create_write_events, has_failed, select_events)


@pytest.mark.parametrize("has_stream, time, fault_end_time, is_violation", [
    (True, 12, 6, False), (False, 12, 6, True), (False, 14, 6, False), (False, 12, 11, False),
    (False, 9.9, 6, False), (False, 10.1, 6, True)])
def test_listed_standby_must_hold_its_live_stream(has_stream, time, fault_end_time, is_violation):
    event = create_event("standby_probe", time, start_time=time - 0.5, stream_id=1, standby="relay-1",
                         has_stream=has_stream)
    faults = create_fault_events("relay", "kill", ["relay-1"], 5, fault_end_time)
    assert has_failed("standby", create_stream(), faults, [event]) == is_violation


@pytest.mark.parametrize("black_sequences, delay, is_violation",
                         [((), 0, False), (range(FRAME_COUNT), 0, True), ((), 5, True)])
def test_stream_must_continue_without_its_primary_and_the_controllers(black_sequences, delay, is_violation):
    events = create_stream(1, black_sequences)
    select_events(events, "admission", 1)[0]["time"] = 9.5
    select_events(events, "input_end", 1)[0]["time"] = 20
    for output in select_events(events, "output", 1):
        output["time"] += delay
    test = create_event("failover_test", 10.6, node="relay-0")
    assert has_failed("final failover", events, [test]) == is_violation


@pytest.mark.parametrize("time, duration, is_violation", [(70, 4, False), (70, 5, True), (40, 29, False),
                                                          (40, 30, True)])
def test_write_after_the_faults_takes_at_most_one_lease(time, duration, is_violation):
    """The faults end at second 50, and the recovery at second 65."""
    assert has_failed("final writes", create_write_events(time, 1, duration=duration)) == is_violation
