"""`audit` exits with 0 ("no leak") for a period with visible frames that have no record.

Options: [--fault=crash|disk_loss|full_disk]
crash: the publisher and its relay get SIGKILL together, as on one host, and the relay restarts.
disk_loss: the same, but the relay's audit directory is lost too.
full_disk: the relays' disks are full from 4 s before a stream's normal end until 20 s after it. No process
fails.
--control: the stream ends normally, without a fault.
"""

import datetime
import json
import random
import shutil
import subprocess
import time

from harness.case import run_main
from harness.clock import WALL_CLOCK_OFFSET, get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.faces import create_identity, register_face
from harness.frames import create_frame
from harness.outcome import require_condition
from harness.processes import run_tool, set_parent_death_signal
from harness.streams import RecordedSubscriber, sample_stream
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=35),
    Variant("--fault=crash", seconds=35),
    Variant("--fault=full_disk", seconds=55),
    Variant("--control", seconds=35),
]


FAULT = "none" if IS_CONTROL else get_option("fault", "disk_loss")


def main():
    def mount_disks(cluster):
        if FAULT == "full_disk":
            for name in cluster.list_nodes("relay"):
                # Below 2 GiB of free space a relay deletes its oldest blocks.
                cluster.mount_tmpfs(name, "4g")

    with LocalCluster(3, 3, prepare_directory=mount_disks) as cluster:
        register_face(cluster, 1)
        sample_stream(cluster, 2, 1)
        input_path = cluster.directory / "frames"
        input_path.write_bytes(create_frame(random.Random(1), [create_identity(1, 1)]) * 900)
        publisher = subprocess.Popen(
            cluster.create_command("publish", "--creator", 1, "--input", input_path),
            stderr=subprocess.DEVNULL,
            preexec_fn=set_parent_death_signal,
        )
        wait_until(lambda: any(s["creator_id"] == "1" for s in cluster.list_streams()), 20, "admission")
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(8 + random.random())
        primary, fault_time = cluster.find_relays(1)[0], get_time()
        if FAULT in ("crash", "disk_loss"):
            publisher.kill()
            cluster.kill_node(primary)
            if FAULT == "disk_loss":
                shutil.rmtree(cluster.get_state_path(primary) / "audit")
            cluster.start_node(primary)
            cluster.wait_until_ready()
        else:
            for name in cluster.list_nodes("relay") if FAULT == "full_disk" else []:
                used_bytes = shutil.disk_usage(cluster.get_state_path(name)).used
                run_tool(
                    "mount", "-o", f"remount,size={used_bytes + (1 << 20)}", cluster.get_state_path(name)
                )
                cluster.fill_tmpfs(name)
            time.sleep(4)
            publisher.terminate()
        publisher.wait(30)
        time.sleep(20 if FAULT == "full_disk" else 3)
        for path in cluster.mounts:
            run_tool("mount", "-o", "remount,size=4g", path)
        time.sleep(10)
        window = 5 if FAULT in ("full_disk", "none") else 1
        time_text = datetime.datetime.fromtimestamp(
            fault_time + WALL_CLOCK_OFFSET, datetime.timezone.utc
        ).isoformat()
        result = cluster.run_command(
            "audit", "--creator", 1, "--time", time_text, "--window-ms", window * 1000
        )
        recorded = {json.loads(line)["sequence"] for line in result.stdout.splitlines()}
        visible = [
            sequence
            for t, sequence, outcome in subscriber.outputs
            if outcome == "face" and -window + 0.3 < t - fault_time < window
        ]
        missing = [sequence for sequence in visible if sequence not in recorded]
        print(
            f"--time {time_text} --window-ms {window * 1000}: exit code {result.returncode}: "
            f"{result.stderr.strip()}\n"
            f"{len(missing)} of {len(visible)} visible frames of the period have no record: "
            f"{missing[:1]}..{missing[-1:]}"
        )
        require_condition(visible, "the subscriber received no visible frame")
    require_condition(
        recorded and result.returncode in ((0,) if IS_CONTROL else (0, 2)),
        f"audit exited with {result.returncode} and printed {len(recorded)} records",
    )
    return result.returncode == 0 and bool(missing)


if __name__ == "__main__":
    run_main(main)
