"""A fault of a cell excuses only that cell's creators, and only one cell may show a creator."""
import pytest

from cell_checker import CellChecker
from synthetic_record import (create_end_event, create_event, create_fault_events, create_start_event,
                              create_stream, create_stream_events, create_write_events, select_events)


def list_failed_checks(*event_lists):
    """Creator 1 starts in cell 0."""
    events = [create_start_event(default_cells={"1": 0}), create_event("faults_finished", 50),
              create_end_event(2000)]
    return set(CellChecker(sorted(sum(event_lists, events), key=lambda event: event["time"])).violations)


def pause_cell(cell):
    return create_fault_events("cell", "pause all", [], 5, 20, cell=cell)


def move_creator(start_time, end_time):
    return create_fault_events("shards", "move", [1], start_time, end_time, cell=1)


@pytest.mark.parametrize("moves, faulty_cell, is_violation",
                         [([], 0, False), ([], 1, True), (move_creator(1, 2), 0, True),
                          (move_creator(1, 2), 1, False), (move_creator(6, 21), 1, False)])
def test_frames_may_be_black_only_while_their_own_cell_has_a_fault(moves, faulty_cell, is_violation):
    checks = list_failed_checks(create_stream(black_sequences=[5]), moves, pause_cell(faulty_cell))
    assert ("healthy cells" in checks) == ("other cells" in checks) == is_violation


@pytest.mark.parametrize("relay, move_times, is_violation", [
    ("relay-0", (9, 13), False), ("cell-1-relay-0", (9, 13), False), ("cell-2-relay-0", (9, 13), True),
    ("relay-0", (9, 11), True), ("cell-1-relay-0", (11, 13), True)])
def test_only_the_owner_may_show_a_creator(relay, move_times, is_violation):
    checks = list_failed_checks(create_stream(relay=relay), move_creator(*move_times))
    assert ("shard owner" in checks) == is_violation


@pytest.mark.parametrize("stream_count, is_violation", [(1, False), (2, True)])
def test_move_may_cost_one_second_of_frames(stream_count, is_violation):
    streams = [create_stream_events(index, 1, 10 * index, black_reasons=dict.fromkeys(range(20), "no_lease"))
               for index in range(1, stream_count + 1)]
    assert ("shard move" in list_failed_checks(*streams, move_creator(9, 25))) == is_violation


@pytest.mark.parametrize("faulty_cell, is_violation", [(0, False), (1, True)])
def test_requests_may_wait_only_for_their_own_cell(faulty_cell, is_violation):
    stream = create_stream()
    select_events(stream, "request", 1)[0]["time"] = 6
    checks = list_failed_checks(stream, create_write_events(6, 1, duration=4), pause_cell(faulty_cell))
    assert ("cell admission" in checks) == ("cell writes" in checks) == is_violation


@pytest.mark.parametrize("faulty_cell, is_violation", [(0, False), (1, True)])
def test_subscriber_may_fail_only_if_its_cell_could_not_store_the_end(faulty_cell, is_violation):
    events = [*create_stream(),
              create_event("exit", 33, stream=1, client="publisher", code=1, log="has not stored the end"),
              create_event("exit", 80, stream=1, client="subscriber", code=1, log="no relay served stream 1")]
    assert ("P2 order" in list_failed_checks(events, pause_cell(faulty_cell))) == is_violation
