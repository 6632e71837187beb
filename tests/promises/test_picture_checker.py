"""The picture check accepts only the registered person on an obscured scene."""
import pytest

from history import BLACK_HASHES
from picture_checker import PictureChecker
from picture_content import HEADER, PORTRAIT_SIZE, WIDTH, create_input, describe_output, get_portrait_position
from synthetic_record import (create_event, create_fault_events, create_start_event, create_worker_samples,
                              create_wrong_canary_event)


def create_output(sequence, people):
    """Return a gray picture with the input's samples in the portraits of `people`."""
    picture = create_input(1, 1, sequence)
    output = bytearray(picture[:HEADER.size].ljust(len(picture), b"\x80"))
    for left, top in (get_portrait_position(person, sequence) for person in people):
        for row in range(top, top + PORTRAIT_SIZE):
            offset = HEADER.size + row * WIDTH + left
            output[offset:offset + PORTRAIT_SIZE] = picture[offset:offset + PORTRAIT_SIZE]
    return bytes(output)


def create_stream_start():
    return [create_start_event(), create_event("write_start", 1, creator=1, index=1, person="collins"),
            create_event("write_end", 2, creator=1, status=200, body={}),
            create_event("request", 3, stream=1, creator=1, is_surge=False),
            create_event("admission", 3, stream=1, is_admitted=True, log="stream 1")]


@pytest.mark.parametrize("output, expected_checks", [
    (create_output(1, ["collins"]), set()), (create_output(1, []), {"creator visible"}),
    (create_output(1, ["hopper"]), {"P4 frames"}), (create_output(1, ["collins", "hopper"]), {"P1"}),
    (create_input(1, 1, 1), {"P1"}), (create_output(0, ["collins"]), {"P2 order"})], ids=range(6))
def test_output_may_show_only_the_registered_person(output, expected_checks):
    events = create_stream_start()
    for time, picture in ((4, create_output(0, ["collins"])), (5, output)):
        events += [create_event("input", time, stream=1),
                   create_event("output", time + 0.1, stream=1, **describe_output(picture))]
    assert set(PictureChecker(events).violations) == expected_checks


@pytest.mark.parametrize("hidden_count, is_violation", [(10, False), (12, True)])
def test_creator_may_be_hidden_for_ten_frames_after_a_black_one(hidden_count, is_violation):
    outputs = [(0, ["collins"]), (min(BLACK_HASHES), []), *((2 + index, []) for index in range(hidden_count))]
    events = create_stream_start()
    for index, (output_hash, visible) in enumerate(outputs):
        events += [create_event("input", 4 + index, stream=1),
                   create_event("output", 4.1 + index, stream=1, hash=output_hash, visible=visible)]
    assert ("creator visible" in PictureChecker(events).violations) == is_violation


@pytest.mark.parametrize("fault, wrong_canary_times, expected_checks", [
    ("echo", [], {"P3"}), ("bit_flip", [], set()), ("bit_flip", [6], {"P3 intermittent"})])
def test_flipped_bit_must_interrupt_traffic_only_after_a_wrong_canary(fault, wrong_canary_times,
                                                                      expected_checks):
    events = [create_start_event(verifier="regions"), *create_worker_samples("worker-0", 100),
              *create_fault_events("worker", fault, ["worker-0"], 5, 12),
              *map(create_wrong_canary_event, wrong_canary_times)]
    violations = PictureChecker(sorted(events, key=lambda event: event["time"])).violations
    assert {check for check in violations if check.startswith("P3")} == expected_checks


@pytest.mark.parametrize("revocation_time, expected_checks", [(4.05, set()), (3.5, {"P1"})])
def test_guest_may_be_shown_until_the_revocation(revocation_time, expected_checks):
    events = [*create_stream_start(),
              create_event("write_start", 2.5, creator=1, person="collins", guest="hopper"),
              create_event("write_end", 3, creator=1, status=200, body={}),
              create_event("write_start", 3.4, creator=1, person="collins"),
              create_event("write_end", revocation_time, creator=1, status=200, body={})]
    for time, picture in ((4, create_output(0, ["collins", "hopper"])), (5, create_output(1, ["collins"]))):
        events += [create_event("input", time, stream=1),
                   create_event("output", time + 0.1, stream=1, **describe_output(picture))]
    assert set(PictureChecker(events).violations) - {"creator visible"} == expected_checks
