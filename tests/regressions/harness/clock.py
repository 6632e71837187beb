"""Monotonic time, polling and the wall clock."""

import datetime
import time
from pathlib import Path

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


def create_faketime_prefix(offset_seconds):
    """Return the arguments that run a command with `offset_seconds` added to its wall clock."""
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return [
        "env", f"LD_PRELOAD={library_path}", f"FAKETIME={offset_seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
