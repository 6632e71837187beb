"""Monotonic time and polling."""

import datetime
import time

get_time = time.monotonic
WALL_CLOCK_OFFSET = time.time() - get_time()


def wait_until(predicate, timeout, description):
    deadline = get_time() + timeout
    while get_time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise TimeoutError(f"{description} did not hold within {timeout} s")


def format_wall_time(monotonic_time):
    return datetime.datetime.fromtimestamp(
        monotonic_time + WALL_CLOCK_OFFSET, datetime.timezone.utc
    ).isoformat()
