"""The draw of unequal workers, and the checks that depend on the pool's capacity."""
import itertools
from collections import Counter

import pytest

from recorder import INFRASTRUCTURE_KINDS
from synthetic_record import (create_event, create_fault_events, create_stream, create_stream_events,
                              create_worker_settings, has_failed)
from unequal_workers import draw_worker_settings

EQUAL_DOMAINS = [0, 1, 2, 3] * 3
UNEQUAL_DOMAINS = [0] * 7 + [1] * 3 + [2, 3]


def draw_pool(seed, kinds=INFRASTRUCTURE_KINDS):
    return list(itertools.islice(draw_worker_settings(seed, kinds, 12), 12))


def test_seed_fixes_the_pool():
    assert draw_pool(1) == draw_pool(1) != draw_pool(2)
    assert sorted(Counter(settings.domain for settings in draw_pool(1)).values()) == [1, 1, 3, 7]
    assert draw_pool(1, ["partitions"]) == [(1, 1, domain) for domain in EQUAL_DOMAINS]


@pytest.mark.parametrize("dispatch_count, domains, slowdown, is_violation", [
    (2, EQUAL_DOMAINS, 1, False), (2, EQUAL_DOMAINS, 2, True),
    (2, [0] * 9 + [1] * 3, 1, True), (1, [0] * 9 + [1] * 3, 1, False)])
def test_admission_limit_follows_speeds_and_domains(dispatch_count, domains, slowdown, is_violation):
    """With one creator, 12 usual workers have 50 frames/s, and the stream declares 26."""
    settings = create_worker_settings(slowdown=slowdown, domains=domains)
    assert has_failed("P5 load", settings, create_stream(),
                      dispatches_per_frame=dispatch_count) == is_violation


@pytest.mark.parametrize("worker, domains, slot_factor, is_violation", [
    ("worker-11", UNEQUAL_DOMAINS, 1.7, False), ("worker-11", UNEQUAL_DOMAINS, 3, True),
    ("worker-11", UNEQUAL_DOMAINS, 1.8, True),  # 79% load: above the admission limit, but not shed.
    ("worker-0", UNEQUAL_DOMAINS, 1.7, True), ("worker-11", EQUAL_DOMAINS, 1, True)])
def test_one_worker_may_cost_frames_only_if_the_other_domains_are_then_too_small(worker, domains, slot_factor,
                                                                                 is_violation):
    events = create_worker_settings(slot_factor=slot_factor, domains=domains)
    events += create_fault_events("worker", "kill", [worker], 9, 20)
    assert has_failed("tolerated faults", events, create_stream(1, [7], "shed"),
                      dispatches_per_frame=2) == is_violation


@pytest.mark.parametrize("usable_fraction, is_violation", [(0.99, True), (0.8, False)])
def test_slow_workers_have_the_documented_refusal_limit(usable_fraction, is_violation):
    """Without the canaries the pool has 68 frames/s, and the two requests have 52."""
    refusal = [create_event("request", 10.9, stream=9, creator=101, is_surge=True),
               create_event("admission", 11, stream=9, is_admitted=False, log="NO_CAPACITY")]
    assert has_failed("P5 refusals", create_worker_settings(slot_factor=3), create_stream_events(1, 1, 10),
                      refusal, usable_fraction=usable_fraction) == is_violation
