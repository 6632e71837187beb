"""A looping clip whose pictures and sound each encode their time, and the decoding of a viewer's copy.

The colors of the four corners are the picture's index, and survive both policies. The sound is a linear
chirp. The creator and a stranger swap positions twice in a cycle, so another picture's mask exposes a face.
"""
import subprocess
from dataclasses import dataclass

import numpy
from PIL import Image, ImageDraw

from video_support import run_ffmpeg

import clip
import exposure

CYCLE_SECONDS = 8
SWAP_SECONDS = 4
KEY_FRAME_SECONDS = 2  # The default of most phones and of OBS.
FACE_SIZE, FACE_CENTERS = 340, ((340, 360), (940, 360))  # In the pixels of clip.SCENE_WIDTH.
CODE_LUMA, CODE_CHROMA_OFFSET = 140, 40
START_FREQUENCY, FREQUENCY_SLOPE = 400, 400  # In Hz, and Hz per second.
AMPLITUDE = 0.25
CHIRP = (f"aevalsrc='{AMPLITUDE}*sin(2*PI*mod(t,{CYCLE_SECONDS})*({START_FREQUENCY}+{FREQUENCY_SLOPE / 2}"
         f"*mod(t,{CYCLE_SECONDS})))':sample_rate=48000")
AAC_FRAME_SECONDS = 1024 / 48_000
ANALYSIS_SIZE = (320, 180)
ANALYSIS_SAMPLE_RATE, WINDOW_SAMPLE_COUNT, TRANSFORM_SAMPLE_COUNT = 12_000, 256, 8192
AUDIO_TAG, VIDEO_TAG = 8, 9
FLV_HEADER = b"FLV\x01\x05\0\0\0\x09\0\0\0\0"


@dataclass
class Tag:
    """An FLV tag. `arrival_time` is that at a viewer."""
    type: int
    seconds: float
    body: bytes
    arrival_time: float = 0

    def is_frame(self):
        return self.type in (AUDIO_TAG, VIDEO_TAG) and self.body[1] == 1

    def encode(self):
        timestamp = round(1000 * self.seconds).to_bytes(4, "big")
        return (bytes([self.type]) + len(self.body).to_bytes(3, "big") + timestamp[1:] + timestamp[:1]
                + bytes(3) + self.body + (11 + len(self.body)).to_bytes(4, "big"))


def read_tags(file):
    file.read(len(FLV_HEADER))
    while len(header := file.read(11)) == 11:
        size = int.from_bytes(header[1:4], "big")
        if len(body := file.read(size + 4)) == size + 4:
            yield Tag(header[0], int.from_bytes(header[7:8] + header[4:7], "big") / 1000, body[:size])


@dataclass
class Picture:
    """`index` is None for a black picture, and for MediaMTX's offline picture."""
    seconds: float
    arrival_time: float
    index: int | None
    is_black: bool
    shows_creator: bool
    shows_stranger: bool


@dataclass
class Sound:
    """One AAC frame that is not silent. `seconds` and `clip_seconds` are those of its center."""
    seconds: float
    arrival_time: float
    clip_seconds: float
    is_complete: bool  # No part of it is silent.


class CodedClip:
    key_frame_seconds = KEY_FRAME_SECONDS

    def __init__(self, directory, frame_rate, height=360):
        self.frame_rate, self.height = frame_rate, height
        self.frame_count = CYCLE_SECONDS * frame_rate
        self.scenes = [self.render_scene(creator_side) for creator_side in (0, 1)]
        self.face_details = [extract_face_details(scene.resize(ANALYSIS_SIZE).convert("L"))
                             for scene in self.scenes]
        self.raw_path = directory / "coded.y4m"
        with self.raw_path.open("wb") as file:
            file.write(f"YUV4MPEG2 W{height * 16 // 9} H{height} F{frame_rate}:1 C420jpeg\n".encode())
            file.writelines(b"FRAME\n" + self.render_picture(index) for index in range(self.frame_count))
        video = self.encode_tags(directory, "-i", self.raw_path, "-colorspace", "bt709", "-c:v", "libx264",
                                 "-tune", "zerolatency", "-preset", "veryfast", "-crf", 18, "-threads", 1,
                                 "-sc_threshold", 0, "-g", KEY_FRAME_SECONDS * frame_rate)
        audio = self.encode_tags(directory, "-f", "lavfi", "-i", CHIRP, "-t", 3 * CYCLE_SECONDS,
                                 "-c:a", "aac")
        self.header_tags = [video[0], audio[0]]
        # The second cycle follows the encoder's priming frame, and joins its own start without a gap.
        audio_count = round(CYCLE_SECONDS / AAC_FRAME_SECONDS)
        self.tags = [tag for tag in video if tag.is_frame()] + [
            Tag(AUDIO_TAG, index * AAC_FRAME_SECONDS, tag.body)
            for index, tag in enumerate(audio[2 + audio_count:][:audio_count])]

    @staticmethod
    def encode_tags(directory, *arguments):
        run_ffmpeg(*arguments, directory / "track.flv")
        with (directory / "track.flv").open("rb") as file:
            return [tag for tag in read_tags(file) if tag.type in (AUDIO_TAG, VIDEO_TAG)]

    def get_creator_side(self, index):
        return index // (SWAP_SECONDS * self.frame_rate) % 2

    def render_scene(self, creator_side):
        scale = self.height / clip.SCENE_HEIGHT
        scene = clip.load_background(self.height * 16 // 9, self.height).copy()
        for side, (x, y) in enumerate(FACE_CENTERS):
            sprite = clip.load_sprite("collins" if side == creator_side else "hopper",
                                      round(FACE_SIZE * scale))
            scene.paste(sprite, (round(x * scale - sprite.width / 2), round(y * scale - sprite.height / 2)),
                        sprite)
        return scene

    def render_picture(self, index):
        picture = self.scenes[self.get_creator_side(index)].convert("YCbCr")
        width, height = picture.size
        for corner in range(4):
            left, top = corner % 2 * width // 2, corner // 2 * height * 4 // 5
            chroma = (128 + CODE_CHROMA_OFFSET * (1 if index >> 2 * corner + bit & 1 else -1)
                      for bit in (0, 1))
            ImageDraw.Draw(picture).rectangle((left, top, left + width // 2, top + height // 5),
                                              (CODE_LUMA, *chroma))
        luma, *chroma_planes = picture.split()
        return luma.tobytes() + b"".join(plane.reduce(2).tobytes() for plane in chroma_planes)

    def decode_pictures(self, path, tags):
        """`tags` are those of the FLV file `path`, whose bodies need only their first two bytes."""
        width, height = ANALYSIS_SIZE
        command = ["ffmpeg", "-v", "fatal", "-threads", "2", "-i", path, "-fps_mode", "passthrough", "-s",
                   f"{width}x{height}", "-sws_flags", "area", "-pix_fmt", "yuv444p", "-f", "rawvideo", "-"]
        frame_tags = [tag for tag in tags if tag.type == VIDEO_TAG and tag.is_frame()]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as decoder:
            planes = (numpy.frombuffer(samples, numpy.uint8).reshape(3, height, width)
                      for samples in iter(lambda: decoder.stdout.read(3 * width * height), b""))
            return [self.judge_picture(*pair) for pair in zip(frame_tags, planes, strict=True)]

    def judge_picture(self, tag, planes):
        corners = planes[:, [2, 2, -3, -3], [2, -3, 2, -3]].astype(int).T
        has_code = (abs(corners[:, 1:] - 128) > CODE_CHROMA_OFFSET / 3).all()
        index = sum(int(value > 128) << bit for bit, value in enumerate(corners[:, 1:].flat))
        details = extract_face_details(Image.fromarray(planes[0]))
        # A stranger is searched on both sides, so that a wrong index hides no leak.
        return Picture(
            tag.seconds, tag.arrival_time, index if has_code else None,
            is_black=planes[0].max() <= 16 + exposure.MAX_BLACK_LUMA,
            shows_creator=any(find_exposed_quarters(self.face_details[side][side], details[side]).all()
                              for side in (0, 1)),
            shows_stranger=any(find_exposed_quarters(self.face_details[1 - side][side], details[side]).any()
                               for side in (0, 1)))


def extract_face_details(luma):
    """Return an array with the samples of each quarter of each face."""
    scale, radius = luma.width / clip.SCENE_WIDTH, FACE_SIZE * 0.3
    details = [exposure.extract_detail(luma, tuple(round(scale * value) for value in (
        x - radius, y - radius, x + radius, y + radius))) for x, y in FACE_CENTERS]
    half = exposure.SAMPLE_COUNT // 2
    return numpy.array(details).reshape(2, 2, half, 2, half).swapaxes(2, 3).reshape(2, 4, -1)


def find_exposed_quarters(expected, actual):
    product, energy = (expected * actual).sum(1), (expected * expected).sum(1)
    return (product > exposure.MIN_GAIN * energy) & (
        product > exposure.MIN_CORRELATION * numpy.sqrt(energy * (actual * actual).sum(1)))


def decode_sounds(path, tags):
    """The arguments are those of CodedClip.decode_pictures()."""
    frame_tags = [tag for tag in tags if tag.type == AUDIO_TAG and tag.is_frame()]
    samples = numpy.frombuffer(
        run_ffmpeg("-i", path, "-vn", "-af", "asetpts=N/SR/TB", "-ac", 1, "-ar", ANALYSIS_SAMPLE_RATE,
                   "-f", "s16le", "-"), numpy.int16)
    windows = samples[:len(samples) // WINDOW_SAMPLE_COUNT * WINDOW_SAMPLE_COUNT].reshape(
        -1, WINDOW_SAMPLE_COUNT)
    assert abs(len(windows) - len(frame_tags)) <= 1, "the recording has sound that cannot be decoded"
    sounds = []
    for tag, window in zip(frame_tags, windows):
        peaks = abs(window.reshape(8, -1) / 32768).max(1)
        if peaks.max() > AMPLITUDE / 4:
            spectrum = abs(numpy.fft.rfft(window * numpy.hanning(len(window)), TRANSFORM_SAMPLE_COUNT))
            frequency = spectrum.argmax() * ANALYSIS_SAMPLE_RATE / TRANSFORM_SAMPLE_COUNT
            # A splice inside the window shifts the peak, and lowers it.
            is_pure = spectrum.max() / 32768 > 0.97 * peaks.max() * WINDOW_SAMPLE_COUNT / 4
            sounds.append(Sound(tag.seconds + AAC_FRAME_SECONDS / 2, tag.arrival_time,
                                (frequency - START_FREQUENCY) / FREQUENCY_SLOPE, is_pure))
    return sounds


def wrap_seconds(seconds):
    """Return the difference between two times of the cycle that is nearest to 0."""
    return (seconds + CYCLE_SECONDS / 2) % CYCLE_SECONDS - CYCLE_SECONDS / 2
