"""Each check of a failure's cost or of an override accepts one small record and fails on a similar one."""
import pytest

from synthetic_record import (CONTROLLERS, FRAME_COUNT, create_event, create_fault_events,
                              create_partition_events, create_status_event, create_stream,
                              create_stream_events, create_worker_samples, create_write_events,
                              create_wrong_canary_event, has_failed, list_names, select_events)

ALL_FRAMES = range(FRAME_COUNT)


@pytest.mark.parametrize("fault, max_black_count",
                         [("kill", 1), ("pause", 10), ("partition", 10), ("reset", 10), ("drain", 0)])
def test_relay_fault_may_cost_only_its_documented_frames(fault, max_black_count):
    faults = create_fault_events("relay", fault, ["relay-0"], 10.5, 11)
    assert not has_failed(f"relay {fault}", faults, create_stream(1, range(5, 5 + max_black_count)))
    assert has_failed(f"relay {fault}", faults, create_stream(1, range(5, 6 + max_black_count)))


def test_hedges_must_cover_a_stall_of_a_relay():
    faults = create_fault_events("relay", "pause", ["relay-0"], 10.5, 10.8)
    assert not has_failed("relay stall", faults, create_stream(1, [5]))
    assert has_failed("relay stall", faults, create_stream(1, [5, 6]))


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
    event = create_event("quarantine", time, start_time=time - 0.5, node="relay-0", worker=worker)
    faults = create_fault_events("worker", "slow", ["worker-0"], 5, 10)
    assert has_failed("false quarantine", faults, [event]) == is_violation


def test_partition_may_delay_a_verdict_only_on_a_worker_that_had_a_fault():
    faults = create_fault_events("worker", "echo", ["worker-0"], 5, 10)
    faults += create_fault_events("relay", "partition", ["relay-0"], 9, 15)
    for worker, time, is_violation in (("worker-0", 16, False), ("worker-1", 16, True),
                                       ("worker-0", 24, True)):
        event = create_event("quarantine", time, start_time=time - 0.1, node="relay-1", worker=worker)
        assert has_failed("false quarantine", faults, [event]) == is_violation


@pytest.mark.parametrize("node, is_violation", [("relay-0", False), ("relay-1", True)])
def test_only_a_partitioned_relay_itself_may_quarantine_a_healthy_worker(node, is_violation):
    event = create_event("quarantine", 10, start_time=9.9, node=node, worker="worker-0")
    faults = create_fault_events("relay", "partition", ["relay-0"], 8, 9)
    assert has_failed("false quarantine", faults, [event]) == is_violation


@pytest.mark.parametrize("end_time, is_violation", [(12, False), (7, True)])
def test_end_may_stay_unconfirmed_only_during_an_outage(end_time, is_violation):
    faults = create_fault_events("store", "kill", ["store-0", "store-1"], 5, end_time)
    event = create_event("exit", 13, stream=1, client="publisher", code=1, log="has not stored the end")
    assert has_failed("P2 order", faults, create_stream(), [event]) == is_violation


@pytest.mark.parametrize("relay_count, controller_count, is_violation",
                         [(2, 3, False), (1, 3, True), (2, 1, True)])
def test_delay_is_unbounded_only_without_both_relays_and_the_controllers(relay_count, controller_count,
                                                                         is_violation):
    events = create_stream()
    select_events(events, "output", 1)[-1]["time"] += 9
    for role, count in (("relay", relay_count), ("controller", controller_count)):
        events += create_fault_events(role, "kill", [f"{role}-{index}" for index in range(count)], 11, 20)
    assert has_failed("P2 delay", events) == is_violation


def test_capacity_loss_may_cost_only_shed_frames():
    faults = create_fault_events("worker", "kill", ["worker-2", "worker-3"], 5, 20)
    assert not has_failed("capacity loss, kept streams", faults, create_stream(1, [7], "shed"))
    assert has_failed("capacity loss, kept streams", faults, create_stream(1, [7], "deadline"))


def test_newest_stream_must_be_shed_first():
    assert not has_failed("shed order", create_stream(1), create_stream(2, ALL_FRAMES, "shed"))
    assert has_failed("shed order", create_stream(1, ALL_FRAMES, "shed"), create_stream(2))


def test_stream_that_is_black_for_another_reason_is_not_shed():
    reasons = {sequence: "forced" if sequence % 4 == 0 else "shed" for sequence in ALL_FRAMES}
    assert not has_failed("shed order", create_stream_events(1, 1, 10, black_reasons=reasons),
                          create_stream(2))


@pytest.mark.parametrize("faults", [
    create_fault_events("controller", "outage", ["controller-0", "controller-1", "controller-2"], 5, 60),
    create_partition_events(list_names("relay", 0, 1, 2, 3), CONTROLLERS, 5, 20, "cut_controllers")])
def test_loss_of_the_controllers_may_cost_no_frame(faults):
    assert not has_failed("controller outage", faults, create_stream())
    assert has_failed("controller outage", faults, create_stream(1, [7]))


def test_misbehaving_client_may_cost_no_frame():
    faults = create_fault_events("client", "unread_responses", ["controller-0"], 9, 12)
    assert not has_failed("misbehaving clients", faults, create_stream())
    assert has_failed("misbehaving clients", faults, create_stream(1, [7]))


def test_stream_stays_on_its_relay_without_controllers():
    faults = create_fault_events("controller", "pause", ["controller-0", "controller-1"], 9, 20)
    events = create_stream()
    assert not has_failed("futile moves", faults, events)
    select_events(events, "audit")[0]["records"][-1][2] = "relay-1"
    assert has_failed("futile moves", faults, events)


def test_write_resumes_within_five_seconds():
    faults = create_fault_events("store", "kill", ["store-0", "store-1"], 5, 20)
    assert not has_failed("write resumption", faults, create_write_events(6, 1, duration=18.9))
    assert has_failed("write resumption", faults, create_write_events(6, 1, duration=19.1))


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


@pytest.mark.parametrize("disruption", [None, "pause_publisher"])
def test_forced_stream_must_be_black_once_the_command_succeeds(disruption):
    """No other fault is an excuse."""
    faults = create_fault_events("creator", "force-black", [1], 10.95, 20)
    faults += create_fault_events("relay", "partition", ["relay-0"], 5, 20)
    for first_black_sequence, is_violation in ((10, False), (11, True)):
        events = create_stream(1, range(first_black_sequence, FRAME_COUNT), "forced")
        select_events(events, "request", 1)[0]["disruption"] = disruption
        assert has_failed("force-black", faults, events) == is_violation


@pytest.mark.parametrize("role, duration, is_violation",
                         [("controller", 1.9, False), ("controller", 2.1, True), ("relay", 5, False)])
def test_only_a_faulty_relay_may_delay_force_black(role, duration, is_violation):
    faults = create_fault_events("creator", "force-black", [1], 10, 20)
    faults[1]["time"] = 10 + duration
    faults += create_fault_events(role, "kill", [f"{role}-0", f"{role}-1"], 5, 20)
    assert has_failed("force-black time", faults) == is_violation


def test_other_streams_may_not_be_forced():
    faults = create_fault_events("creator", "force-black", [2], 5, 20)
    assert not has_failed("tolerated faults", faults, create_stream(2, ALL_FRAMES, "forced"))
    assert has_failed("tolerated faults", faults, create_stream(1, ALL_FRAMES, "forced"))
    assert has_failed("needless force-black", faults, create_stream(1, ALL_FRAMES, "forced"))


@pytest.mark.parametrize("role, command, used_node", [
    ("worker", "quarantine-worker", "worker-1"), ("worker", "drain-worker", "worker-1"),
    ("relay", "drain-relay", "relay-0")])
def test_node_with_an_override_may_handle_no_frame(role, command, used_node):
    assert not has_failed(command, create_fault_events(role, command, [f"{role}-3"], 5, 20), create_stream())
    assert has_failed(command, create_fault_events(role, command, [used_node], 5, 20), create_stream())


@pytest.mark.parametrize("gap_time, is_violation", [(7, False), (8.5, True)])
def test_intermittent_fault_must_interrupt_traffic_within_two_seconds(gap_time, is_violation):
    samples = create_worker_samples("worker-0", gap_time)
    faults = create_fault_events("worker", "echo", ["worker-0"], 5, 12, probability=0.3)
    assert has_failed("P3 intermittent", faults, samples, [create_wrong_canary_event(6)]) == is_violation
