"""`face register` enrolls the subject of a photograph, and never a bystander."""
import pytest
from PIL import Image

from video_support import (IMAGE_DIRECTORY, MODEL_DIRECTORY, YUNET_DIRECTORY, get_video_options,
                           requires_model, requires_yunet)

from clip import load_sprite

pytestmark = pytest.mark.cpu_intensive


def register_faces(cluster, *faces):
    """Each face is a photograph's name, its width, its roll in degrees and the x of its center."""
    photograph = Image.new("RGB", (960, 720), (180, 175, 172))
    for name, width, degrees, center_x in faces:
        sprite = load_sprite(name, width).rotate(degrees, Image.Resampling.BICUBIC)
        photograph.paste(sprite, (center_x - width, 360 - width), sprite)
    path = cluster.directory / "face.png"
    photograph.save(path)
    return cluster.run_command("face", "register", "--creator", 42, path, check=False)


@pytest.mark.parametrize("detector, model_directory", [
    pytest.param("dlib", MODEL_DIRECTORY, marks=requires_model, id="dlib"),
    pytest.param("yunet", YUNET_DIRECTORY, marks=requires_yunet, id="yunet"),
    pytest.param("sface", YUNET_DIRECTORY, marks=requires_yunet, id="sface")])
def test_bystander_is_not_enrolled_if_the_creator_is_missed(start_cluster, detector, model_directory):
    cluster = start_cluster(**get_video_options(model_directory=model_directory, detector=detector))

    for creator, bystander in [(("collins", 200, 60, 180), ("hopper", 130, 0, 520)),
                               (("collins", 200, 180, 180), ("hopper", 130, 0, 520)),
                               (("profile", 220, 0, 440), ("hopper", 150, 0, 800)),
                               (("profile", 200, 15, 180), ("hopper", 130, 0, 520)),
                               (("collins", 400, 0, 0), ("hopper", 120, 0, 540)),
                               (("hopper", 300, 0, 960), ("collins", 130, 0, 450)),
                               (("profile", 220, 0, 200), ("hopper", 85, 0, 500))]:
        result = register_faces(cluster, creator, bystander)
        assert result.returncode == 1 and "photograph" in result.stderr, (creator, result.stderr)
    for faces in [[("hopper", 130, 0, 520)], [("hopper", 260, 15, 400), ("collins", 40, 0, 850)]]:
        result = register_faces(cluster, *faces)
        assert result.returncode == 0, result.stderr
    for name in "collins.jpg", "hopper.jpg":
        cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / name)
