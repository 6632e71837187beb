"""Each check of backend_checks.py passes a correct record, and fails one with a single wrong answer."""
import pytest

from synthetic_record import (FRAME_COUNT, create_event, create_stream, create_stream_events, has_failed,
                              select_events)

END = {"reason": "ended", "frame_count": FRAME_COUNT}


def create_ended_stream(stream=1, time=10):
    """It belongs to creator 1, and its end is confirmed 3 s after its start."""
    events = create_stream_events(stream, 1, time)
    for event in events:
        if event["kind"] == "audit":
            event["creator"] = 1
    return [*events, create_event("exit", time + 3, stream=stream, client="publisher", code=0, log="")]


def create_webhook(time, event_type, stream_id, is_signed=True, **data):
    return create_event("webhook", time, is_signed=is_signed, events=[{
        "id": f"{event_type} {stream_id}", "type": f"stream.{event_type}",
        "data": {"creator_id": "1", "stream_id": str(stream_id), **data}}])


def create_stream_list(time, *streams):
    return create_event("stream_list", time + 0.1, creator=1, start_time=time, status=200, streams=streams)


@pytest.mark.parametrize("second_start_time, is_violation", [(12, False), (11.5, True)])
def test_streams_of_a_creator_must_not_overlap(second_start_time, is_violation):
    events = create_ended_stream() + create_ended_stream(2, second_start_time)
    assert has_failed("stream overlap", events) == is_violation


@pytest.mark.parametrize("hedge_count, is_violation", [(78, False), (81, True)])
def test_standby_must_enforce_the_hedge_budget(hedge_count, is_violation):
    records = [[sequence, 11, "relay-1", "deadline", None, None, None, 0.1, "", True]
               for sequence in range(hedge_count)]
    events = [*create_stream(), create_event("audit", 1000, stream_id=1, records=records)]
    assert has_failed("hedge budget", events) == is_violation


@pytest.mark.parametrize("time, state, is_violation", [(12, "terminated", False), (11.5, "terminated", True),
                                                       (11.91, "terminated", True), (12, "open", True)])
def test_no_frame_is_visible_after_an_acknowledged_end(time, state, is_violation):
    event = create_event("termination_end", time, stream=1, status=200, body={"state": state})
    assert has_failed("stream end", create_stream(), [event]) == is_violation


@pytest.mark.parametrize("lists, is_violation", [
    ([create_stream_list(11, [1, "open", None]), create_stream_list(14, [1, "ended", FRAME_COUNT])], False),
    ([create_stream_list(11)], True), ([create_stream_list(11, [1, "expired", None])], True),
    ([create_stream_list(14, [1, "open", None])], True), ([create_stream_list(14, [1, "ended", 19])], True),
    ([create_stream_list(14, [3, "open", None], [2, "open", None])], True),
    ([create_stream_list(14, [2, "expired", None]), create_stream_list(15, [2, "open", None])], True)])
def test_stream_list_is_linearizable(lists, is_violation):
    assert has_failed("stream list", create_ended_stream(), lists) == is_violation


@pytest.mark.parametrize("requests, is_violation", [
    ([create_webhook(10, "started", 1), create_webhook(13, "ended", 1, **END),
      create_webhook(14, "started", 1)], False),
    ([create_webhook(10, "started", 1)], True), ([create_webhook(13, "ended", 1, **END)], True),
    ([create_webhook(14, "started", 1), create_webhook(13, "ended", 1, **END)], True),
    ([create_webhook(10, "started", 1), create_webhook(13, "ended", 1, **{**END, "frame_count": 19})], True),
    ([create_webhook(10, "started", 1, is_signed=False), create_webhook(13, "ended", 1, **END)], True)])
def test_starts_and_ends_arrive_at_least_once_in_order(requests, is_violation):
    events = [*create_ended_stream(), *requests, create_event("load_finished", 70)]
    assert has_failed("events", events, has_backend=True) == is_violation


@pytest.mark.parametrize("stream_id, skipped_id, is_violation",
                         [(2, None, False), (3, 2, False), (3, None, True), (1, None, True)])
def test_subscriber_misses_no_stream_silently(stream_id, skipped_id, is_violation):
    event = create_event("next_stream", 30, creator=1, previous_id=1, stream_id=stream_id,
                         skipped_id=skipped_id)
    assert has_failed("next stream", create_ended_stream(2), [event]) == is_violation


@pytest.mark.parametrize("frame_count, unconfirmed_periods, is_violation",
                         [(FRAME_COUNT, [], False), (10, [[11, 20]], False), (10, [[11.5, 20]], True)])
def test_confirmed_audit_page_lists_every_visible_frame(frame_count, unconfirmed_periods, is_violation):
    events = create_stream()
    assert len(select_events(events, "output", 1)) == FRAME_COUNT
    page = create_event("audit_page", 30, creator=1, period=[5, 20], verified_ranges=[[1, 0, frame_count]],
                        unconfirmed_periods=unconfirmed_periods)
    assert has_failed("audit API", events, [page]) == is_violation
