#!/usr/bin/python3
"""The measurements of docs/guides/video.md, on 720p at 30 frames/s. They need 8 cores and `make build/video`.

The detector is sface if PRIVACY_RELAY_MODEL_DIRECTORY has its weights, and otherwise dlib.
"""
import argparse
import collections
import time
from pathlib import Path
from typing import Any

from clip import SCENES, write_clip
from exposure import measure_exposure
from local_cluster import SOURCE_DIRECTORY, WORKER_COUNT, LocalCluster, Stream, start_cluster

DIRECTORY = SOURCE_DIRECTORY / "build/video-clips"
FRAME_RATE = 30
# A subscriber that waits for the stream gets the first frames late.
STARTUP_FRAME_COUNT = 15


def get_clip(scene: str, seconds: int) -> Path:
    path = DIRECTORY / f"{scene}-{seconds}.mp4"
    if not path.exists():
        write_clip(path, scene, seconds * FRAME_RATE)
    return path


def describe_delays(records: list[dict[str, Any]]) -> str:
    """The delay runs from when the publisher was due to send a picture until a subscriber has read it."""
    delays = sorted(1000 * (record["seconds"] - record["sequence"] / FRAME_RATE)
                    for record in records if record["sequence"] >= STARTUP_FRAME_COUNT)
    reasons = dict(collections.Counter(record["reason"] for record in records if "reason" in record))
    return (f"{len(records)} frames, black {reasons or 0}, delay p50 {delays[len(delays) // 2]:.0f} ms, "
            f"p99 {delays[len(delays) * 99 // 100]:.0f} ms")


def stream_scene(cluster: LocalCluster, scene: str, seconds: int, faults: list[str]) -> None:
    """After 2 s, worker i gets faults[i]."""
    stream = Stream(cluster, 42, get_clip(scene, seconds), DIRECTORY / "output.mp4")
    quarantine = ""
    if faults:
        time.sleep(2)
        start_time = time.monotonic()
        for index, mode in enumerate(faults):
            cluster.set_fault(index, mode)
        is_excluded = cluster.wait_for_healthy_workers(WORKER_COUNT - len(faults), timeout=5)
        duration = time.monotonic() - start_time
        quarantine = f", quarantined after {duration:.2f} s" if is_excluded else ", NO QUARANTINE"
    delays = describe_delays(stream.wait_for_end())
    exposure = measure_exposure(get_clip(scene, seconds), DIRECTORY / "output.mp4", scene)
    faces = ", ".join(f"{name} {count.exposed_count}/{count.frame_count}"
                      for name, count in exposure.faces.items())
    print(f"{scene} {'+'.join(faults)}: {delays}{quarantine}\n  exposed: {faces}", flush=True)


def measure_faults(arguments: argparse.Namespace) -> None:
    for faults in arguments.faults:
        with start_cluster(arguments.policy, arguments.detection_height) as cluster:
            cluster.register_creator(42)
            stream_scene(cluster, "street", 6, [] if faults == "none" else faults.split("+"))


def measure_recall(arguments: argparse.Namespace) -> None:
    with start_cluster("strangers", arguments.detection_height) as cluster:
        for scene in (name for name, actors in SCENES.items() if len(actors) == 1):
            stream_scene(cluster, scene, 3, [])


def main() -> None:
    measurements = {"faults": measure_faults, "recall": measure_recall}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("faults", nargs="*", default=["none"],
                        help="One run for each; such as none, echo, or stale+no_model for two workers")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="creator_only")
    parser.add_argument("--detection-height", type=int, default=360)
    arguments = parser.parse_args()
    DIRECTORY.mkdir(parents=True, exist_ok=True)
    measurements[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
