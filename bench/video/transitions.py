#!/usr/bin/python3
"""Counts the frames that show a face in cuts and dissolves between the creator and a stranger.

Both faces have the same position, which is the worst case. It needs what footage.py needs.
"""
import argparse
import collections
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

import cv2
import numpy

from footage import draw_lfw_face, list_lfw_creators, replay_clip
from footage_labels import HEIGHT, WIDTH, read_frames, write_frames
from local_cluster import SOURCE_DIRECTORY

TRANSITION_FRAME_COUNTS = (1, 1, 3, 5, 10, 30, 60)  # 1 is a cut.
# The creator's frames outlast the region history, so that one transition does not affect the next.
STRANGER_FRAME_COUNT, CREATOR_FRAME_COUNT = 6, 35
SHARE_LIMITS = (0, 1, 30, 50, 60, 70, 100)  # In percent.
Frames = Iterator[numpy.ndarray]
# Returns the frames of the creator and of a stranger for one pair of transitions.
SourceFactory = Callable[[], tuple[Frames, Frames]]


def create_lfw_sources(random: numpy.random.Generator, own_paths: list[Path],
                       people: list[Path]) -> tuple[Frames, Frames]:
    """Half of the pairs are still, which favors the reuse of embeddings. The others move together."""
    scale, speed = random.uniform(0.6, 2.4), random.choice([0, 1.5])

    def generate_frames(path: Path) -> Frames:
        for index in itertools.count():
            if index == 0 or speed:
                frame = numpy.full((HEIGHT, WIDTH, 3), 120, numpy.uint8)
                draw_lfw_face(frame, path, WIDTH / 2 + speed * index, scale, False)
            yield frame
    return (generate_frames(own_paths[random.integers(len(own_paths))]),
            generate_frames(min(people[random.integers(len(people))].glob("*.jpg"))))


def list_creators(arguments: argparse.Namespace) -> Iterator[tuple[Path, SourceFactory]]:
    if arguments.photograph:
        own, other = (itertools.chain.from_iterable(map(read_frames, itertools.repeat(path)))
                      for path in arguments.inputs)
        yield from [(arguments.photograph, lambda: (own, other))] * arguments.count
        return
    random = numpy.random.default_rng(1)
    for photograph, own_paths in list_lfw_creators(arguments):
        people = [person for person in arguments.inputs if person != photograph.parent]
        yield photograph, lambda: create_lfw_sources(random, own_paths, people)


def generate_transitions(create_sources: SourceFactory, labels: list[tuple[str, float]]) -> Frames:
    """Append the direction and the stranger's share of each frame to `labels`."""
    for length in TRANSITION_FRAME_COUNTS:
        shares = [("from", min(1, 1 - step / length)) for step in range(1 - STRANGER_FRAME_COUNT, length)]
        shares += [("to", min(1, max(0, step / length)))
                   for step in range(1 - CREATOR_FRAME_COUNT, length + STRANGER_FRAME_COUNT)]
        labels += shares
        for (_, share), own, other in zip(shares, *create_sources()):
            yield cv2.addWeighted(own, 1 - share, other, share, 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", nargs="+", type=Path,
                        help="LFW's people; or with --photograph, 720p videos of the creator and a stranger")
    parser.add_argument("--photograph", type=Path, help="The creator's")
    parser.add_argument("--count", type=int, default=30, help="Of creators, or of repetitions for videos")
    parser.add_argument("--directory", type=Path, default=SOURCE_DIRECTORY / "build/footage")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    cv2.setNumThreads(1)
    clip_path = arguments.directory / "transitions.mp4"
    outcomes = collections.defaultdict(list)
    for photograph, create_sources in list_creators(arguments):
        labels: list[tuple[str, float]] = []
        write_frames(clip_path, generate_transitions(create_sources, labels))
        records = replay_clip("creator_only", clip_path, photograph)
        for (direction, share), record in zip(labels, records, strict=True):
            limit = max(limit for limit in SHARE_LIMITS if limit <= round(100 * share))
            outcomes[direction, limit].append(bool(record["shown"]))
    for (direction, limit), are_shown in sorted(outcomes.items()):
        print(f"{direction} a stranger, from {limit}%: {sum(are_shown)} of {len(are_shown)} frames shown")


if __name__ == "__main__":
    main()
