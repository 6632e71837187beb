"""Streams admitted while they show no face are shed when two faces appear, although no node fails."""

import time

from harness.case import run_main
from harness.environment import BINARY, WORK_DIRECTORY
from harness.outcome import require_condition, skip_unless
from harness.pictures import FFMPEG
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=45, core_count=4, min_core_count=4, xfail="intermittent")]


def main():
    for name in ("empty_corridor", "two_people"):
        run_program(
            *FFMPEG, "-loop", 1, "-framerate", 30, "-t", 1, "-i", get_photograph_path(f"{name}.jpg"),
            "-pix_fmt", "yuv420p", "-preset", "ultrafast", WORK_DIRECTORY / f"{name}.mp4",
        )
    creators = range(1, 5)
    for creator in creators:
        list_path = WORK_DIRECTORY / "segments.txt"
        list_path.write_text("file empty_corridor.mp4\n" * (16 - 3 * creator) + "file two_people.mp4\n" * 10)
        run_program(*FFMPEG, "-f", "concat", "-i", list_path, "-c", "copy", WORK_DIRECTORY / f"{creator}.mp4")
    start_video_cluster("strangers", "yunet", up_options=("--cores", 9))
    for creator in creators:
        run_program(BINARY, "face", "register", "--creator", creator, get_photograph_path("creator.jpg"))
    subscribers = []
    for creator in creators:
        subscribers.append(
            start_program(
                BINARY, "subscribe", "--creator", creator, "--from", 0, "--format", "json",
                "--output", WORK_DIRECTORY / f"{creator}.json",
            )
        )
        start_program(BINARY, "publish", "--creator", creator, "--input", WORK_DIRECTORY / f"{creator}.mp4")
        time.sleep(3)
    for subscriber in subscribers:
        subscriber.wait(60)
    shed_counts = [path.read_text().count('"shed"') for path in sorted(WORK_DIRECTORY.glob("*.json"))]
    skip_unless(shed_counts, "a machine on which the workers admit 30 frames/s")
    print("shed frames of each admitted stream, of 300 with faces:", shed_counts)
    require_condition(
        any('"verified"' in path.read_text() for path in WORK_DIRECTORY.glob("*.json")),
        "no frame is verified",
    )
    return max(shed_counts) > 30


if __name__ == "__main__":
    run_main(main)
