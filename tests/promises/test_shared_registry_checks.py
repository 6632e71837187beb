"""Histories of concurrent and abandoned writes that the checker must accept or reject."""
import base64

import pytest

from record_format import create_reference_face
from synthetic_record import create_event, create_start_event, create_stream_events, list_failed_checks


def create_write(time, index, expected_version, status=None, version=None, is_deletion=False):
    """Without `status`, the write is abandoned."""
    start = create_event("shared_write_start", time, creator=1, index=index, is_deletion=is_deletion,
                         expected_version=expected_version)
    end = create_event("shared_write_end", time + 0.5, creator=1, index=index, status=status,
                       body={"version": str(version)}, is_retried=False)
    return [start, end] if status else [start]


def create_read(time, version, index=None):
    """Without `index`, there is no face."""
    face = base64.b64encode(create_reference_face(1, index or 0)).decode()
    return [create_event("shared_read", time + 0.1, start_time=time, creator=1, status=200 if index else 404,
                         body={"version": str(version), "reference_base64": face})]


def list_failures_after_first_write(events):
    return list_failed_checks([create_start_event(), *create_write(1, 1, 0, 200, 10), *events])


@pytest.mark.parametrize("events", [
    pytest.param(create_write(2, 2, 10, 200, 20) + create_write(2.1, 3, 10, 409, 20), id="one of two wins"),
    pytest.param(create_write(2, 2, 10) + create_read(3, 10, 1) + create_read(4, 20, 2), id="applied late"),
    pytest.param(create_write(2, 2, 10, is_deletion=True) + create_read(3, 20), id="abandoned deletion"),
    pytest.param(create_write(2, 2, 10) + create_stream_events(1, 1, 3, create_reference_face(1, 2)),
                 id="frames use an abandoned write"),
])
def test_linearizable_history_passes(events):
    assert list_failures_after_first_write(events) == set()


@pytest.mark.parametrize("events", [
    pytest.param(create_write(2, 2, 10, 200, 20) + create_write(2.1, 3, 10, 200, 30), id="both win"),
    pytest.param(create_write(2, 2, 10) + create_write(3, 3, 10, 200, 20, is_deletion=True) +
                 create_read(4, 30, 2), id="a delayed write undoes a deletion"),
    pytest.param(create_write(2, 2, 10, 200, 20) + create_read(3, 10, 1), id="stale read"),
    pytest.param(create_read(2, 0), id="lost write"),
    pytest.param(create_read(2, 10), id="wrong content"),
    pytest.param(create_write(2, 2, 10, 409, 10), id="conflict with the expected version"),
    pytest.param(create_write(2, 2, 10, 409, 20), id="conflict without another write"),
    pytest.param(create_read(2, 20, 2) + create_write(3, 2, 10), id="read before the write"),
    pytest.param(create_write(2, 2, 10) + create_read(3, 20, 2) + create_read(4, 30, 2), id="applied twice"),
    pytest.param(create_write(2, 2, 10, 500, 20), id="server error"),
])
def test_other_history_fails(events):
    assert list_failures_after_first_write(events) == {"P4 shared"}


def test_frames_may_not_use_an_abandoned_write_that_lost():
    events = create_write(2, 2, 10) + create_write(2.1, 3, 10, 200, 20)
    events += create_stream_events(1, 1, 3, create_reference_face(1, 2))
    assert list_failures_after_first_write(events) == {"P4 frames"}
