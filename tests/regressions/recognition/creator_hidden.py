"""The creator disappears when she tilts her head. --detector=dlib shows that with the earlier default."""

import statistics

from harness.case import run_main
from harness.environment import BINARY, WORK_DIRECTORY, get_option
from harness.pictures import FFMPEG
from harness.processes import run_program, start_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster
from harness.video_inputs import get_photograph_path

VARIANTS = [Variant(seconds=30, core_count=4, min_core_count=4)]


def relay_clip(input_path, creator=42):
    """Publish input_path and return the path of the recorded output."""
    output_path = WORK_DIRECTORY / "output.mp4"
    subscriber = start_program(
        BINARY, "subscribe", "--creator", creator, "--from", 0, "--output", output_path
    )
    run_program(BINARY, "publish", "--creator", creator, "--input", input_path)
    if subscriber.wait(30):
        raise RuntimeError(f"subscribe exited with {subscriber.returncode}")
    return output_path


def count_visible_frames(image_name, face_box):
    """Relay 40 frames of a still image. Count those in which face_box (ffmpeg crop) correlates with the
    input.
    """
    input_path = WORK_DIRECTORY / "input.mp4"
    run_program(
        *FFMPEG, "-loop", 1, "-framerate", 8, "-i", get_photograph_path(image_name), "-frames:v", 40,
        "-pix_fmt", "yuv420p", "-crf", 18, "-preset", "veryfast", input_path,
    )

    def read_gradients(path):
        data = run_program(
            *FFMPEG, "-i", path, "-vf", f"crop={face_box},scale=32:32,format=gray", "-f", "rawvideo", "-"
        )
        return [
            [data[index + 32] - data[index] for index in range(offset, offset + 992)]
            for offset in range(0, len(data), 1024)
            if max(data[offset:offset + 1024]) > 4
        ]

    expected, outputs = read_gradients(input_path)[0], read_gradients(relay_clip(input_path))
    if len(outputs) < 20:
        raise RuntimeError(f"only {len(outputs)} of 40 output frames are not black")
    visible_count = sum(
        len(set(output)) > 1 and statistics.correlation(expected, output) > 0.75 for output in outputs
    )
    print(f"{image_name}: the face is visible in {visible_count} of {len(outputs)} frames")
    return visible_count


def main():
    start_video_cluster(detector=get_option("detector", "sface"), extra_settings="worker.slot_count = 4")
    run_program(BINARY, "face", "register", "--creator", 42, get_photograph_path("creator.jpg"))
    if count_visible_frames("two_people.jpg", "70:100:265:200") == 0:
        raise RuntimeError("the creator is not visible in the upright control image")
    return count_visible_frames("tilted_heads.jpg", "70:90:405:340") < 20


if __name__ == "__main__":
    run_main(main)
