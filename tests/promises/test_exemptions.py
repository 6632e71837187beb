"""Each exemption covers only the streams, nodes and times for which a promise is impossible."""
import pytest

from synthetic_record import (CONTROLLERS, create_event, create_fault_events, create_partition_events,
                              create_placement_event, create_start_event, create_status_event, create_stream,
                              create_stream_events, create_worker_samples, create_write_events,
                              create_wrong_canary_event, has_failed, list_failed_checks, list_names,
                              select_events)

STORES = list_names("store", 0, 1, 2)
MINORITY_SIDE = create_partition_events(["controller-0", "relay-0", "administrator"],
                                        [*CONTROLLERS[1:], *STORES, *list_names("relay", 1, 2, 3)], 5, 45)


def cut_relays(*indexes, end_time=45):
    return create_partition_events(list_names("relay", *indexes), CONTROLLERS, 5, end_time, "cut_some_relays")


@pytest.mark.parametrize("relay_indexes, fault, end_time, is_violation", [
    ((0, 1), "kill", 20, False), ((1, 2), "kill", 20, True), ((2, 3), "kill", 20, True),
    ((0, 1), "pause", 20, False), ((0, 1), "pause", 9, True), ((0, 1), "kill", 9, False)])
def test_delay_is_unbounded_only_for_a_stream_without_its_relays(relay_indexes, fault, end_time,
                                                                 is_violation):
    """The late frame is sent at second 11.9. A resumed relay has the stream; a restarted one does not."""
    events = [*create_stream(), create_placement_event(1, *relay_indexes)]
    select_events(events, "output", 1)[-1]["time"] += 9
    events += create_fault_events("controller", "outage", CONTROLLERS, 5, 20)
    events += create_fault_events("relay", fault, list_names("relay", 0, 1), 8, end_time)
    assert has_failed("P2 delay", events) == is_violation


def test_resumed_relay_is_not_exempt_while_it_is_not_ready():
    """The late frame is sent at second 11.9. The relays resume at second 9, and are ready at second 20."""
    events = [*create_stream(), create_placement_event(1, 0, 1)]
    select_events(events, "output", 1)[-1]["time"] += 9
    events += create_fault_events("controller", "outage", CONTROLLERS, 5, 20)
    pause_events = create_fault_events("relay", "pause", list_names("relay", 0, 1), 8, 9)
    pause_events[-1]["time"] = 20
    assert has_failed("P2 delay", events, pause_events)


@pytest.mark.parametrize("cut_indexes, is_violation", [((1, 2, 3), False), ((1, 2), True)])
def test_delay_is_unbounded_while_the_controllers_reach_no_relay_for_the_stream(cut_indexes, is_violation):
    events = [*create_stream(), create_placement_event(1, 0)]
    select_events(events, "output", 1)[-1]["time"] += 9
    events += create_fault_events("relay", "kill_remove", ["relay-0"], 8, 9)
    assert has_failed("P2 delay", cut_relays(*cut_indexes), events) == is_violation


@pytest.mark.parametrize("cut_nodes, other_events, is_violation", [
    (["worker-0"], [], True), (["controller-1"], [], True), (["controller-0"], [], False),
    (CONTROLLERS[1:], [], False), (["controller-0"], [create_status_event(6, "controller-1", term=2)], True),
    (["controller-1"], create_fault_events("controller", "kill", ["controller-2"], 5, 45), False)])
def test_relay_is_assignable_while_it_reaches_the_leader_and_a_majority(cut_nodes, other_events,
                                                                        is_violation):
    """controller-0 leads the first term. The stream's only relay is removed, and all others have the cut."""
    events = [*create_stream(), create_placement_event(1, 0), create_status_event(1), *other_events]
    select_events(events, "output", 1)[-1]["time"] += 9
    events += create_fault_events("relay", "kill_remove", ["relay-0"], 8, 9)
    events += create_partition_events(list_names("relay", 1, 2, 3), cut_nodes, 5, 45)
    assert has_failed("P2 delay", events) == is_violation


@pytest.mark.parametrize("end_time, is_violation", [(20, False), (3.5, True)])
def test_relay_is_assignable_after_its_restart(end_time, is_violation):
    events = [*create_stream(), create_placement_event(1, 1, 2)]
    select_events(events, "output", 1)[-1]["time"] += 9
    events += create_fault_events("relay", "kill", ["relay-0"], 3, end_time)
    assert has_failed("P2 delay", cut_relays(1, 2, 3), events) == is_violation


@pytest.mark.parametrize("faults, is_violation", [
    (cut_relays(0), True), (cut_relays(0, 1), True), (cut_relays(0, 1, 2), False),
    (cut_relays(0, 1, 2, end_time=12), True), (MINORITY_SIDE, True),
    (create_partition_events(["worker-0"], CONTROLLERS, 5, 45), True),
    (create_partition_events(["controller-0"], ["relay-0", "relay-1", "relay-2"], 5, 45), True),
    (create_partition_events(CONTROLLERS[:2], ["relay-0", "relay-1", "relay-2"], 5, 45), False),
    (create_partition_events(CONTROLLERS[:2], STORES, 5, 45), False),
    (cut_relays(0, 1) + create_fault_events("relay", "pause", ["relay-2"], 6, 45), False)])
def test_partition_may_delay_a_write_only_while_it_prevents_a_majority_or_a_fence(faults, is_violation):
    assert has_failed("write delay", faults, create_write_events(7, 1, duration=30)) == is_violation


@pytest.mark.parametrize("controller, is_violation", [("controller-0", False), ("controller-1", True)])
def test_attempts_on_an_impaired_controller_do_not_count(controller, is_violation):
    events = create_write_events(20, 1, duration=12.1, attempts=[(controller, 20, 26), (controller, 26, 32)])
    assert has_failed("write delay", MINORITY_SIDE, events) == is_violation


def test_write_may_not_wait_beyond_an_outage_until_the_next_one():
    faults = [event for time in (5, 40)
              for event in create_fault_events("store", "kill", STORES, time, time + 2)]
    assert has_failed("write delay", faults, create_write_events(6, 1, duration=37))


def test_frequent_elections_do_not_hide_a_blocked_write():
    faults = [event for time in range(5, 45, 10)
              for event in create_fault_events("store", "pause", ["store-0"], time, time + 1)]
    assert not has_failed("write delay", faults, create_write_events(6, 1, duration=11))
    assert has_failed("write delay", faults, create_write_events(6, 1, duration=30))


@pytest.mark.parametrize("fault, is_violation", [("drain_remove", True), ("kill_remove", False)])
def test_graceful_removal_of_most_relays_may_not_delay_a_write(fault, is_violation):
    faults = create_fault_events("relay", fault, list_names("relay", 0, 1, 2), 5, 6)
    assert has_failed("write delay", faults, create_write_events(10, 1, duration=30)) == is_violation


@pytest.mark.parametrize("faults, relay_indexes, is_violation", [
    (cut_relays(0, 1), (0, 1), False), (cut_relays(0, 1), (2, 3), True), (cut_relays(0, 1), (0, 2), True),
    (MINORITY_SIDE, (0, 1), False), (MINORITY_SIDE, (1, 2), True),
    (MINORITY_SIDE + create_fault_events("controller", "kill", ["controller-1"], 5, 20), (1, 2), False),
    (create_partition_events(["administrator"], CONTROLLERS, 5, 45), (0, 1), True)])
def test_partition_may_cost_frames_only_of_streams_on_impaired_relays(faults, relay_indexes, is_violation):
    events = [*create_stream(1, [7]), create_placement_event(1, *relay_indexes)]
    assert has_failed("partitions, other streams", faults, events) == is_violation


@pytest.mark.parametrize("relay_indexes, is_violation", [((0, 1), False), ((2, 3), True)])
def test_leader_may_miscount_only_streams_on_cut_off_relays(relay_indexes, is_violation):
    events = [*create_stream(), create_placement_event(1, *relay_indexes),
              create_status_event(20, stream_count=1)]
    assert has_failed("P5 accounting", cut_relays(0), events) == is_violation


@pytest.mark.parametrize("faults, is_violation", [
    (create_fault_events("controller", "kill", CONTROLLERS[:2], 12, 40), False),
    (create_fault_events("controller", "kill", CONTROLLERS[:2], 30, 40), True),
    (create_fault_events("controller", "kill", CONTROLLERS[:1], 12, 40), True),
    (cut_relays(0), False), (cut_relays(2), True)])
def test_end_may_stay_unconfirmed_only_if_an_outage_covers_the_whole_wait(faults, is_violation):
    """The stream's input ends at second 13."""
    events = [*create_stream(), create_placement_event(1, 0, 1),
              create_event("exit", 33, stream=1, client="publisher", code=1, log="has not stored the end")]
    assert has_failed("P2 order", faults, events) == is_violation


@pytest.mark.parametrize("gap_times, quarantined_workers, is_violation", [
    ((7, 99), [], False), ((99, 99), [], True), ((7, 99), ["worker-0"], False),
    ((7, 99), ["worker-1"], True)])
def test_intermittent_faults_of_several_workers_must_interrupt_traffic(gap_times, quarantined_workers,
                                                                       is_violation):
    workers = list_names("worker", 0, 1)
    events = create_fault_events("worker", "echo", workers, 5, 12, probability=0.3)
    events += [create_wrong_canary_event(6, quarantined_workers=quarantined_workers)]
    assert has_failed("P3 intermittent", events,
                      *map(create_worker_samples, workers, gap_times)) == is_violation


@pytest.mark.parametrize("faults, is_violation", [
    (cut_relays(1), True), (create_partition_events(["relay-1"], ["relay-0"], 5, 45), True),
    (create_partition_events(["relay-1"], ["relay-0", *CONTROLLERS], 5, 45), False),
    (create_fault_events("relay", "pause", ["relay-1"], 4, 45), True),
    (create_fault_events("relay", "pause", ["relay-0"], 4, 5.9), False)])
def test_verdict_must_take_effect_while_it_has_a_path(faults, is_violation):
    events = create_fault_events("worker", "echo", ["worker-0"], 5, 12, probability=0.3)
    events += [create_wrong_canary_event(6), *create_worker_samples("worker-0", 99)]
    assert has_failed("P3 intermittent", faults, events) == is_violation


@pytest.mark.parametrize("relay, worker, is_violation", [
    ("relay-0", "worker-0", False), ("relay-0", "worker-1", True), ("relay-1", "worker-0", True)])
def test_cut_link_may_quarantine_only_its_worker_on_its_relay(relay, worker, is_violation):
    event = create_event("quarantine", 10, start_time=9.9, node=relay, worker=worker)
    faults = create_partition_events(["relay-0"], ["worker-0"], 5, 20)
    assert has_failed("false quarantine", faults, [event]) == is_violation


@pytest.mark.parametrize("mode, faults, time, is_violation", [
    ("echo", cut_relays(0, end_time=20), 30, False), ("slow", cut_relays(0, end_time=20), 30, True),
    ("echo", cut_relays(0, end_time=20), 15, True),
    ("echo", create_partition_events(["administrator"], CONTROLLERS, 5, 20), 21, True),
    ("echo", create_fault_events("relay", "pause", ["relay-0"], 5, 20), 21, False),
    ("echo", create_fault_events("relay", "pause", ["relay-0"], 5, 20), 30, True)])
def test_only_a_binding_verdict_may_arrive_late_and_only_after_its_delay(mode, faults, time, is_violation):
    events = create_fault_events("worker", mode, ["worker-0"], 4, 8)
    events.append(create_event("quarantine", time, start_time=time - 0.1, node="relay-1", worker="worker-0"))
    assert has_failed("false quarantine", faults, events) == is_violation


@pytest.mark.parametrize("utilization, is_violation", [(0.53, False), (0.51, True)])
def test_admission_limit_follows_the_recorded_utilization(utilization, is_violation):
    """The pool's capacity is 50 frames/s, and the stream declares 26."""
    events = [{**create_start_event(), "admission_utilization": utilization}, *create_stream()]
    assert ("P5 load" in list_failed_checks(events)) == is_violation


@pytest.mark.parametrize("removal_time, is_violation", [(5, True), (9, False)])
def test_admission_limit_follows_the_removal_of_workers(removal_time, is_violation):
    events = [create_event("node_removed", removal_time, node=node)
              for node in list_names("worker", *range(6))]
    assert has_failed("P5 load", events, create_stream_events(1, 1, 10)) == is_violation


@pytest.mark.parametrize("relay_indexes, end_time, is_violation",
                         [((0, 1), 20, False), ((1, 2), 20, True), ((0, 1), 9, True)])
def test_audit_record_may_be_missing_only_on_a_full_disk(relay_indexes, end_time, is_violation):
    events = [*create_stream(relay=f"relay-{relay_indexes[0]}"), create_placement_event(1, *relay_indexes)]
    del select_events(events, "audit")[0]["records"][5]
    faults = create_fault_events("disk", "full_relay_disk", ["relay-0"], 5, end_time)
    assert has_failed("audit", faults, events) == is_violation


@pytest.mark.parametrize("emitting_relay, other_events, is_violation", [
    ("relay-1", [], True), ("relay-0", [], False),
    ("relay-1", [{**create_placement_event(1, 0, 1), "time": 11}], False),
    ("relay-1", create_fault_events("relay", "pause", ["relay-1"], 10.45, 10.6), False),
    ("relay-1", create_fault_events("relay", "pause", ["relay-1"], 6, 7), True)])
def test_full_disk_of_a_standby_exempts_records_only_after_a_failover(emitting_relay, other_events,
                                                                      is_violation):
    """The frame without a record is sent at second 10.5."""
    events = [*create_stream(relay=emitting_relay), create_placement_event(1, 1, 0), *other_events]
    del select_events(events, "audit")[0]["records"][5]
    faults = create_fault_events("disk", "full_relay_disk", ["relay-0"], 5, 20)
    assert has_failed("audit", faults, events) == is_violation


@pytest.mark.parametrize("relay_indexes, is_violation", [((0, 1), False), ((1, 0), True)])
def test_stream_without_audit_records_is_attributed_to_its_primary(relay_indexes, is_violation):
    events = [*create_stream(), create_placement_event(1, *relay_indexes)]
    select_events(events, "audit")[0]["records"].clear()
    faults = create_fault_events("disk", "full_relay_disk", ["relay-0"], 5, 20)
    assert has_failed("audit", faults, events) == is_violation


@pytest.mark.parametrize("cut_nodes, is_violation",
                         [(CONTROLLERS, True), (["relay-0"], True), ([*CONTROLLERS, "relay-0"], False)])
def test_partitioned_administrator_may_wait_only_without_both_paths(cut_nodes, is_violation):
    faults = create_fault_events("creator", "force-black", [1], 10, 20)
    faults[1]["time"] = 15
    faults += create_partition_events(["administrator"], cut_nodes, 5, 20)
    assert has_failed("force-black time", faults) == is_violation


@pytest.mark.parametrize("fault, time, is_violation",
                         [("kill_remove", 18, False), ("kill_remove", 10, True), ("drain_remove", 18, True)])
def test_removed_relay_may_delay_force_black_only_while_it_is_in_the_rosters(fault, time, is_violation):
    faults = create_fault_events("creator", "force-black", [1], 30, 50)
    faults[1]["time"] = 40
    faults += create_fault_events("controller", "outage", CONTROLLERS, 20, 40)
    faults += create_fault_events("relay", fault, ["relay-0"], time, time + 1)
    assert has_failed("force-black time", faults) == is_violation


@pytest.mark.parametrize("cut_controllers, killed_controllers, is_violation", [
    (CONTROLLERS[:1], [], True), (CONTROLLERS[:2], [], True), ([], CONTROLLERS[:1], True),
    ([], CONTROLLERS[:2], False), (CONTROLLERS[:2], CONTROLLERS[:1], True),
    (CONTROLLERS[:2], CONTROLLERS[2:], False)])
def test_force_black_may_wait_only_if_no_reachable_controller_serves(cut_controllers, killed_controllers,
                                                                     is_violation):
    faults = create_fault_events("creator", "force-black", [1], 10, 20)
    faults[1]["time"] = 15
    faults += create_partition_events(["administrator"], [*cut_controllers, "relay-0"], 5, 20)
    faults += create_fault_events("controller", "kill", killed_controllers, 5, 20)
    assert has_failed("force-black time", faults) == is_violation


@pytest.mark.parametrize("controller_faults", [
    create_fault_events("controller", "kill", CONTROLLERS[:1], 20, 40),
    create_partition_events(["administrator"], CONTROLLERS[:1], 20, 40),
    create_partition_events(["administrator"], CONTROLLERS, 20, 40)])
def test_removed_relay_leaves_the_rosters_while_two_controllers_serve(controller_faults):
    faults = create_fault_events("creator", "force-black", [1], 30, 50)
    faults[1]["time"] = 40
    faults += create_fault_events("relay", "kill_remove", ["relay-0"], 18, 19)
    assert has_failed("force-black time", faults, controller_faults)


@pytest.mark.parametrize("check, role, fault", [
    ("client resets", "connection", "reset_publishers"), ("full disks", "disk", "full_relay_disk"),
    ("added nodes", "scaling", "add_relay"), ("relay drain", "relay", "drain_remove")])
def test_infrastructure_fault_may_cost_no_frame(check, role, fault):
    faults = create_fault_events(role, fault, ["relay-0"], 10.5, 11)
    assert not has_failed(check, faults, create_stream())
    assert has_failed(check, faults, create_stream(1, [7]))


@pytest.mark.parametrize("relay_indexes, outage_end_time, is_violation",
                         [((0, 1), 20, False), ((1, 2), 20, True), ((0, 1), 6, True)])
def test_publisher_may_fail_only_if_no_relay_could_get_its_last_frames(relay_indexes, outage_end_time,
                                                                       is_violation):
    events = [*create_stream(), create_placement_event(1, *relay_indexes),
              create_event("exit", 21, stream=1, client="publisher", code=1, log="stream 1 has ended"),
              *create_fault_events("controller", "outage", CONTROLLERS, 5, outage_end_time),
              *create_fault_events("relay", "kill", list_names("relay", 0, 1), 11, 20)]
    assert has_failed("P2 order", events) == is_violation


@pytest.mark.parametrize("subscription_time, outage_time, is_violation",
                         [(11, 10.05, False), (10.2, 10.05, True), (11, 11.1, True)])
def test_frames_before_a_subscription_are_exempt_only_in_an_outage(subscription_time, outage_time,
                                                                   is_violation):
    events = [*create_stream(black_sequences=range(8)),
              create_event("subscription", subscription_time, stream=1, log="receiving stream 1"),
              *create_fault_events("controller", "outage", CONTROLLERS, outage_time, 20)]
    assert has_failed("tolerated faults", events) == is_violation


@pytest.mark.parametrize("is_hedged", [True, False])
def test_drained_relay_may_handle_only_hedges(is_hedged):
    record = [5, 10.6, "relay-3", "deadline", None, None, None, 0.1, "", is_hedged]
    events = [*create_stream(), create_event("audit", 1000, stream_id=1, records=[record]),
              *create_fault_events("relay", "drain-relay", ["relay-3"], 5, 20)]
    assert has_failed("drain-relay", events) != is_hedged
