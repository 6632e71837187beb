"""A relay whose event loop is stalled answers /readyz with 200.

ptrace stops every thread of a relay except the main thread, which runs the HTTP server. After 2 s, /readyz
must return 503, and 200 again once the threads continue.

--control: no thread is stopped, and /readyz must return 200.
"""

import contextlib
import os
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import skip_unless
from harness.processes import LIBC
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000
STALL_SECONDS = 2.1  # Just above kReadinessLifetime in src/app/cli/relay_command.cpp.


@contextlib.contextmanager
def stop_thread(thread_id):
    skip_unless(LIBC.ptrace(PTRACE_SEIZE, thread_id, None, None) == 0, "permission to trace a child process")
    LIBC.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
    os.waitpid(thread_id, WAIT_ALL_THREADS)
    try:
        yield
    finally:
        LIBC.ptrace(PTRACE_DETACH, thread_id, None, None)


def get_status_during_stall(cluster, name):
    """Return the status of /readyz, or 0 if a stopped thread holds a lock that the HTTP server needs."""
    wait_until(lambda: cluster.is_ready(name), 30, f"readiness of {name} before the stall")
    process_id = cluster.processes[name].pid
    thread_ids = set(map(int, os.listdir(f"/proc/{process_id}/task"))) - {process_id}
    with contextlib.ExitStack() as stack:
        for thread_id in [] if IS_CONTROL else thread_ids:
            stack.enter_context(stop_thread(thread_id))
        time.sleep(STALL_SECONDS)
        return cluster.request_http(name, "GET", "/readyz")[0]


def main():
    with LocalCluster(2, 2) as cluster:
        status = wait_until(lambda: get_status_during_stall(cluster, "relay-0"), 40, "a response to /readyz")
        wait_until(lambda: cluster.is_ready("relay-0"), 30, "readiness of relay-0 after the stall")
    expected_status = 200 if IS_CONTROL else 503
    print(f"/readyz returned {status}, expected {expected_status}")
    return status != expected_status


if __name__ == "__main__":
    run_main(main)
