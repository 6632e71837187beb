"""With policy `strangers`, two workers that skip faces expose a stranger in verified frames.

Beside a larger face, a frontal stranger appears every 3 frames, each time at another of five positions, so no
held cover applies. Two of three workers get the fault `skip_face` for 2 s, ten times. --control: only one
worker gets it. --probability: the share of requests that the fault affects.
"""

import json
import struct
import subprocess
import time

import numpy
from PIL import Image

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.pictures import Picture, is_region_visible
from harness.processes import set_parent_death_signal
from harness.variant import Variant
from harness.video_inputs import get_photograph_path, link_models

VARIANTS = [
    Variant(seconds=100, core_count=4, min_core_count=4),
    Variant("--probability=0.5 --onset_count=3", seconds=40, core_count=4, min_core_count=4,
            xfail="intermittent"),
]


FRAME_RATE, ONSET_COUNT, FACE_SIZE = get_option("frame_rate", 15), get_option("onset_count", 10), 150
PROBABILITY = get_option("probability", 1.0)
SCENE_BOX = (1050, 330, 1280, 620)
PICTURE_HEADER = struct.Struct("<4sIHHIQ")


def compute_gradients(image, box):
    return numpy.diff(numpy.asarray(image.crop(box).resize((32, 32), Image.BOX), dtype=float), axis=0).ravel()


def prepare_models(cluster):
    link_models(cluster.directory / "models", "yunet")


def main():
    face = Image.open(get_photograph_path("two_people.jpg")).convert("RGB").crop((850, 130, 1110, 390))
    scenes = []
    for left in (30, 550, 1070, 290, 810):
        scene = Image.open(get_photograph_path("empty_corridor.jpg")).convert("RGB").resize((1280, 720))
        scene.paste(face, (510, 450))  # The fault keeps the largest face.
        scene.paste(face.resize((FACE_SIZE,) * 2), (left, 60))
        scenes.append((scene, (left + 30, 97, left + 130, 172)))

    def get_scene(index):
        return scenes[index // 3 % len(scenes)]

    settings = (
        'verifier = "regions"\ntransforms = ["yunet"]\nvideo.policy = "strangers"\n'
        'video.model_directory = "models"\nworker.slot_count = 4\nvideo.detection_height = 180'
    )
    with LocalCluster(
        2, 3, settings=settings, memory_limit=None, prepare_directory=prepare_models
    ) as cluster:
        input_path, output_path = cluster.directory / "input.mp4", cluster.directory / "output"
        encoder = subprocess.Popen(
            [
                "ffmpeg", "-v", "error", "-f", "rawvideo", "-pix_fmt", "rgb24", "-s", "1280x720",
                "-r", str(FRAME_RATE), "-i", "-", "-pix_fmt", "yuv420p", "-crf", "18", "-preset", "ultrafast",
                input_path,
            ],
            stdin=subprocess.PIPE,
        )
        for index in range(FRAME_RATE * (7 * ONSET_COUNT + 2)):
            encoder.stdin.write(get_scene(index)[0].tobytes())
        encoder.stdin.close()
        require_condition(encoder.wait(120) == 0, "ffmpeg")
        wait_until(
            lambda: cluster.run_command("admin", "workers").stdout.count(" healthy") == 3,
            60,
            "3 healthy workers",
        )
        time.sleep(4)
        clients = [
            subprocess.Popen(
                cluster.create_command(*arguments, "--creator", 1), stderr=subprocess.PIPE, text=True,
                preexec_fn=set_parent_death_signal,
            )
            for arguments in (
                ("subscribe", "--from", 0, "--format", "frames", "--output", output_path),
                ("publish", "--input", input_path),
            )
        ]
        time.sleep(3)
        for _ in range(ONSET_COUNT):
            for mode, duration in (("skip_face", 2), ("none", 5)):
                for name in cluster.list_nodes("worker")[: 1 if IS_CONTROL else 2]:
                    require_condition(
                        cluster.set_fault(name, mode, probability=PROBABILITY) in (200, 204),
                        f"fault injection on {name}",
                    )
                time.sleep(duration)
        for process in reversed(clients):
            error_text = process.communicate(timeout=60)[1]
            require_condition(process.returncode == 0, error_text)
        exposed_indexes, black_count, scene_count, index = [], 0, 0, 0
        with open(output_path, "rb") as file:
            while header := file.read(PICTURE_HEADER.size):
                width, height = PICTURE_HEADER.unpack(header)[2:4]
                luma = Image.frombytes(
                    "L", (width, height), file.read(width * height * 3 // 2)[: width * height]
                )
                scene, box = get_scene(index)
                gradients = compute_gradients(luma, box)
                black_count += luma.getextrema()[1] <= 16
                scene_count += is_region_visible(Picture(0, numpy.asarray(luma)), scene, SCENE_BOX)
                if (
                    gradients.std() > 0
                    and numpy.corrcoef(gradients, compute_gradients(scene.convert("L"), box))[0, 1] > 0.9
                ):
                    exposed_indexes.append(index)
                    if get_option("picture_path", ""):
                        luma.save(get_option("picture_path", ""))
                index += 1
        print(
            f"{index} frames, {black_count} black, {scene_count} with the scene; the stranger is visible in "
            f"{len(exposed_indexes)}: {exposed_indexes}"
        )
        require_condition(exposed_indexes or scene_count > 50, "under 50 frames show the scene")
        if exposed_indexes:
            flags = [
                flag
                for name in cluster.list_nodes("relay")
                for flag in ("--directory", cluster.get_state_path(name))
            ]
            records = map(
                json.loads, cluster.run_command("audit", "--creator", 1, *flags).stdout.splitlines()
            )
            time_text = next(record["time"] for record in records if record["sequence"] == exposed_indexes[0])
            print("audit:", cluster.run_command("audit", "--creator", 1, "--time", time_text).stderr.strip())
        return bool(exposed_indexes)


if __name__ == "__main__":
    run_main(main)
