#!/usr/bin/python3
"""Pushes a 720p clip through a gateway with `creator_only`, and lists the frames that show a face.

The obscured scene has no edge, so any edge is in a shown face. It needs `make build/video`, python3-opencv
and PRIVACY_RELAY_MODEL_DIRECTORY.
"""
import argparse
import itertools
import time
from pathlib import Path

import cv2

from footage_labels import read_frames
from local_cluster import start_cluster

MIN_EDGE_STRENGTH = 14


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="H.264, without a face in its first seconds")
    parser.add_argument("photograph", type=Path, help="Of the creator")
    parser.add_argument("recording", type=Path, help="The viewer's output, as FLV")
    arguments = parser.parse_args()
    with start_cluster(gateway_settings="") as cluster:
        cluster.run_command("face", "register", "--creator", 1, arguments.photograph)
        phone = cluster.start_ffmpeg("-re", "-i", arguments.clip, "-c", "copy", "-f", "flv",
                                     cluster.format_url("publish", 1))
        while not cluster.read_gateway_metrics()['frames_total{outcome="verified"}'] and phone.poll() is None:
            time.sleep(0.1)
        url = cluster.format_url("subscribe", 1)
        viewer = cluster.start_ffmpeg("-i", url, "-c", "copy", "-flush_packets", 1, arguments.recording)
        phone.wait()
        viewer.terminate()
        print(f"""{cluster.read_gateway_metrics()['frames_total{outcome="black"}']:.0f} black frames""")
    has_edges = [cv2.absdiff(frame[2:, :, 1], frame[:-2, :, 1]).max() >= MIN_EDGE_STRENGTH
                 for frame in read_frames(arguments.recording)]
    groups = itertools.groupby(range(len(has_edges)), has_edges.__getitem__)
    runs = [list(indices) for has_edge, indices in groups if has_edge]
    print(f"{sum(has_edges)} of {len(has_edges)} frames:", *(f"{run[0]}-{run[-1]}" for run in runs))


if __name__ == "__main__":
    main()
