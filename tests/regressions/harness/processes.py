"""Child processes. run_main() kills those that outlive the case."""

import contextlib
import ctypes
import multiprocessing
import signal
import subprocess
from pathlib import Path

FORK = multiprocessing.get_context("fork")
LIBC = ctypes.CDLL(None)


def run_tool(*arguments, input_text=None):
    subprocess.run(list(map(str, arguments)), check=True, input=input_text, text=True)


def set_parent_death_signal():
    LIBC.prctl(1, signal.SIGKILL)


def start_process(function, *arguments):
    def run_function():
        set_parent_death_signal()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        function(*arguments)

    process = FORK.Process(target=run_function, daemon=True)
    process.start()
    return process


def run_program(*arguments):
    return subprocess.check_output(list(map(str, arguments)), timeout=120)


def start_program(*arguments, **options):
    return subprocess.Popen(list(map(str, arguments)), **options)


def list_child_ids(process_id):
    child_ids = []
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has exited.
            child_ids += map(int, (path / "children").read_text().split())
    return child_ids


def wait_for_exit(process, timeout):
    """Return (exit code, standard error). After `timeout` seconds, kill the process; the code is None."""
    try:
        exit_code = process.wait(timeout)
    except subprocess.TimeoutExpired:
        exit_code = None
        process.kill()
        process.wait()
    return exit_code, process.stderr.read().decode(errors="replace").strip() if process.stderr else ""
