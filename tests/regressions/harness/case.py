"""The entry point of a case. It runs in a child process, so that the parent can always clean up."""

import logging
import os
import resource
import select
import shutil
import signal
import sys
import traceback
from pathlib import Path

from .environment import BINARY, WORK_DIRECTORY
from .namespaces import enter_namespaces
from .outcome import FAULT_LINE, NO_FAULT_LINE, SKIP_PREFIX, ExitCode, MissingPrerequisiteError
from .processes import LIBC, list_child_ids, run_tool, set_parent_death_signal

PR_SET_CHILD_SUBREAPER = 36
TERMINATION_TIMEOUT_SECONDS = 10
KEEPS_DIRECTORY = "--keep-directory" in sys.argv


def prepare_process(uses_disk):
    if enter_namespaces() and not uses_disk and not KEEPS_DIRECTORY:
        run_tool("mount", "-t", "tmpfs", "-o", "mode=755,size=32g", "tmpfs", WORK_DIRECTORY)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    logging.getLogger("privacy_relay").setLevel(logging.ERROR)
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]  # Every peer is on this machine.
    os.environ.update(TMPDIR=str(WORK_DIRECTORY), PATH=f"{Path(BINARY).parent}:{os.environ['PATH']}")


def print_log_tails():
    for path in sorted([*WORK_DIRECTORY.glob("*/*.log"), *WORK_DIRECTORY.glob("*/logs/*.log")]):
        for line in path.read_text(errors="replace").splitlines()[-3:]:
            print(f"{path.name}: {line[:300]}")


def run_case(main, uses_disk):
    try:
        prepare_process(uses_disk)
        has_fault = main()
    except MissingPrerequisiteError as error:
        print(f"{SKIP_PREFIX}{error}")
        return ExitCode.SKIPPED
    except BaseException:
        print_log_tails()
        traceback.print_exc()
        return ExitCode.SETUP_FAILURE
    print(FAULT_LINE if has_fault else NO_FAULT_LINE)
    return ExitCode.FAULT if has_fault else ExitCode.NO_FAULT


def kill_descendants():
    """A subreaper inherits the children of each process that it kills."""
    while child_ids := list_child_ids(os.getpid()):
        for child_id in child_ids:
            os.kill(child_id, signal.SIGKILL)
        os.wait()


def run_main(main, uses_disk=False):
    """Exit with an ExitCode. `main` returns whether the bug showed, and raises if its set-up fails.

    As root, WORK_DIRECTORY is a tmpfs, so that the writes of one case do not delay the syncs of another.
    `uses_disk` is for a race that needs the latency of real syncs.
    """
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    LIBC.prctl(PR_SET_CHILD_SUBREAPER, 1)
    WORK_DIRECTORY.mkdir()
    exit_code = ExitCode.SETUP_FAILURE
    if (child_id := os.fork()) == 0:
        try:
            os.setsid()
            set_parent_death_signal()
            exit_code = run_case(main, uses_disk)
        finally:
            os._exit(exit_code)
    try:
        exit_code = os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])
    except KeyboardInterrupt:
        # The case's `finally` blocks run first: SIGKILL does not end a write to a frozen file system.
        os.kill(child_id, signal.SIGTERM)
        select.select([os.pidfd_open(child_id)], [], [], TERMINATION_TIMEOUT_SECONDS)
    finally:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
        kill_descendants()
        if KEEPS_DIRECTORY:
            print(f"kept {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY)
    sys.exit(exit_code)
