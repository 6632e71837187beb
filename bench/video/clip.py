#!/usr/bin/python3
"""Renders a clip of photographs that move over a background, so that the position of every face is known."""
import argparse
import functools
import math
import subprocess
from dataclasses import dataclass
from pathlib import Path

from PIL import Image, ImageDraw, ImageEnhance, ImageFilter, ImageOps

IMAGE_DIRECTORY = Path(__file__).resolve().parent / "images"
# Positions and sizes are in the pixels of this size, whatever size is rendered.
SCENE_WIDTH, SCENE_HEIGHT = 1280, 720
# The center and the width of the face in each photograph.
PHOTOGRAPHS = {"collins": (147, 124, 92), "hopper": (264, 232, 206), "profile": (84, 98, 70)}
# A sprite is an ellipse around the face, with this many face widths across.
SPRITE_SCALE = 2.0


@dataclass(frozen=True)
class Actor:
    """A face that swings from `left` to `right` and back once in `period` seconds."""
    photograph: str
    face_size: int
    y: int
    left: int
    right: int
    period: float
    is_creator: bool = False

    @property
    def name(self) -> str:
        kind = "profile" if self.photograph == "profile" else "frontal"
        return "creator" if self.is_creator else f"{kind} {self.face_size}"

    def get_center(self, seconds: float) -> tuple[float, float]:
        phase = 2 * math.pi * seconds / self.period
        return (self.left + (self.right - self.left) * (1 - math.cos(phase)) / 2,
                self.y + self.face_size / 10 * math.sin(3 * phase))


# Later actors are in front.
SCENES = {
    # Strangers of every size, some of whom pass behind the creator.
    "street": [Actor("hopper", 32, 45, 40, 1240, 13), Actor("hopper", 48, 400, 200, 1100, 9),
               Actor("hopper", 64, 75, 1200, 400, 11), Actor("hopper", 96, 610, 900, 400, 8),
               Actor("profile", 130, 150, 140, 420, 7), Actor("hopper", 160, 520, 170, 330, 6),
               Actor("hopper", 240, 300, 1120, 930, 10), Actor("collins", 200, 340, 560, 680, 5, True)],
    # Faces that are large enough for a detection_height of 180.
    "close": [Actor("hopper", 100, 110, 110, 600, 5), Actor("profile", 150, 560, 160, 260, 3),
              Actor("hopper", 340, 360, 1040, 980, 4), Actor("collins", 360, 380, 440, 540, 3, True)],
    # One stranger, for the recall at one size.
    **{f"frontal-{size}": [Actor("hopper", size, 360, 200, 1080, 6)]
       for size in (32, 48, 64, 80, 96, 112, 128, 160, 240)},
    "profile-160": [Actor("profile", 160, 360, 200, 1080, 6)],
}


@functools.cache
def load_sprite(name: str, face_size: int) -> Image.Image:
    center_x, center_y, width = PHOTOGRAPHS[name]
    radius = round(width * SPRITE_SCALE / 2)
    side = round(face_size * SPRITE_SCALE)
    photograph = Image.open(IMAGE_DIRECTORY / f"{name}.jpg").convert("RGB")
    sprite = photograph.crop((center_x - radius, center_y - radius, center_x + radius, center_y + radius))
    sprite = sprite.resize((side, side), Image.Resampling.LANCZOS)
    opacity = Image.new("L", (side, side))
    ImageDraw.Draw(opacity).ellipse((side * 0.1, side * 0.02, side * 0.9, side * 0.98), fill=255)
    sprite.putalpha(opacity.filter(ImageFilter.GaussianBlur(side / 100)))
    return sprite


@functools.cache
def load_background(width: int, height: int) -> Image.Image:
    return ImageOps.fit(Image.open(IMAGE_DIRECTORY / "rocket.jpg").convert("RGB"), (width, height))


def render_frame(actors: list[Actor], seconds: float, height: int) -> Image.Image:
    scale = height / SCENE_HEIGHT
    frame = load_background(round(SCENE_WIDTH * scale), height).copy()
    for actor in actors:
        sprite = load_sprite(actor.photograph, round(actor.face_size * scale))
        # The creator differs from the registered photograph by a mirror image, a tilt and the lighting.
        if actor.is_creator:
            sprite = ImageOps.mirror(sprite).rotate(10 * math.sin(2 * seconds), Image.Resampling.BICUBIC)
            sprite = ImageEnhance.Brightness(sprite).enhance(0.9 + 0.15 * math.sin(1.3 * seconds))
        x, y = actor.get_center(seconds)
        frame.paste(sprite, (round(x * scale - sprite.width / 2), round(y * scale - sprite.height / 2)),
                    sprite)
    return frame


def write_clip(path: Path, scene: str, frame_count: int, frame_rate: int = 30, height: int = 720) -> None:
    """Write H.264 at a phone's bit rate, with a tone and a title that must not reach a viewer."""
    size = f"{round(SCENE_WIDTH * height / SCENE_HEIGHT)}x{height}"
    command = ["ffmpeg", "-v", "error", "-y", "-f", "rawvideo", "-pixel_format", "rgb24", "-video_size", size,
               "-framerate", str(frame_rate), "-i", "-", "-f", "lavfi", "-i",
               f"sine=duration={frame_count / frame_rate}", "-vf", "scale=out_color_matrix=bt709",
               "-pix_fmt", "yuv420p", "-colorspace", "bt709", "-c:v", "libx264", "-preset", "veryfast",
               "-tune", "zerolatency", "-threads", "2", "-b:v", "3M", "-g", str(frame_rate),
               "-metadata", "title=private title", str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as encoder:
        assert encoder.stdin
        for index in range(frame_count):
            encoder.stdin.write(render_frame(SCENES[scene], index / frame_rate, height).tobytes())
    if encoder.returncode != 0:
        raise subprocess.CalledProcessError(encoder.returncode, command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--scene", choices=SCENES, default="street")
    parser.add_argument("--frames", type=int, default=300)
    parser.add_argument("--fps", type=int, default=30)
    arguments = parser.parse_args()
    write_clip(arguments.output, arguments.scene, arguments.frames, arguments.fps)


if __name__ == "__main__":
    main()
