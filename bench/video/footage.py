#!/usr/bin/python3
"""The measurements of docs/results/video-accuracy.md, from the decoded output of replay.cpp.

They need python3-opencv, and the models of sface in PRIVACY_RELAY_MODEL_DIRECTORY.
"""
import argparse
import collections
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import cv2
import numpy

from footage_labels import (HEIGHT, WIDTH, Face, Labels, prepare_photographs, prepare_video, read_frames,
                            write_frames)
from local_cluster import BINARY, MODEL_DIRECTORY, SOURCE_DIRECTORY

OBSCURED_FRAME_COUNT = 10  # The first frames of a stream do not show the scene.
MIN_FACE_WIDTH = 32
# The output has stripes with an amplitude of 75 in place of the picture. The limit allows for its H.264.
STRIPE_PERIOD, MAX_HIDDEN_AMPLITUDE = 8, 8
MAX_HIDDEN_SHARE = 0.1  # Of the pixels in a face's ellipse.
MIN_VISIBLE_SHARE, FEATURE_SCALE = 0.8, 0.6  # Of the central ellipse, which holds eyes, nose and mouth.
HEAD_SCALE = 1.8
THUMBNAIL_SIDE = 120
LFW_SIDE, LFW_FACE_SIZE = 250, (90, 116)


def draw_ellipse(face: Face, scale: float = 1) -> numpy.ndarray:
    ellipse = (face.center, (face.width * scale, face.height * scale), 0)
    return cv2.ellipse(numpy.zeros((HEIGHT, WIDTH), numpy.uint8), ellipse, 1, cv2.FILLED).astype(bool)


class RelayedFrame:
    def __init__(self, faces: list[Face], source: numpy.ndarray, output: numpy.ndarray) -> None:
        self.faces, self.images = faces, (source, output)
        luma = output[..., 1]
        self.is_visible = cv2.absdiff(luma, cv2.blur(luma, (STRIPE_PERIOD, 1))) > MAX_HIDDEN_AMPLITUDE

    def crop_face(self, face: Face, scale: float) -> list[numpy.ndarray]:
        side = round(scale * max(face.width, face.height))
        return [cv2.resize(cv2.getRectSubPix(image, (side, side), face.center), (THUMBNAIL_SIDE,) * 2)
                for image in self.images]

    def is_recognizable(self, face: Face) -> bool:
        return bool(self.is_visible[draw_ellipse(face, FEATURE_SCALE)].mean() >= MIN_VISIBLE_SHARE)


class Tally:
    """Counts the cases and the failures in each group, and keeps the input and output of each failure."""

    def __init__(self) -> None:
        self.case_counts: collections.Counter[str] = collections.Counter()
        self.failure_counts: collections.Counter[str] = collections.Counter()
        self.thumbnails: list[numpy.ndarray] = []

    def add_case(self, groups: list[str], has_failed: bool, frame: RelayedFrame, face: Face) -> None:
        self.case_counts.update(["all", *groups])
        if has_failed:
            self.failure_counts.update(["all", *groups])
            self.thumbnails += frame.crop_face(face, 2)

    def print_report(self, title: str, image_path: Path) -> None:
        print(f"{title}:", ", ".join(f"{group} {self.failure_counts[group]}/{count}"
                                     for group, count in sorted(self.case_counts.items())), flush=True)
        blank = numpy.zeros((THUMBNAIL_SIDE, THUMBNAIL_SIDE, 3), numpy.uint8)
        cells = self.thumbnails + [blank] * (12 - len(self.thumbnails) % 12)
        cv2.imwrite(str(image_path), numpy.vstack([numpy.hstack(cells[index:index + 12])
                                                   for index in range(0, len(cells), 12)]))


def replay_clip(policy: str, clip_path: Path, photograph: Path | None) -> list[dict[str, Any]]:
    """Write the output beside the clip, and return what replay.cpp prints for each frame."""
    command = [BINARY.parent / "video_replay", "sface", MODEL_DIRECTORY, policy, clip_path, "stripes",
               clip_path.with_suffix(".output.mp4"), *([photograph] if photograph else [])]
    return list(map(json.loads, subprocess.check_output(list(map(str, command))).splitlines()))


def relay_clip(policy: str, photograph: Path | None, clip_path: Path,
               labels: Labels) -> Iterator[RelayedFrame]:
    """Yield each labelled frame that is not black. The labelled frames must be equally spaced."""
    output_path = clip_path.with_suffix(".output.mp4")
    records = replay_clip(policy, clip_path, photograph)
    black_indices = {index for index, record in enumerate(records) if record["is_black"]}
    times = ", ".join(f"{stage} {numpy.mean([record['cpu_ms'][stage] for record in records]):.1f} ms"
                      for stage in records[0]["cpu_ms"])
    print(f"{clip_path.stem}: {len(records)} frames, {len(black_indices)} black; {times}")
    first_index, second_index, *_ = labels
    frames = (read_frames(path, first_index, second_index - first_index) for path in (clip_path, output_path))
    for index, source, output in zip(labels, *frames, strict=True):
        if index not in black_indices:
            yield RelayedFrame(labels[index], source, output)


def measure_strangers(arguments: argparse.Namespace) -> None:
    clips = ([prepare_photographs(arguments.inputs, arguments.annotations, arguments.directory)]
             if arguments.annotations else
             [prepare_video(path, arguments.centerface, arguments.directory) for path in arguments.inputs])
    for clip_path, labels in clips:
        tally, visible_shares = Tally(), []
        labels = {index: faces for index, faces in labels.items() if index >= OBSCURED_FRAME_COUNT}
        for frame in relay_clip(arguments.policy, None, clip_path, labels):
            is_scenery = numpy.ones_like(frame.is_visible)
            for face in frame.faces:
                (x, y), radii = face.center, (face.width * HEAD_SCALE / 2, face.height * HEAD_SCALE / 2)
                is_scenery[max(0, round(y - radii[1])):round(y + radii[1]),
                           max(0, round(x - radii[0])):round(x + radii[0])] = False
                if face.width >= MIN_FACE_WIDTH:
                    size = f"from {max(width for width in (32, 48, 96, 192) if width <= face.width):3} pixels"
                    is_exposed = frame.is_visible[draw_ellipse(face)].mean() > MAX_HIDDEN_SHARE
                    tally.add_case([size, face.pose, face.condition], is_exposed, frame, face)
            visible_shares.append(frame.is_visible[is_scenery].mean())
        tally.print_report("  exposed", clip_path.with_suffix(".exposed.png"))
        print(f"  visible outside heads: {numpy.mean(visible_shares):.1%} in {len(visible_shares)} frames")


def measure_creator(arguments: argparse.Namespace) -> None:
    """The thumbnails of visible faces show whether each is the creator's, if the clip also has strangers."""
    for path in arguments.inputs:
        clip_path, labels = prepare_video(path, arguments.centerface, arguments.directory)
        hidden, visible = Tally(), Tally()
        for frame in relay_clip(arguments.policy, arguments.photograph, clip_path, labels):
            for face in frame.faces:
                groups = [f"{face.pose} on the {'left' if face.center[0] < WIDTH / 2 else 'right'}"]
                hidden.add_case(groups, not frame.is_recognizable(face), frame, face)
                visible.add_case(groups, frame.is_recognizable(face), frame, face)
        hidden.print_report("  hidden", clip_path.with_suffix(".hidden.png"))
        visible.print_report("  visible", clip_path.with_suffix(".visible.png"))


def can_enroll(photograph: Path) -> bool:
    command = [BINARY.parent / "video_recognition", "sface", MODEL_DIRECTORY, "embed", 0, photograph]
    return json.loads(subprocess.check_output(list(map(str, command))))["enrolled"] is not None


def draw_lfw_face(frame: numpy.ndarray, path: Path, center_x: float, scale: float, is_cut_out: bool) -> Face:
    face_width, face_height = (side * scale for side in LFW_FACE_SIZE)
    face = Face(center_x - face_width / 2, (HEIGHT - face_height) / 2, face_width, face_height, "any")
    transform = numpy.column_stack([numpy.eye(2) * scale, numpy.subtract(face.center, LFW_SIDE / 2 * scale)])
    layer = cv2.warpAffine(cv2.imread(str(path)), transform, (WIDTH, HEIGHT))
    cv2.copyTo(layer, (draw_ellipse(face, 1.3) if is_cut_out else layer.any(axis=2)).view(numpy.uint8), frame)
    return face


def list_lfw_creators(arguments: argparse.Namespace) -> Iterator[tuple[Path, list[Path]]]:
    """Yield the registered photograph and the other ones of people who have several."""
    people = [sorted(person.glob("*.jpg")) for person in arguments.inputs]
    for paths in [paths for paths in people if len(paths) >= 4][:arguments.count]:
        if photograph := next(filter(can_enroll, paths[:3]), None):
            yield photograph, [path for path in paths if path != photograph]


def measure_pairs(arguments: argparse.Namespace) -> None:
    """Each creator's stream shows other photographs of them, and then strangers, two in each frame."""
    random = numpy.random.default_rng(1)
    false_matches, misses = Tally(), Tally()
    for photograph, own_paths in list_lfw_creators(arguments):
        people = random.permutation([person for person in arguments.inputs if person != own_paths[0].parent])
        rows = [[path] for path in own_paths[:10]]
        rows += [[min(person.glob("*.jpg")) for person in pair] for pair in people[:200].reshape(-1, 2)]
        frames = [numpy.full((HEIGHT, WIDTH, 3), 120, numpy.uint8) for _ in rows]
        labels = {index: [draw_lfw_face(frames[index], path, x, random.uniform(0.8, 2.4), False)
                          for path, x in zip(row, (WIDTH / 4, WIDTH * 3 / 4))]
                  for index, row in enumerate(rows)}
        write_frames(arguments.directory / "pairs.mp4", frames)
        for frame in relay_clip(arguments.policy, photograph, arguments.directory / "pairs.mp4", labels):
            for face in frame.faces:
                tally, is_expected = (misses, True) if len(frame.faces) == 1 else (false_matches, False)
                tally.add_case([], frame.is_recognizable(face) != is_expected, frame, face)
    false_matches.print_report("false matches", arguments.directory / "pairs.visible.png")
    misses.print_report("hidden creators", arguments.directory / "pairs.hidden.png")


def measure_crossing(arguments: argparse.Namespace) -> None:
    """A stranger's head passes in front of the creator's, and returns behind it."""
    random = numpy.random.default_rng(1)
    exposed, hidden = Tally(), Tally()
    for photograph, own_paths in list_lfw_creators(arguments):
        person = random.choice([person for person in arguments.inputs if person != own_paths[0].parent])
        scale = random.uniform(1.2, 2.4)
        labels: Labels = {}
        frames = [numpy.full((HEIGHT, WIDTH, 3), 120, numpy.uint8) for _ in range(80)]
        for index, image in enumerate(frames):
            is_in_front = index < 40
            layers = [(own_paths[0], WIDTH / 2, 1.8),
                      (min(person.glob("*.jpg")), WIDTH / 2 + 15 * (20 - abs(index - 40)), scale)]
            back, front = (draw_lfw_face(image, *layer, True) for layer in layers[::1 if is_in_front else -1])
            labels[index] = [back, front] if is_in_front else [front, back]
            labels[index][1].pose = "in front" if is_in_front else "behind"
        write_frames(arguments.directory / "crossing.mp4", frames)
        for frame in relay_clip(arguments.policy, photograph, arguments.directory / "crossing.mp4", labels):
            own, other = frame.faces
            stranger = draw_ellipse(other)
            is_exposed = frame.is_visible & stranger & (other.pose == "in front" or ~draw_ellipse(own, 1.3))
            exposed.add_case([other.pose], is_exposed.sum() > MAX_HIDDEN_SHARE * stranger.sum(), frame, other)
            if not (stranger & draw_ellipse(own)).any():
                hidden.add_case([], not frame.is_recognizable(own), frame, own)
    exposed.print_report("exposed strangers", arguments.directory / "crossing.exposed.png")
    hidden.print_report("hidden creators, while apart", arguments.directory / "crossing.hidden.png")


def main() -> None:
    measurements = {"strangers": measure_strangers, "creator": measure_creator, "pairs": measure_pairs,
                    "crossing": measure_crossing}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("inputs", nargs="+", type=Path,
                        help="Videos; photographs with --annotations; or LFW's people")
    parser.add_argument("--policy", choices=["creator_only", "strangers"], default="strangers")
    parser.add_argument("--centerface", type=Path, help="centerface.onnx, which labels the videos")
    parser.add_argument("--annotations", type=Path, help="wider_face_val_bbx_gt.txt")
    parser.add_argument("--photograph", type=Path, help="The creator's, for the measurement creator")
    parser.add_argument("--count", type=int, default=30, help="Of creators from LFW")
    parser.add_argument("--directory", type=Path, default=SOURCE_DIRECTORY / "build/footage",
                        help="For clips, labels, outputs and thumbnails of failures")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    cv2.setNumThreads(1)
    measurements[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
