"""Runs the commands of docs/guides/integration.md."""
import json
import os
import re
import shutil
import signal
import socket
import subprocess

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, start_child
from gateway_support import FRAME_RATE, read_pictures, requires_mediamtx, write_scene_clip
from video_support import IMAGE_DIRECTORY, MEDIAMTX, MODEL_DIRECTORY, YUNET_DIRECTORY, requires_model


@requires_model
@requires_mediamtx
@pytest.mark.cpu_intensive
def test_guide_leads_to_a_broadcast_with_a_guest_and_events(tmp_path):
    (tmp_path / "models").symlink_to(YUNET_DIRECTORY or MODEL_DIRECTORY)
    shutil.copy(IMAGE_DIRECTORY / "collins.jpg", tmp_path / "creator.jpg")
    shutil.copy(IMAGE_DIRECTORY / "hopper.jpg", tmp_path / "guest.jpg")
    write_scene_clip(tmp_path / "clip.mp4")
    guide = (SOURCE_DIRECTORY / "docs/guides/integration.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", guide, re.DOTALL)
    directories = [BINARY.parent, MEDIAMTX.parent, SOURCE_DIRECTORY / "examples/backend", os.environ["PATH"]]
    environment = {**os.environ, "PATH": ":".join(map(str, directories)), "no_proxy": "*",
                   "PYTHONPATH": str(SOURCE_DIRECTORY / "clients/python")}
    # A bound socket that does not listen keeps the port from other tests, but not from the receiver.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        script = "".join(blocks[1:])
        # A test has fewer cores than a pilot.
        for old, new in [("8080", reservation.getsockname()[1]), ("height = 360", "height = 180"),
                         ("second = 30", f"second = {FRAME_RATE}"), ("kill $(jobs -p)", "")]:
            assert old in script
            script = script.replace(old, str(new))
        with (tmp_path / "output.log").open("w") as output:
            shell = start_child(["bash", "-eu", "-c", script], cwd=tmp_path, env=environment, stdout=output,
                                stdin=subprocess.DEVNULL, process_group=0)
        try:
            assert shell.wait(180) == 0
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
            shutil.rmtree(tmp_path / "cluster/data", ignore_errors=True)

    assert any(picture.shows_creator and picture.shows_stranger
               for picture in read_pictures(tmp_path / "watched.ts"))
    assert re.search(r'^stream.ended .*"reason": "terminated"', (tmp_path / "events.log").read_text(), re.M)
    audit = json.loads((tmp_path / "output.log").read_text().splitlines()[-1])
    assert {person["guest_id"] for interval in audit["intervals"] for person in interval["shown"]} == {
        None, "ann"}
