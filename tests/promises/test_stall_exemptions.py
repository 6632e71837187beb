"""A stall of the host excuses only what it can cause, and only with `allows_stalls`."""
import os
import signal
import time

import pytest

from host_stalls import record_stalls
from record_format import RecordWriter, create_input_frame, read_events
from synthetic_record import create_event, create_stream, describe_output, has_failed, select_events


def create_stall(time, duration, kind="stall"):
    return [create_event(kind, time, duration=duration)]


@pytest.mark.parametrize("stall, is_violation", [
    (create_stall(10.75, 0.02), False), (create_stall(9, 0.02), True), (create_stall(11, 0.02), True),
    (create_stall(9, 0.2), False), (create_stall(2, 0.2), True),
    (create_stall(10.75, 1, "disk_stall"), True)])
def test_stall_excuses_only_the_black_frames_that_follow_it(stall, is_violation):
    assert has_failed("tolerated faults", create_stream(1, [7]), stall, allows_stalls=True) == is_violation
    assert has_failed("tolerated faults", create_stream(1, [7]), stall)


@pytest.mark.parametrize("duration, is_violation", [(0.02, True), (0.2, False)])
def test_only_a_long_stall_excuses_a_timeout(duration, is_violation):
    quarantine = [create_event("quarantine", 10, start_time=9.9, node="relay-0", worker="worker-0")]
    stall = create_stall(9.5, duration)
    assert has_failed("false quarantine", quarantine, stall, allows_stalls=True) == is_violation
    assert has_failed("false quarantine", quarantine, stall)


def test_stall_excuses_no_wrong_answer():
    events = create_stream(1, [7], "rate_limited")
    select_events(events, "output", 1)[0].update(describe_output(create_input_frame(1, 1, 0)))
    for check in ("P1", "audit", "black reason"):
        assert has_failed(check, events, create_stall(12, 3), allows_stalls=True)


def test_probe_records_that_it_was_stopped(tmp_path):
    writer = RecordWriter(tmp_path / "record.jsonl")
    with record_stalls(writer, [min(os.sched_getaffinity(0))], None) as (process, _):
        os.kill(process.pid, signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        time.sleep(0.2)
        os.kill(process.pid, signal.SIGCONT)
    writer.close()
    assert max(event["duration"] for event in read_events(tmp_path / "record.jsonl")) > 0.19
