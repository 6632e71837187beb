#!/usr/bin/python3
"""Streams a clip through a local cluster, turns a worker gray, and leaves the output in build/demo."""
import os
import time

from clip import write_clip
from exposure import measure_exposure
from local_cluster import MODEL_DIRECTORY, SOURCE_DIRECTORY, Stream, start_cluster

SECONDS = 8
WORKER_COUNT = 3


def print_step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def main() -> None:
    directory = SOURCE_DIRECTORY / "build/demo"
    directory.mkdir(parents=True, exist_ok=True)
    # Each frame takes a tenth of a second of the workers' CPU time.
    core_count = len(os.sched_getaffinity(0))
    frame_rate = 30 if core_count >= 12 else max(3, core_count)
    print_step(
        f"Rendering {directory / 'input.mp4'}: a creator and seven strangers, at {frame_rate} frames/s")
    write_clip(directory / "input.mp4", "street", SECONDS * frame_rate, frame_rate)

    print_step(
        f"Starting 3 store members, 3 controllers, 2 relays and {WORKER_COUNT} workers with the dlib detector"
    )
    with start_cluster(slot_count=min(4, max(1, core_count // 4)), worker_count=WORKER_COUNT) as cluster:
        if MODEL_DIRECTORY.exists():
            print_step("Registering a photograph of creator 42")
            cluster.register_creator(42)
        else:
            print("Without micromamba the recognition model is not installed, so the creator is hidden too.")
        print_step("Streaming the clip")
        stream = Stream(cluster, 42, directory / "input.mp4", directory / "output.mp4")
        time.sleep(SECONDS / 4)
        print_step("Turning worker-0 gray: it answers, but its model finds no face")
        cluster.set_fault(0, "no_model")
        cluster.wait_for_healthy_workers(WORKER_COUNT - 1, timeout=SECONDS / 2)
        print(cluster.run_command("admin", "workers"), end="")
        stream.wait_for_end()

    print_step(f"Measuring {directory / 'output.mp4'} at the positions where the clip has its faces")
    exposure = measure_exposure(directory / "input.mp4", directory / "output.mp4", "street", frame_rate)
    print(f"It has {exposure.frame_count} frames, {exposure.black_count} black. It shows the creator's face "
          f"{exposure.faces['creator'].exposed_count} times, and a stranger's "
          f"{exposure.count_exposed_strangers()} times.")


if __name__ == "__main__":
    main()
