"""Counts and descriptions of the StreamRecords of a Load."""

import collections

from .clock import get_time
from .outcome import require_condition


def list_frames(records, start_time=0, end_time=float("inf")):
    """Return (publish_time, outcome, delay) of the frames published in the interval, in order of time."""
    return sorted(
        (t, r.outcomes[i], r.receive_times[i] - t) if i < len(r.outcomes) else (t, "MISSING", 0)
        for r in records
        for i, t in enumerate(r.publish_times)
        if start_time <= t < end_time
    )


def count_blanks(records, start_time=0, end_time=float("inf")):
    return sum(outcome != "ok" for _, outcome, _ in list_frames(records, start_time, end_time))


def format_summary(records, start_time=0, end_time=float("inf")):
    frames = list_frames(records, start_time, end_time)
    delays = sorted(delay for _, _, delay in frames) or [0]
    blank_times = [t - (start_time or frames[0][0]) for t, outcome, _ in frames if outcome != "ok"]
    return (
        f"{dict(collections.Counter(outcome for _, outcome, _ in frames))} "
        f"p99={delays[len(delays) * 99 // 100] * 1e3:.0f}ms"
        + (f" blanks at {blank_times[0]:.2f}..{blank_times[-1]:.2f} s" if blank_times else "")
    )


def require_verified_frames(records, start_time=0, end_time=float("inf")):
    """Fail the case unless most frames of the interval are verified."""
    require_condition(
        count_blanks(records, start_time, end_time) < len(list_frames(records, start_time, end_time)) / 2,
        f"at most half of the frames are verified: {format_summary(records, start_time, end_time)}",
    )


def list_errors(records):
    return [
        f"creator {r.creator}: published {len(r.publish_times)}, received {len(r.outcomes)}, publisher "
        f"{r.publisher_error}, subscriber {r.subscriber_error}, violations {r.violations[:3]}"
        for r in records
        if r.violations or r.publisher_error or r.subscriber_error or len(r.outcomes) != len(r.publish_times)
    ]


def format_intervals(times, origin, max_gap=1.0):
    """Format sorted `times` as intervals relative to `origin`, with the count of each."""
    intervals = []
    for value in times:
        if intervals and value - intervals[-1][1] <= max_gap:
            intervals[-1][1:] = value, intervals[-1][2] + 1
        else:
            intervals.append([value, value, 1])
    return (
        ", ".join(
            f"{first - origin:.1f}..{last - origin:.1f} s ({count})" for first, last, count in intervals
        )
        or "none"
    )


def format_writes(records, start_time=0, end_time=float("inf")):
    writes = [
        w
        for ws in {r.creator: r.writes for r in records}.values()
        for w in ws[1:]
        if start_time <= w.start_time < end_time
    ]
    delays = [w.acknowledgment_time - w.start_time for w in writes if w.acknowledgment_time]
    return f"{len(delays)} of {len(writes)} writes acknowledged, slowest {max(delays, default=0):.1f} s"


def format_admissions(records, start_time=0, end_time=float("inf")):
    selected = [r for r in records if start_time <= r.start_time < end_time]
    delays = [r.admission_time - r.start_time for r in selected if r.admission_time]
    return f"{len(delays)} of {len(selected)} streams admitted, slowest {max(delays, default=0):.1f} s"


def print_phases(records, phases):
    """`phases` is a list of (start_time, name)."""
    for (start_time, name), (end_time, _) in zip(phases, phases[1:] + [(get_time(), None)]):
        print(
            f"{name} ({end_time - start_time:.0f} s): {format_summary(records, start_time, end_time)}; "
            f"{format_writes(records, start_time, end_time)}; "
            f"{format_admissions(records, start_time, end_time)}"
        )
    errors = list_errors(records)
    print(
        f"{sum(len(r.outcomes) for r in records)} frames, "
        f"{sum(len(r.violations) for r in records)} violations, "
        f"{len(errors)} streams with errors",
        *errors[:6],
        sep="\n  ",
    )


def require_admission_or_refusal(records):
    """Fail the case if an output is wrong, or a stream was refused with another error than NO_CAPACITY."""
    for record in records:
        is_answered = record.admission_time or record.publisher_error.startswith("NO_CAPACITY")
        require_condition(is_answered and not record.violations, list_errors([record]))
