"""`audit --creator` exits with 0 ("no leak") for a period in which the relays served without an audit log.

A relay that stops gracefully records that its archive is complete until its next start. A process that never
writes the archive leaves that record unchanged, so the process after it extends the record over the whole
unrecorded run. The period has one stream of that run, and one of the next.

Options: [--cause=disabled|full_disk]
disabled: the relays run once with `audit_max_bytes = 0`.
full_disk: their disks are full from before their start until after their exit. It requires mount namespaces.
--control: neither, so `audit` must confirm the period with the records of both streams.
"""

import json
import time

from harness.case import run_main
from harness.clock import format_wall_time, get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import start_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=20),
    Variant("--cause=full_disk", seconds=20),
    Variant("--control", seconds=20),
]
CAUSE = "none" if IS_CONTROL else get_option("cause", "disabled")
SEAL_TIMEOUT_SECONDS = 8
WINDOW_SECONDS = 10


def mount_relay_disks(cluster):
    for name in cluster.list_nodes("relay") if CAUSE == "full_disk" else []:
        cluster.mount_tmpfs(name, "16m")


def restart_relays(cluster, has_log):
    relays, setting = cluster.list_nodes("relay"), "[relay]\naudit_max_bytes = 0\n"
    cluster.terminate_nodes(relays)
    if CAUSE == "disabled":
        text = cluster.config_path.read_text()
        cluster.config_path.write_text(text.removesuffix(setting) if has_log else text + setting)
    for name in relays if CAUSE == "full_disk" else []:
        if has_log:
            (cluster.get_state_path(name) / "padding").unlink()
        else:
            cluster.fill_tmpfs(name)
    start_nodes(cluster, relays)


def run_audit(cluster, center_time):
    """Repeat `audit` while it does not confirm the period, because seals can be pending."""
    deadline = get_time() + SEAL_TIMEOUT_SECONDS
    options = ["--time", format_wall_time(center_time), "--window-ms", WINDOW_SECONDS * 1000]
    while True:
        result = cluster.run_command("audit", "--creator", 1, *options)
        if result.returncode == 0 or get_time() > deadline:
            return result
        time.sleep(0.5)


def main():
    with LocalCluster(2, 3, prepare_directory=mount_relay_disks) as cluster:
        wait_for_admission(cluster)
        restart_relays(cluster, has_log=False)
        first_id, first_outcomes = sample_stream(cluster, 1)
        first_end_time = get_time()
        restart_relays(cluster, has_log=True)
        second_id, _ = sample_stream(cluster, 1, duration=1)
        last_time = get_time()
        result = run_audit(cluster, last_time - WINDOW_SECONDS)
    recorded_ids = {int(json.loads(line)["stream_id"]) for line in result.stdout.splitlines()}
    print(
        f"exit code {result.returncode}: {result.stderr.strip()}\nstreams with records: {recorded_ids}; "
        f"stream {first_id} had {first_outcomes['blurred']} visible frames, and ended "
        f"{last_time - first_end_time:.1f} s before the end of the period"
    )
    require_condition(first_outcomes["blurred"], "the first stream had no visible frame")
    require_condition(last_time - first_end_time < 2 * WINDOW_SECONDS - 1, "the restart exceeded the period")
    require_condition(second_id in recorded_ids, "audit printed no record of the second stream")
    require_condition(
        result.returncode in ((0,) if IS_CONTROL else (0, 2)), f"audit exited with {result.returncode}"
    )
    return result.returncode == 0 and first_id not in recorded_ids


if __name__ == "__main__":
    run_main(main)
