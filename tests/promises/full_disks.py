"""Fills the disks of `hosts.Hosts`. Other faults restart the nodes meanwhile."""
import contextlib
import errno
import shutil
import sqlite3
import subprocess
import time

from hosts import DISK_SIZE

# A tmpfs cannot shrink below its use, which may grow during the call.
RESIZE_MARGIN_BYTES = 4 << 20


def resize_disk(disk, size):
    return subprocess.run(["mount", "-o", f"remount,size={size}", disk], capture_output=True).returncode == 0


def fill_disk(disk):
    """Also takes the space that the node has freed since the last call."""
    try:
        with (disk / "filler").open("ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 16))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


@contextlib.contextmanager
def keep_disks_full(nodes):
    """Yields a function that sleeps while it keeps the disks full."""
    def sleep_with_full_disks(duration):
        for _ in range(round(duration / 0.1)):
            for node in nodes:
                fill_disk(node.disk)
            time.sleep(0.1)

    for node in nodes:
        if not any(resize_disk(node.disk, shutil.disk_usage(node.disk).used + RESIZE_MARGIN_BYTES)
                   for _ in range(5)):
            raise OSError(f"cannot shrink {node.disk} to its use")
    try:
        yield sleep_with_full_disks
    finally:
        for node in nodes:
            (node.disk / "filler").unlink(missing_ok=True)
            if not resize_disk(node.disk, DISK_SIZE):
                raise OSError(f"cannot resize {node.disk} to {DISK_SIZE}")


def save_audit_log(run, relay, index):
    """A relay on a full disk deletes its oldest records, which the checker still needs."""
    for path in (relay.disk / "state/audit").glob("*.sqlite"):
        directory = run.audit_directory / f"{relay.disk.name}-before-{index}"
        directory.mkdir(parents=True, exist_ok=True)
        with (contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as source,
              contextlib.closing(sqlite3.connect(directory / path.name)) as copy):
            source.backup(copy)


def run_full_disks(run, generator):
    """It is no fault of the role, so no check exempts it. A store member's full disk is in faults.py."""
    index = 0
    while not run.are_faults_finished.wait(generator.uniform(10, 50) * run.time_scale):
        role = generator.choice(["relay", "controller"])
        candidates = run.cluster.list_nodes(role)
        nodes = generator.sample(candidates, generator.choice([1, 1, 2, len(candidates)]))
        index += 1
        run.write_event("fault_start", role="disk", fault=f"full_{role}_disk",
                        nodes=[node.name for node in nodes], exited_nodes=[])
        for node in nodes:
            save_audit_log(run, node, index)
        with keep_disks_full(nodes) as sleep_with_full_disks:
            run.write_event("fault_applied", role="disk")
            sleep_with_full_disks(generator.uniform(5, 25))
            run.write_event("fault_undo", role="disk")
        run.write_event("fault_end", role="disk")
