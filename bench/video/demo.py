#!/usr/bin/python3
"""Streams a clip through a local cluster, turns a worker gray, and leaves the output in build/demo."""
import os
import time

from clip import write_clip
from exposure import measure_exposure
from local_cluster import MODEL_DIRECTORY, SOURCE_DIRECTORY, WORKER_COUNT, LocalCluster, Stream, start_cluster

INPUT_PATH = SOURCE_DIRECTORY / "build/demo/input.mp4"
OUTPUT_PATH = SOURCE_DIRECTORY / "build/demo/output.mp4"
SECONDS = 8
CORE_COUNT = len(os.sched_getaffinity(0))
# A frame takes a tenth of a second of CPU time, and the workers share the cores with everything else.
FRAME_RATES = [rate for rate in (30, 15, 8, 4, 2) if rate <= 2 * CORE_COUNT]
SCENE, DETECTION_HEIGHT = ("street", 360) if CORE_COUNT >= 4 else ("close", 180)


def print_step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def start_stream(cluster: LocalCluster) -> tuple[Stream, int]:
    """Return a stream at the highest frame rate that the cluster admits, and that rate."""
    for frame_rate in FRAME_RATES:
        print_step(f"Streaming {INPUT_PATH}, which shows the creator and strangers, at {frame_rate} frames/s")
        if frame_rate != FRAME_RATES[0]:
            write_clip(INPUT_PATH, SCENE, SECONDS * frame_rate, frame_rate)
        stream = Stream(cluster, 42, INPUT_PATH, OUTPUT_PATH)
        if not stream.refusal:
            return stream, frame_rate
        print(stream.refusal)
    raise SystemExit("This machine has too little CPU time for the detector.")


def main() -> None:
    INPUT_PATH.parent.mkdir(parents=True, exist_ok=True)
    write_clip(INPUT_PATH, SCENE, SECONDS * FRAME_RATES[0], FRAME_RATES[0])
    print_step(f"Starting 3 store members, 3 controllers, a relay and {WORKER_COUNT} workers")
    with start_cluster("creator_only", DETECTION_HEIGHT, 1) as cluster:
        if MODEL_DIRECTORY.exists():
            print_step("Registering a photograph of creator 42")
            cluster.register_creator(42)
        else:
            print("Without micromamba the recognition model is not installed, so the creator is hidden too.")
        stream, frame_rate = start_stream(cluster)
        time.sleep(SECONDS / 4)
        print_step("Turning worker-0 gray: it answers, but its model finds no face")
        cluster.set_fault(0, "no_model")
        cluster.wait_for_healthy_workers(WORKER_COUNT - 1, timeout=SECONDS / 2)
        print(cluster.run_command("admin", "workers"), end="")
        stream.wait_for_end()

    print_step(f"Measuring {OUTPUT_PATH} at the positions where the clip has its faces")
    exposure = measure_exposure(INPUT_PATH, OUTPUT_PATH, SCENE, frame_rate)
    print(f"It has {exposure.frame_count} frames, {exposure.black_count} black. It shows the creator's face "
          f"{exposure.faces['creator'].exposed_count} times, and a stranger's "
          f"{exposure.count_exposed_strangers()} times.")
    if exposure.count_exposed_strangers() > 0:
        raise SystemExit("A stranger's face reached the output.")


if __name__ == "__main__":
    main()
