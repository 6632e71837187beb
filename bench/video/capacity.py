#!/usr/bin/python3
"""Offers phones to a cluster on this host until it refuses them, and counts the blanks that viewers get.

It fails unless --min-streams run with under MAX_BLANKS_PER_MILLION, and further phones are refused. It needs
`make build/video` and PRIVACY_RELAY_MODEL_DIRECTORY.
"""
import argparse
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy

from clip import IMAGE_DIRECTORY, write_clip
from cost import describe_mask_delay, list_processes, print_usage
from exposure import MAX_BLACK_LUMA
from local_cluster import LocalCluster, start_cluster

FRAME_RATE = 30
MAX_BLANKS_PER_MILLION = 1000
# The gateway measures a new stream for 4 s, and may admit another afterwards.
MAX_REFUSAL_COUNT, RETRY_SECONDS = 3, 2.5
SETTLING_SECONDS = 5
SAMPLE_WIDTH, SAMPLE_HEIGHT = 16, 9


def offer_phone(cluster: LocalCluster, creator: int, clip_path: Path) -> bool:
    """Return whether the phone's stream is live."""
    phone = cluster.start_phone(creator, clip_path)
    while f"of creator {creator} is live" not in (cluster.directory / "logs/gateway-0.log").read_text():
        if phone.poll() is not None:
            return False
        time.sleep(0.1)
    return True


def fill_cluster(cluster: LocalCluster, clip_path: Path, photograph_path: Path) -> range:
    """Return the admitted creators."""
    for creator in itertools.count():
        cluster.run_command("face", "register", "--creator", creator, photograph_path)
        for _ in range(MAX_REFUSAL_COUNT):
            if offer_phone(cluster, creator, clip_path):
                break
            time.sleep(RETRY_SECONDS)
        else:
            break
    return range(creator)


def count_visible_pictures(path: Path, seconds: float) -> int:
    samples = subprocess.run(
        ["ffmpeg", "-v", "fatal", "-threads", "1", "-i", str(path), "-t", str(seconds), "-fps_mode",
         "passthrough", "-s", f"{SAMPLE_WIDTH}x{SAMPLE_HEIGHT}", "-sws_flags", "neighbor", "-pix_fmt", "gray",
         "-f", "rawvideo", "-"], stdout=subprocess.PIPE).stdout
    pictures = numpy.frombuffer(samples, numpy.uint8).reshape(-1, SAMPLE_WIDTH * SAMPLE_HEIGHT)
    return int((pictures.max(axis=1) > MAX_BLACK_LUMA).sum())


def measure_blanks(cluster: LocalCluster, creators: range, seconds: float) -> float:
    """Return the black and missing pictures, for each million that the phones send in `seconds`."""
    paths = [cluster.directory / f"viewer-{creator}.flv" for creator in creators]
    # A recording starts with the next key frame.
    viewers = [cluster.start_ffmpeg("-i", cluster.format_url("subscribe", creator), "-an", "-c", "copy", "-t",
                                    seconds + 2, path) for creator, path in zip(creators, paths)]
    before = cluster.read_gateway_metrics()
    print_usage("streaming", cluster, list_processes(cluster, {}), seconds)
    after = cluster.read_gateway_metrics()
    for viewer in viewers:
        viewer.wait(30)
    change = {name: value - before.get(name, 0) for name, value in after.items()}
    outcomes = ", ".join(f"""{change[f'frames_total{{outcome="{name}"}}']:.0f} {name}"""
                         for name in ("verified", "black", "dropped"))
    print(f"gateway: {outcomes}; utilization {after['utilization']:.2f}; {describe_mask_delay(change)}")
    with ThreadPoolExecutor(len(paths)) as executor:
        blank_counts = [max(0, round(FRAME_RATE * seconds) - count)
                        for count in executor.map(count_visible_pictures, paths, [seconds] * len(paths))]
    print("blanks of each viewer:", *blank_counts)
    return 1e6 * sum(blank_counts) / (FRAME_RATE * seconds * len(paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clip", type=Path, help=f"H.264 of 720p at {FRAME_RATE} frames/s, with AAC and "
                        "no black picture. The default is clip.py's street, with eight faces.")
    parser.add_argument("--photograph", type=Path, default=IMAGE_DIRECTORY / "collins.jpg",
                        help="Of the creator")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="creator_only")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--min-streams", type=int, default=16)
    parser.add_argument("--setting", default="", help="Of [gateway], such as 'core_count = 20'")
    arguments = parser.parse_args()
    with start_cluster(arguments.policy, gateway_settings=f"sound = true\n{arguments.setting}") as cluster:
        if not (clip_path := arguments.clip):
            write_clip(clip_path := cluster.directory / "street.mp4", "street", 8 * FRAME_RATE)
        creators = fill_cluster(cluster, clip_path, arguments.photograph)
        log_lines = (cluster.directory / "logs/gateway-0.log").read_text().splitlines()
        print(*[line for line in log_lines if "refused" in line][-1:])
        if not creators:
            raise SystemExit("the cluster has admitted no stream")
        time.sleep(SETTLING_SECONDS)
        blanks_per_million = measure_blanks(cluster, creators, arguments.seconds)
    print(f"{len(creators)} streams, {arguments.seconds:.0f} s: {blanks_per_million:.0f} blanks per million")
    if len(creators) < arguments.min_streams or blanks_per_million >= MAX_BLANKS_PER_MILLION:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
