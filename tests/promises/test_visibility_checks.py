"""`visible again` accepts one small record and fails on a similar one."""
import pytest

from synthetic_record import (CONTROLLERS, FRAME_COUNT, create_fault_events,
                              create_partition_events, create_stream_events, create_worker_settings,
                              has_failed, list_names, select_events)

WORKERS = list_names("worker", *range(12))


def create_black_stream(stream=1, black_count=FRAME_COUNT):
    """It runs from second 30 to 32."""
    return create_stream_events(stream, stream, 30, black_reasons=dict.fromkeys(range(black_count), "shed"))


def has_failed_with_settings(*event_lists, **settings):
    """With one creator, each worker then serves 12.5 frames/s, and the pool admits one stream."""
    return has_failed("visible again", create_worker_settings(slot_factor=3, **settings), *event_lists)


@pytest.mark.parametrize("role, fault, nodes", [("worker", "echo", WORKERS), ("relay", "pause", ["relay-0"])])
@pytest.mark.parametrize("end_time, is_violation", [(27, False), (25, True)])
@pytest.mark.parametrize("controllers", [[], CONTROLLERS])
def test_stream_must_be_visible_five_seconds_after_a_fault(role, fault, nodes, end_time, is_violation,
                                                           controllers):
    faults = create_fault_events(role, fault, nodes, 20, end_time)
    faults += create_fault_events("controller", "kill", controllers, 21, 40)
    assert has_failed_with_settings(faults, create_black_stream()) == is_violation
    assert not has_failed_with_settings(faults, create_black_stream(black_count=10))


@pytest.mark.parametrize("kill_time", [24, 26])
def test_leader_that_fails_during_a_recovery_does_not_extend_it(kill_time):
    faults = create_fault_events("worker", "echo", WORKERS, 15, 20)
    faults += create_fault_events("controller", "kill", CONTROLLERS, kill_time, 40)
    assert has_failed_with_settings(faults, create_black_stream())


def test_stream_without_output_is_not_visible():
    events = create_black_stream(black_count=0)
    for output in select_events(events, "output", 1):
        output["time"] += 5
    assert has_failed_with_settings(events)


def test_only_a_stream_that_fits_must_be_visible():
    """With two creators, the pool admits two streams at these settings, and one at half the speed."""
    def has_failed_at(slowdown, black_stream, *faults):
        streams = [create_black_stream(stream, FRAME_COUNT * (stream == black_stream)) for stream in (1, 2)]
        return has_failed("visible again", create_worker_settings(slot_factor=2.5, slowdown=slowdown),
                          *streams, *faults)

    assert has_failed_at(1, 2)
    assert not has_failed_at(2, 2)
    assert has_failed_at(2, 1)
    assert not has_failed_at(2, 1, create_fault_events("controller", "kill", CONTROLLERS, 20, 40))


@pytest.mark.parametrize("fault, start_time, has_controllers, is_violation", [
    ("cut_workers", 20, True, True), ("cut_workers", 27, True, False), ("cut_workers", 20, False, False),
    ("cut_clients", 16, True, True), ("cut_clients", 20, True, True), ("split", 20, True, False)])
def test_stream_must_be_visible_during_a_partial_partition(fault, start_time, has_controllers, is_violation):
    faults = create_partition_events(["relay-0"], WORKERS, start_time, 40, fault)
    faults += [] if has_controllers else create_fault_events("controller", "kill", CONTROLLERS, 21, 40)
    assert has_failed_with_settings(faults, create_black_stream()) == is_violation


@pytest.mark.parametrize("start_time, is_violation", [(16, True), (20, False)])
def test_clients_that_lose_two_relays_may_wait_for_two_connect_timeouts(start_time, is_violation):
    faults = create_partition_events(list_names("relay", 0, 1), WORKERS, start_time, 40, "cut_clients")
    assert has_failed_with_settings(faults, create_black_stream()) == is_violation


def test_workers_beyond_a_partial_partition_have_no_capacity():
    faults = create_partition_events(["controller-0", *WORKERS[:8]], [*CONTROLLERS[1:], "store-0"], 20, 40,
                                     "isolate_leader_domain")
    assert not has_failed_with_settings(faults, create_black_stream())


def test_forced_stream_need_not_be_visible():
    faults = create_fault_events("creator", "force-black", [1], 20, 40)
    assert not has_failed_with_settings(faults, create_black_stream())
