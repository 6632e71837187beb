#!/usr/bin/python3
"""Counts exposed faces of LFW that are rolled, cut by the bottom edge, or next to the creator's head.

Each is shown for one frame, so no held cover helps. It needs what footage.py needs.
"""
import argparse
from collections.abc import Iterator
from pathlib import Path

import cv2
import numpy

from footage import LFW_FACE_SIZE, LFW_SIDE, MAX_HIDDEN_SHARE, Tally, can_enroll, relay_clip
from footage_labels import GAP_FRAME_COUNT, HEIGHT, WIDTH, Face, Labels, write_frames
from local_cluster import SOURCE_DIRECTORY

CUT_OUT_SCALE = 1.3
CREATOR_WIDTH = 180


class Scene:
    def __init__(self) -> None:
        self.image = numpy.full((HEIGHT, WIDTH, 3), 120, numpy.uint8)
        self.owners = numpy.zeros((HEIGHT, WIDTH), numpy.uint8)  # The number of the face at each pixel, or 0.
        self.faces: list[Face] = []

    def draw_head(self, path: Path, center: tuple[float, float], width: float, degrees: float,
                  group: str) -> None:
        """A head with an empty `group` is the creator's."""
        size = numpy.multiply(LFW_FACE_SIZE, width / LFW_FACE_SIZE[0])
        photograph = cv2.GaussianBlur(cv2.imread(str(path)), (0, 0), max(0.1, 0.4 * LFW_FACE_SIZE[0] / width))
        transform = cv2.getRotationMatrix2D((LFW_SIDE / 2,) * 2, -degrees, width / LFW_FACE_SIZE[0])
        transform[:, 2] += numpy.subtract(center, LFW_SIDE / 2)
        ellipse = (center, tuple(size * CUT_OUT_SCALE), degrees)
        head = cv2.ellipse(numpy.zeros_like(self.owners), ellipse, 1, cv2.FILLED)
        cv2.copyTo(cv2.warpAffine(photograph, transform, (WIDTH, HEIGHT)), head, self.image)
        self.owners[head > 0] = 0
        if group:
            left, top = numpy.subtract(center, size / 2)
            self.faces.append(Face(left, top, size[0], size[1], group))
            cv2.ellipse(self.owners, (center, tuple(size), degrees), len(self.faces), cv2.FILLED)


def draw_scene(kind: str, random: numpy.random.Generator, paths: list[Path], creator_path: Path) -> Scene:
    scene = Scene()
    columns = [WIDTH * (index + 0.5) / 4 for index in range(4)]
    others = iter(paths[index] for index in random.integers(len(paths), size=8))
    if kind == "rolled":
        low, high = [(32, 48), (48, 96), (96, 500), (96, 500), (96, 500), (96, 500)][random.integers(6)]
        for x in columns if high < 100 else [WIDTH / 2]:
            scene.draw_head(next(others), (x, random.uniform(300, 420)), random.uniform(low, high),
                            random.uniform(45, 315), f"from {low} pixels")
    elif kind == "cut":
        for x in columns:
            width, offset = random.uniform(48, 200), random.uniform(-0.5, 0.3)
            scene.draw_head(next(others), (x, HEIGHT + offset * width), width, 0,
                            "under half visible" if offset > 0 else "over half visible")
    else:
        width, angle = random.uniform(40, 180), random.uniform(0, 2 * numpy.pi)
        distance = random.uniform(0.55, 0.9) * CREATOR_WIDTH
        center = (WIDTH / 2 + distance * numpy.cos(angle), HEIGHT / 2 + 1.3 * distance * numpy.sin(angle))
        layers = [(next(others), center, width, 0, kind),
                  (creator_path, (WIDTH / 2, HEIGHT / 2), CREATOR_WIDTH, 0, "")]
        for layer in layers if kind == "behind" else layers[::-1]:
            scene.draw_head(*layer)
    return scene


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["rolled", "cut", "behind", "in-front"])
    parser.add_argument("people", nargs="+", type=Path, help="Directories of LFW")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="strangers")
    parser.add_argument("--count", type=int, default=200, help="Of pictures")
    parser.add_argument("--directory", type=Path, default=SOURCE_DIRECTORY / "build/footage")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    cv2.setNumThreads(1)
    paths = [min(person.glob("*.jpg")) for person in arguments.people]
    creator_path = next(filter(can_enroll, paths))
    paths.remove(creator_path)
    random = numpy.random.default_rng(1)
    gap = Scene()
    if arguments.kind in ("behind", "in-front"):
        gap.draw_head(creator_path, (WIDTH / 2, HEIGHT / 2), CREATOR_WIDTH, 0, "")
    labels: Labels = {}
    owners = []

    def generate_frames() -> Iterator[numpy.ndarray]:
        for index in range(arguments.count):
            scene = draw_scene(arguments.kind, random, paths, creator_path)
            labels[index * (GAP_FRAME_COUNT + 1) + GAP_FRAME_COUNT] = scene.faces
            owners.append(scene.owners)
            yield from [gap.image] * GAP_FRAME_COUNT + [scene.image]

    clip_path = arguments.directory / f"{arguments.kind}-{arguments.policy}.mp4"
    write_frames(clip_path, generate_frames())
    tally = Tally()
    frames = relay_clip(arguments.policy, creator_path, clip_path, labels)
    for frame, numbers in zip(frames, owners, strict=True):
        for number, face in enumerate(frame.faces, 1):
            area = numpy.pi / 4 * face.width * face.height
            visible_share = frame.is_visible[numbers == number].sum() / area
            tally.add_case([face.pose], visible_share > MAX_HIDDEN_SHARE, frame, face)
    tally.print_report("exposed", clip_path.with_suffix(".exposed.png"))


if __name__ == "__main__":
    main()
