"""720p clips of real footage, and the faces in them. No label comes from the product's detector."""
import json
import math
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

import cv2
import numpy

WIDTH, HEIGHT, FRAME_RATE = 1280, 720, 30
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-y"]
TO_BT709 = "out_color_matrix=bt709:out_range=tv"
ENCODER_OPTIONS = ["-pix_fmt", "yuv420p", "-colorspace", "bt709", "-preset", "veryfast", "-crf", "18"]
LABEL_INTERVAL = 5  # In frames.
MIN_LABEL_SCORE = 0.5
# More than the frames for which the relay holds a cover, so one photograph does not hide faces of the next.
GAP_FRAME_COUNT = 11


@dataclass
class Face:
    left: float
    top: float
    width: float
    height: float
    pose: str
    condition: str = "any"

    @property
    def center(self) -> tuple[float, float]:
        return self.left + self.width / 2, self.top + self.height / 2


Labels = dict[int, list[Face]]  # By frame index.


def read_frames(path: Path, first_index: int = 0, interval: int = 1) -> Iterator[numpy.ndarray]:
    """Yield every `interval`-th frame of a 720p clip as BGR, starting at `first_index`."""
    selection = f"select='gte(n,{first_index})*not(mod(n-{first_index},{interval}))'"
    command = [*FFMPEG, "-i", str(path), "-vf", selection,
               "-fps_mode", "passthrough", "-pix_fmt", "bgr24", "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as decoder:
        assert decoder.stdout
        while samples := decoder.stdout.read(WIDTH * HEIGHT * 3):
            yield numpy.frombuffer(samples, numpy.uint8).reshape(HEIGHT, WIDTH, 3)


def write_frames(path: Path, frames: Iterable[numpy.ndarray]) -> None:
    command = ["ffmpeg", "-v", "error", "-y", "-f", "rawvideo", "-pix_fmt", "bgr24",
               "-s", f"{WIDTH}x{HEIGHT}", "-r", str(FRAME_RATE), "-i", "-", "-vf", f"scale={TO_BT709}",
               *ENCODER_OPTIONS, str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as encoder:
        assert encoder.stdin
        for frame in frames:
            encoder.stdin.write(frame.tobytes())
    if encoder.returncode:
        raise SystemExit(f"ffmpeg exited with {encoder.returncode} while it wrote {path}")


def classify_pose(landmarks: numpy.ndarray) -> str:
    """`landmarks` has x and y of the eyes, the tip of the nose and the corners of the mouth."""
    eye_line = landmarks[1] - landmarks[0]
    eye_center, mouth_center = landmarks[:2].mean(axis=0), landmarks[3:].mean(axis=0)
    axis = mouth_center - eye_center
    # The nose's distance from the face's axis, in eye distances. It is 0.25 at a yaw of about 25 degrees.
    nose_offset = numpy.cross(axis, landmarks[2] - eye_center) / math.hypot(*axis) / math.hypot(*eye_line)
    if abs(nose_offset) > 0.6 or math.hypot(*eye_line) < 0.5 * math.hypot(*axis):
        return "profile"
    if abs(nose_offset) > 0.25:
        return "turned"
    return "tilted" if abs(math.degrees(math.atan2(axis[0], axis[1]))) > 20 else "frontal"


def locate_faces(network: "cv2.dnn.Net", frame: numpy.ndarray) -> list[Face]:
    """Run CenterFace, whose outputs have one cell for 4 x 4 pixels."""
    padded = numpy.pad(frame, ((0, -HEIGHT % 32), (0, 0), (0, 0)))
    network.setInput(cv2.dnn.blobFromImage(padded, swapRB=True))
    ((scores,),), (sizes,), (offsets,), (points,) = network.forward(["537", "538", "539", "540"])
    is_peak = (scores >= MIN_LABEL_SCORE) & (scores == cv2.dilate(scores, numpy.ones((7, 7))))
    faces = []
    for row, column in numpy.argwhere(is_peak):
        size = 4 * numpy.exp(sizes[::-1, row, column])
        corner = 4 * (offsets[::-1, row, column] + (column + 0.5, row + 0.5)) - size / 2
        left, top, width, height = map(float, (*corner, *size))
        pose = classify_pose(points[:, row, column].reshape(5, 2)[:, ::-1] * size)
        faces.append(Face(left, top, width, height, pose))
    return faces


def prepare_video(source: Path, centerface_path: Path, directory: Path) -> tuple[Path, Labels]:
    """Return a clip with every frame of `source`, at FRAME_RATE. `directory` caches it and its labels."""
    clip_path, label_path = directory / f"{source.stem}.mp4", directory / f"{source.stem}.json"
    if not label_path.exists():
        filters = (f"scale={WIDTH}:{HEIGHT}:force_original_aspect_ratio=decrease:{TO_BT709},"
                   f"pad={WIDTH}:{HEIGHT}:-1:-1,setsar=1")
        subprocess.run([*FFMPEG, "-r", str(FRAME_RATE), "-i", str(source), "-an", "-vf", filters,
                        *ENCODER_OPTIONS, str(clip_path)], check=True)
        network = cv2.dnn.readNetFromONNX(str(centerface_path))
        label_path.write_text(json.dumps({
            index * LABEL_INTERVAL: [asdict(face) for face in locate_faces(network, frame)]
            for index, frame in enumerate(read_frames(clip_path, 0, LABEL_INTERVAL))}))
    return clip_path, {int(index): [Face(**face) for face in faces]
                       for index, faces in json.loads(label_path.read_text()).items()}


def read_wider_photographs(paths: list[Path],
                           annotation_path: Path) -> Iterator[tuple[numpy.ndarray, list[Face]]]:
    """Yield each photograph of WIDER FACE, fitted into 720p, with its annotated faces."""
    lines = annotation_path.read_text().splitlines()
    line_indices = {Path(line).name: index for index, line in enumerate(lines) if line.endswith(".jpg")}
    for path in paths:
        photograph = cv2.imread(str(path))
        factor = min(WIDTH / photograph.shape[1], HEIGHT / photograph.shape[0])
        scaled = cv2.resize(photograph, None, fx=factor, fy=factor,
                            interpolation=cv2.INTER_AREA if factor < 1 else cv2.INTER_CUBIC)
        frame = numpy.zeros((HEIGHT, WIDTH, 3), numpy.uint8)
        frame[:scaled.shape[0], :scaled.shape[1]] = scaled
        start = line_indices[path.name] + 2
        faces = []
        for line in lines[start:start + int(lines[start - 1])]:
            *box, blur, _, _, is_invalid, occlusion, is_atypical = map(int, line.split())
            left, top, width, height = (factor * value for value in box)
            condition = ("over 30% occluded" if occlusion == 2 else "heavily blurred" if blur == 2
                         else "partly occluded" if occlusion else "unoccluded")
            if not is_invalid:
                pose = "atypical" if is_atypical else "typical"
                faces.append(Face(left, top, width, height, pose, condition))
        yield frame, faces


def prepare_photographs(paths: list[Path], annotation_path: Path, directory: Path) -> tuple[Path, Labels]:
    """Return a clip that shows each photograph for one frame, after GAP_FRAME_COUNT black frames."""
    labels: Labels = {}

    def generate_frames() -> Iterator[numpy.ndarray]:
        for frame, faces in read_wider_photographs(paths, annotation_path):
            yield from [numpy.zeros_like(frame)] * GAP_FRAME_COUNT
            labels[len(labels) * (GAP_FRAME_COUNT + 1) + GAP_FRAME_COUNT] = faces
            yield frame

    write_frames(directory / "photographs.mp4", generate_frames())
    return directory / "photographs.mp4", labels
