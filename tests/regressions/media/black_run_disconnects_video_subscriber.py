"""After an outage of the relays, `subscribe` with an H.264 output fails with SLOW_SUBSCRIBER.

Both relays pause for --outage-seconds, which is less than the 60 s for which a publisher resumes. The viewer
then encodes one black picture for each missed frame, and does not read from the relay meanwhile. The script
fails if it exits with SLOW_SUBSCRIBER. --control omits the pause.
"""

import signal
import subprocess
import time

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY, get_option
from harness.outcome import require_condition
from harness.pictures import FFMPEG
from harness.processes import wait_for_exit
from harness.variant import Variant
from harness.video_inputs import link_models

VARIANTS = [Variant(seconds=70, core_count=3, min_core_count=3)]
OUTAGE_SECONDS, HEIGHT = get_option("outage-seconds", 40), get_option("height", 720)
DURATION_SECONDS = OUTAGE_SECONDS + 14


def write_input():
    part_path, path = WORK_DIRECTORY / "part.mp4", WORK_DIRECTORY / "input.mp4"
    source = f"smptebars=s={HEIGHT * 16 // 9}x{HEIGHT}:r=30:d=1"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", source, "-preset", "ultrafast", part_path], check=True)
    subprocess.run(
        [*FFMPEG, "-stream_loop", str(DURATION_SECONDS - 1), "-i", part_path, "-c", "copy", path], check=True
    )
    return path


def main():
    link_models(WORK_DIRECTORY / "models", "yunet")
    input_path = write_input()
    settings = (
        f'verifier = "regions"\ntransforms = ["yunet"]\nvideo.model_directory = "{WORK_DIRECTORY}/models"\n'
        "video.detection_height = 180\nworker.slot_count = 2"
    )
    with LocalCluster(2, 3, 3, settings, memory_limit=None) as cluster:
        time.sleep(3)
        subscriber = start_command(
            cluster, "subscribe", "--creator", 42, "--from", 0, "--output", WORK_DIRECTORY / "output.mkv"
        )
        publisher = start_command(
            cluster, "publish", "--creator", 42, "--input", input_path, "--max-height", HEIGHT
        )
        time.sleep(3)
        paused_relays = [] if IS_CONTROL else cluster.list_nodes("relay")
        for relay in paused_relays:
            cluster.signal_node(relay, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        for relay in paused_relays:
            cluster.signal_node(relay, signal.SIGCONT)
        publisher_code, publisher_log = wait_for_exit(publisher, 60)
        exit_code, log = wait_for_exit(subscriber, 30)
    print(f"subscribe exited with {exit_code}, expected 0 and {30 * DURATION_SECONDS} frames:\n{log}")
    require_condition(publisher_code == 0, publisher_log)
    require_condition(exit_code == 0 or "SLOW_SUBSCRIBER" in log, log)
    return exit_code != 0


if __name__ == "__main__":
    run_main(main)
