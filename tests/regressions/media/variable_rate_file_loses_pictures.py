"""A file whose frame rate rises after its first seconds loses pictures, although it never exceeds --fps.

The clip has 15 frames/s for 8 s, as from a phone in low light, and then 30 frames/s for 6 s. The script fails
if the subscriber receives fewer frames than the file has. --control has the same two parts in the opposite
order.
"""

from harness.case import run_main
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.pictures import FFMPEG
from harness.processes import run_program
from harness.variant import Variant
from harness.video_cluster import start_video_cluster, start_video_stream

VARIANTS = [Variant(seconds=30, core_count=4, min_core_count=4)]


def check_frame_count():
    input_path = WORK_DIRECTORY / "input.mp4"
    is_full_rate = "lt(t,6)" if IS_CONTROL else "gte(t,8)"
    run_program(
        *FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=30:d=14",
        "-vf", f"select='{is_full_rate}+not(mod(n,2))'", "-fps_mode", "vfr", "-c:v", "libx264", "-bf", 0,
        "-g", 30, input_path,
    )
    expected_count = int(
        run_program(
            "ffprobe", "-v", "error", "-count_packets", "-show_entries", "stream=nb_read_packets",
            "-of", "csv=p=0", input_path,
        )
    )
    start_video_cluster(extra_settings="video.detection_height = 180")
    frame_count = len(start_video_stream(input_path, 42, "json")())
    print(f"both commands exited with 0; the subscriber received {frame_count} of {expected_count} frames")
    return frame_count < expected_count


if __name__ == "__main__":
    run_main(check_frame_count)
