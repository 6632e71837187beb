#!/usr/bin/python3
"""Pushes a clip through a local gateway, turns a worker gray, and leaves a viewer's copy in build/demo."""
import os
import time

from clip import write_clip
from exposure import measure_viewer_exposure
from local_cluster import MEDIAMTX, SOURCE_DIRECTORY, WORKER_COUNT, LocalCluster, start_cluster

INPUT_PATH = SOURCE_DIRECTORY / "build/demo/input.mp4"
OUTPUT_PATH = SOURCE_DIRECTORY / "build/demo/output.mp4"
SECONDS = 8
CORE_COUNT = len(os.sched_getaffinity(0))
# With dlib a frame takes about 0.1 s of CPU time, and the workers share the cores with everything else.
FRAME_RATE = next(rate for rate in (30, 15, 8, 4, 2) if rate <= 2 * CORE_COUNT)
SCENE, DETECTION_HEIGHT = ("street", 360) if CORE_COUNT >= 4 else ("close", 180)


def print_step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def start_broadcast(cluster: LocalCluster) -> None:
    phone = cluster.start_phone(42, INPUT_PATH)
    while cluster.read_gateway_metrics()['frames_total{outcome="verified"}'] < FRAME_RATE / 2:
        if phone.poll() is not None:
            raise SystemExit((cluster.directory / "logs/gateway-0.log").read_text())
        time.sleep(0.1)


def main() -> None:
    if not MEDIAMTX.exists():
        raise SystemExit("The demo needs micromamba, to install MediaMTX and the recognition model.")
    INPUT_PATH.parent.mkdir(parents=True, exist_ok=True)
    write_clip(INPUT_PATH, SCENE, 2 * SECONDS * FRAME_RATE, FRAME_RATE)
    print_step(f"Starting 3 store members, 3 controllers, a relay, {WORKER_COUNT} workers and a gateway")
    settings = f"sound = true\nmax_frames_per_second = {FRAME_RATE}"
    with start_cluster("creator_only", DETECTION_HEIGHT, 1, settings) as cluster:
        print_step("Registering a photograph of creator 42")
        cluster.register_creator(42)
        print_step(f"Pushing {INPUT_PATH}, which shows the creator and strangers, at {FRAME_RATE} frames/s")
        start_broadcast(cluster)
        viewer = cluster.start_ffmpeg("-i", cluster.format_url("subscribe", 42), "-t", SECONDS, "-c", "copy",
                                      OUTPUT_PATH)
        time.sleep(SECONDS / 4)
        print_step("Turning worker-0 gray: it answers, but its model finds no face")
        cluster.set_fault(0, "no_model")
        cluster.wait_for_healthy_workers(WORKER_COUNT - 1, timeout=SECONDS / 2)
        print(cluster.run_command("admin", "workers"), end="")
        if viewer.wait() != 0:
            raise SystemExit("The viewer has failed.")

    print_step(f"Measuring {OUTPUT_PATH} at the positions where the clip has its faces")
    exposure = measure_viewer_exposure(INPUT_PATH, OUTPUT_PATH, SCENE, FRAME_RATE)
    print(f"It has {exposure.frame_count} frames, {exposure.black_count} black. It shows the creator's face "
          f"{exposure.faces['creator'].exposed_count} times, and a stranger's "
          f"{exposure.count_exposed_strangers()} times.")
    if exposure.count_exposed_strangers() > 0:
        raise SystemExit("A stranger's face reached the output.")


if __name__ == "__main__":
    main()
