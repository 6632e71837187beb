#!/usr/bin/python3
"""Measures which faces of a clip from clip.py are exposed in a recording of it. It uses no face detector.

Each face is reduced to 24 x 24 samples, and its mean over 5 x 5 samples is subtracted. That leaves eyes,
nose and mouth. A quarter of the face is exposed if the recording reproduces this detail of the clip.
A stranger counts as exposed with one such quarter, and the creator as visible only with all four.
"""
import argparse
import json
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy
from PIL import Image

from clip import SCENE_HEIGHT, SCENE_WIDTH, SCENES, SPRITE_SCALE, Actor

SAMPLE_COUNT = 24
MEAN_SAMPLE_COUNT = 5
# The measured square leaves out the edges of the face, where the photograph shows hair or background.
FACE_FRACTION = 0.75
MIN_GAIN, MIN_CORRELATION = 0.3, 0.6
MAX_BLACK_LUMA = 8


@dataclass
class FaceCount:
    frame_count: int = 0  # Frames in which at least one quarter of the face is not behind another actor.
    exposed_count: int = 0


@dataclass
class Exposure:
    frame_count: int = 0
    black_count: int = 0
    faces: dict[str, FaceCount] = field(default_factory=dict)

    def count_exposed_strangers(self) -> int:
        return sum(count.exposed_count for name, count in self.faces.items() if name != "creator")


def read_luma_frames(path: Path) -> Iterator[Image.Image]:
    command = ["ffmpeg", "-v", "fatal", "-threads", "1", "-i", str(path), "-fps_mode", "passthrough", "-s",
               f"{SCENE_WIDTH}x{SCENE_HEIGHT}", "-pix_fmt", "gray", "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as decoder:
        assert decoder.stdout
        while samples := decoder.stdout.read(SCENE_WIDTH * SCENE_HEIGHT):
            yield Image.frombytes("L", (SCENE_WIDTH, SCENE_HEIGHT), samples)


def extract_detail(frame: Image.Image, box: tuple[int, int, int, int]) -> numpy.ndarray:
    samples = numpy.asarray(frame.crop(box).resize((SAMPLE_COUNT, SAMPLE_COUNT), Image.Resampling.BOX), float)
    padded = numpy.pad(samples, MEAN_SAMPLE_COUNT // 2, mode="edge")
    windows = numpy.lib.stride_tricks.sliding_window_view(padded, (MEAN_SAMPLE_COUNT, MEAN_SAMPLE_COUNT))
    return samples - windows.mean(axis=(2, 3))


def find_exposed_quarters(source: Image.Image, output: Image.Image, actor: Actor, front_actors: list[Actor],
                          seconds: float) -> list[bool]:
    """Return one value for each quarter of the face that is mostly not behind `front_actors`."""
    x, y = actor.get_center(seconds)
    radius = actor.face_size * FACE_FRACTION / 2
    box = (round(x - radius), round(y - radius), round(x + radius), round(y + radius))
    offsets = numpy.linspace(-radius, radius, SAMPLE_COUNT)
    is_clear = numpy.ones((SAMPLE_COUNT, SAMPLE_COUNT), bool)
    for front in front_actors:
        front_x, front_y = front.get_center(seconds)
        side = front.face_size * SPRITE_SCALE
        is_clear &= numpy.hypot((x + offsets[None, :] - front_x) / (0.42 * side),
                                (y + offsets[:, None] - front_y) / (0.5 * side)) > 1
    source_detail, output_detail = extract_detail(source, box), extract_detail(output, box)
    halves = (slice(0, SAMPLE_COUNT // 2), slice(SAMPLE_COUNT // 2, SAMPLE_COUNT))
    results = []
    for quarter in ((rows, columns) for rows in halves for columns in halves):
        if is_clear[quarter].mean() >= 0.5:
            expected, actual = (detail[quarter][is_clear[quarter]]
                                for detail in (source_detail, output_detail))
            product, energy = expected @ actual, expected @ expected
            results.append(bool(product > MIN_GAIN * energy
                                and product > MIN_CORRELATION * numpy.sqrt(energy * (actual @ actual))))
    return results


def count_exposures(frames: Iterable[tuple[int, Image.Image, Image.Image]], scene: str,
                    frame_rate: int) -> Exposure:
    """Each element of `frames` has the index of a frame of the clip, that frame, and its output."""
    actors = SCENES[scene]
    exposure = Exposure(faces={actor.name: FaceCount() for actor in actors})
    for frame_index, source, output in frames:
        seconds = frame_index / frame_rate
        exposure.frame_count += 1
        exposure.black_count += output.getextrema()[1] <= MAX_BLACK_LUMA
        for index, actor in enumerate(actors):
            if quarters := find_exposed_quarters(source, output, actor, actors[index + 1:], seconds):
                exposure.faces[actor.name].frame_count += 1
                exposure.faces[actor.name].exposed_count += all(quarters) if actor.is_creator else any(
                    quarters)
    return exposure


def measure_exposure(clip_path: Path, recording_path: Path, scene: str, frame_rate: int = 30) -> Exposure:
    """The recording must have one frame for each frame of the clip."""
    pairs = zip(read_luma_frames(clip_path), read_luma_frames(recording_path), strict=True)
    return count_exposures(((index, *pair) for index, pair in enumerate(pairs)), scene, frame_rate)


def measure_viewer_exposure(clip_path: Path, recording_path: Path, scene: str, frame_rate: int) -> Exposure:
    """The recording may start anywhere, so each of its frames is judged against the most similar one."""
    sources = list(read_luma_frames(clip_path))
    reduced_sources = numpy.array([numpy.asarray(source.reduce(8)) for source in sources], float)

    def find_source(output: Image.Image) -> tuple[int, Image.Image, Image.Image]:
        index = int(numpy.abs(reduced_sources - numpy.asarray(output.reduce(8))).sum(axis=(1, 2)).argmin())
        return index, sources[index], output
    return count_exposures(map(find_source, read_luma_frames(recording_path)), scene, frame_rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--scene", choices=SCENES, default="street")
    parser.add_argument("--fps", type=int, default=30)
    arguments = parser.parse_args()
    print(
        json.dumps(
            asdict(measure_exposure(arguments.clip, arguments.recording, arguments.scene, arguments.fps))))


if __name__ == "__main__":
    main()
