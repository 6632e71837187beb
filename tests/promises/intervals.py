"""Operations on lists of (start_time, end_time), and on frames that are sorted by time."""
import bisect
import itertools


def has_overlap(intervals, start_time, end_time):
    return any(start < end_time and start_time < end for start, end in intervals)


def widen_intervals(intervals, margin_before, margin_after):
    return [(start - margin_before, end + margin_after) for start, end in intervals]


def merge_intervals(intervals):
    """Return disjoint intervals in the order of time."""
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


def list_overlaps(interval_lists, min_count):
    """Return the periods that at least `min_count` of `interval_lists` cover."""
    changes = sorted(change for intervals in interval_lists for start, end in merge_intervals(intervals)
                     for change in ((start, 1), (end, -1)))
    counts = itertools.accumulate(step for _, step in changes)
    return merge_intervals((start, end) for ((start, _), (end, _)), count
                           in zip(itertools.pairwise(changes), counts) if count >= min_count and start < end)


def intersect_intervals(*interval_lists):
    return list_overlaps(interval_lists, len(interval_lists))


def list_gaps(intervals, start_time, end_time):
    """Return the parts of the period that `intervals` do not cover."""
    gaps = []
    for start, end in merge_intervals(interval for interval in intervals
                                      if interval[0] < end_time and start_time < interval[1]):
        gaps.append((start_time, start))
        start_time = end
    return [(start, end) for start, end in [*gaps, (start_time, end_time)] if start < end]


def sum_durations(intervals):
    return sum(end - start for start, end in intervals)


def find_index_range(frames, interval):
    return [bisect.bisect(frames, time, key=lambda frame: frame.time) for time in interval]


def exclude_intervals(frames, intervals):
    is_included = bytearray([1]) * len(frames)
    for interval in intervals:
        first, last = find_index_range(frames, interval)
        is_included[first:last] = bytes(last - first)
    return [frame for frame, flag in zip(frames, is_included) if flag]


def exclude_stream_intervals(frames, list_intervals):
    """`list_intervals` returns the intervals to exclude for one stream."""
    streams = {frame.stream.index: frame.stream for frame in frames}
    intervals = {index: list_intervals(stream) for index, stream in streams.items()}
    return [frame for frame in frames
            if not has_overlap(intervals[frame.stream.index], frame.time, frame.time)]


def select_interval(frames, start_time, end_time):
    first, last = find_index_range(frames, (start_time, end_time))
    return frames[first:last]
