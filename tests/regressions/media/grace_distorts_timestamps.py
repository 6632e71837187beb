"""The timestamps of `subscribe --grace` run ahead of the publisher's.

--trigger=outage pauses both relays for 12 s. The output then has filler pictures for the outage, and also a
black picture for each frame that expired in it. --trigger=rate publishes a stream of 2 frames/s before the
stream of 10 frames/s, and forces 3 s of the latter to black. The script fails if the output of that stream is
over 1 s longer than its input, or over 5 of its intervals are under 10 ms. --control omits the pause, or
publishes both streams at 10 frames/s.
"""

import signal
import time

from PIL import Image

from harness.case import run_main
from harness.client_processes import start_command
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY, get_option
from harness.outcome import require_condition
from harness.pictures import is_black, parse_pictures, write_clip
from harness.processes import wait_for_exit
from harness.variant import Variant
from harness.video_inputs import link_models

VARIANTS = [
    Variant(seconds=35, core_count=2),
    Variant("--trigger=rate", seconds=25, core_count=2),
]
HAS_OUTAGE = get_option("trigger", "outage") == "outage"
FRAME_RATE, FRAME_COUNT, SIZE = 10, 200 if HAS_OUTAGE else 80, (320, 180)
EARLIER_FRAME_COUNT, EARLIER_SIZE = 0 if HAS_OUTAGE else 4, (160, 90)


def start_clip(cluster, size, frame_count, frame_rate):
    path = write_clip(f"input-{size[0]}.mp4", [Image.new("RGB", size, "gray")] * frame_count, frame_rate)
    return start_command(cluster, "publish", "--creator", 42, "--input", path)


def require_success(process):
    exit_code, log = wait_for_exit(process, 40)
    print(log)
    require_condition(exit_code == 0, f"{process.args[1]} exited with {exit_code}")


def apply_trigger(cluster):
    if not HAS_OUTAGE:
        cluster.run_command("admin", "force-black", 42).check_returncode()
        time.sleep(3)
        cluster.run_command("admin", "force-black", 42, "--undo").check_returncode()
    elif not IS_CONTROL:
        for signal_number, seconds in ((signal.SIGSTOP, 12), (signal.SIGCONT, 0)):
            for relay in cluster.list_nodes("relay"):
                cluster.signal_node(relay, signal_number)
            time.sleep(seconds)


def main():
    link_models(WORK_DIRECTORY / "models", "yunet")
    output_path = WORK_DIRECTORY / "output.frames"
    settings = (
        f'verifier = "regions"\ntransforms = ["yunet"]\nvideo.model_directory = "{WORK_DIRECTORY}/models"\n'
        "video.detection_height = 180\nworker.slot_count = 2"
    )
    with LocalCluster(2, 3, 3, settings, memory_limit=None) as cluster:
        time.sleep(3)
        subscriber = start_command(
            cluster, "subscribe", "--creator", 42, "--from", 0, "--grace", 30, "--output", output_path,
            "--frames", EARLIER_FRAME_COUNT + FRAME_COUNT,
        )
        if EARLIER_FRAME_COUNT:
            earlier_rate = FRAME_RATE if IS_CONTROL else 2
            require_success(start_clip(cluster, EARLIER_SIZE, EARLIER_FRAME_COUNT, earlier_rate))
        publisher = start_clip(cluster, SIZE, FRAME_COUNT, FRAME_RATE)
        time.sleep(2)
        apply_trigger(cluster)
        require_success(publisher)
        require_success(subscriber)
    pictures = parse_pictures(output_path.read_bytes())
    pictures = [picture for picture in pictures if picture.luma.shape[::-1] == SIZE]
    require_condition(not is_black(pictures[-1]), "the last picture is black")
    times = [picture.timestamp_us / 1e6 for picture in pictures]
    duration, expected_duration = times[-1] - times[0], (FRAME_COUNT - 1) / FRAME_RATE
    short_count = sum(later - earlier < 0.01 for earlier, later in zip(times, times[1:]))
    print(
        f"{len(times)} pictures span {duration:.1f} s, expected {FRAME_COUNT} in {expected_duration:.1f} s; "
        f"{short_count} intervals are under 10 ms"
    )
    return duration > expected_duration + 1 or short_count > 5


if __name__ == "__main__":
    run_main(main)
