"""Each check of a failure's cost or of an override accepts one small record and fails on a similar one."""
import pytest

from synthetic_record import (FRAME_COUNT, create_event, create_fault_events, create_status_event,
                              create_stream_events, create_write_events, has_failed, select_events)

ALL_FRAMES = range(FRAME_COUNT)


def create_stream(stream=1, black_sequences=(), reason="deadline", relay="relay-0"):
    """The stream runs from second 10 to 12, and its creator has the same number."""
    return create_stream_events(stream, stream, 10, relay=relay,
                                black_reasons=dict.fromkeys(black_sequences, reason))


@pytest.mark.parametrize("fault, max_black_count",
                         [("kill", 1), ("pause", 10), ("partition", 10), ("drain", 0)])
def test_relay_fault_may_cost_only_its_documented_frames(fault, max_black_count):
    faults = create_fault_events("relay", fault, ["relay-0"], 10.5, 11)
    assert not has_failed(f"relay {fault}", faults, create_stream(1, range(5, 5 + max_black_count)))
    assert has_failed(f"relay {fault}", faults, create_stream(1, range(5, 6 + max_black_count)))


def test_relay_fault_may_not_affect_streams_on_other_relays():
    faults = create_fault_events("relay", "pause", ["relay-0"], 10.5, 11)
    assert not has_failed("relay fault, other streams", faults, create_stream(1, [7]))
    assert has_failed("relay fault, other streams", faults, create_stream(1, [7], relay="relay-1"))


@pytest.mark.parametrize("fault", ["starve", "throttle"])
def test_relay_shortage_may_not_affect_streams_on_other_relays(fault):
    faults = create_fault_events("relay", fault, ["relay-0"], 10.6, 11)
    assert not has_failed("relay shortage, other streams", faults, create_stream(1, [7]))
    assert has_failed("relay shortage, other streams", faults, create_stream(1, [7], relay="relay-1"))


@pytest.mark.parametrize("fault, end_time, is_violation",
                         [("starve", 11, False), ("starve", 9, True), ("pause", 11, True)])
def test_only_a_current_shortage_exempts_from_the_delay_limit(fault, end_time, is_violation):
    events = create_stream()
    select_events(events, "output", 1)[-1]["time"] += 0.2
    faults = create_fault_events("relay", fault, ["relay-0"], 5, end_time)
    assert has_failed("P2 delay", faults, events) == is_violation


@pytest.mark.parametrize("worker, time, is_violation",
                         [("worker-0", 6, False), ("worker-1", 6, True), ("worker-0", 13, True)])
def test_only_a_worker_with_a_fault_may_be_quarantined(worker, time, is_violation):
    event = create_event("quarantine", time, start_time=time - 0.5, node="controller-0", worker=worker,
                         cause="canary_timeouts")
    faults = create_fault_events("worker", "slow", ["worker-0"], 5, 10)
    assert has_failed("false quarantine", faults, [event]) == is_violation


def test_capacity_loss_may_cost_only_shed_frames():
    faults = create_fault_events("worker", "kill", ["worker-2", "worker-3"], 5, 20)
    assert not has_failed("capacity loss, kept streams", faults, create_stream(1, [7], "shed"))
    assert has_failed("capacity loss, kept streams", faults, create_stream(1, [7], "deadline"))


def test_newest_stream_must_be_shed_first():
    assert not has_failed("shed order", create_stream(1), create_stream(2, ALL_FRAMES, "shed"))
    assert has_failed("shed order", create_stream(1, ALL_FRAMES, "shed"), create_stream(2))


def test_frames_must_be_black_without_a_majority_of_controllers():
    faults = create_fault_events("controller", "pause", ["controller-0", "controller-1"], 9.45, 20)
    assert not has_failed("controller majority", faults, create_stream(1, range(10, FRAME_COUNT)))
    assert has_failed("controller majority", faults, create_stream(1, range(11, FRAME_COUNT)))


@pytest.mark.parametrize("black_sequences, is_violation",
                         [(range(5, FRAME_COUNT), True), (ALL_FRAMES, False)])
def test_dispatched_stream_stays_on_its_relay_without_controllers(black_sequences, is_violation):
    faults = create_fault_events("controller", "pause", ["controller-0", "controller-1"], 9, 20)
    events = create_stream(1, black_sequences)
    assert not has_failed("futile moves", faults, events)
    select_events(events, "audit")[0]["records"][-1][2] = "relay-1"
    assert has_failed("futile moves", faults, events) == is_violation


def test_write_needs_a_store_quorum():
    faults = create_fault_events("store", "kill", ["store-0", "store-1"], 5, 10)
    assert not has_failed("store quorum", faults, create_write_events(6, 1, duration=5))
    assert has_failed("store quorum", faults, create_write_events(6, 1))


def test_write_may_wait_only_one_lease_for_a_relay():
    faults = create_fault_events("relay", "pause", ["relay-0"], 5, 20)
    assert not has_failed("write delay", faults, create_write_events(6, 1, duration=5))
    assert has_failed("write delay", faults, create_write_events(6, 1, duration=7))


@pytest.mark.parametrize("alarm", ["", "the store lacks revision 7"])
def test_registry_alarm_fails(alarm):
    assert has_failed("registry alarm", [create_status_event(1, alarm=alarm)]) == bool(alarm)


def test_forced_stream_must_be_black_after_one_second():
    faults = create_fault_events("creator", "force-black", [1], 9.95, 20)
    assert not has_failed("force-black", faults, create_stream(1, range(10, FRAME_COUNT), "forced"))
    assert has_failed("force-black", faults, create_stream(1, range(11, FRAME_COUNT), "forced"))


def test_other_streams_may_not_be_forced():
    faults = create_fault_events("creator", "force-black", [2], 5, 20)
    assert not has_failed("tolerated faults", faults, create_stream(2, ALL_FRAMES, "forced"))
    assert has_failed("tolerated faults", faults, create_stream(1, ALL_FRAMES, "forced"))
    assert has_failed("force-black", faults, create_stream(1, ALL_FRAMES, "forced"))


@pytest.mark.parametrize("role, command, used_node", [
    ("worker", "quarantine-worker", "worker-1"), ("worker", "drain-worker", "worker-1"),
    ("relay", "drain-relay", "relay-0")])
def test_node_with_an_override_may_handle_no_frame(role, command, used_node):
    assert not has_failed(command, create_fault_events(role, command, [f"{role}-3"], 5, 20), create_stream())
    assert has_failed(command, create_fault_events(role, command, [used_node], 5, 20), create_stream())


@pytest.mark.parametrize("gap_time, is_violation", [(7, False), (8.5, True)])
def test_intermittent_fault_must_interrupt_traffic_within_two_seconds(gap_time, is_violation):
    samples = [create_event("worker_statistics", time, node="worker-0", canary_count=0,
                            last_real_frame_ns=1e9 * (gap_time if 0 < time - gap_time < 1 else time))
               for time in (5.1 + index / 10 for index in range(60))]
    faults = create_fault_events("worker", "echo", ["worker-0"], 5, 12, probability=0.3)
    assert has_failed("P3 intermittent", faults, samples, [create_event("wrong_canary", 6)]) == is_violation
