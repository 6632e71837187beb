"""The MediaMTX example on free loopback ports."""

import os
import re
import socket
import subprocess
import time

from .environment import CHECKOUT, WORK_DIRECTORY
from .processes import start_program
from .video_inputs import get_mediamtx_path


def find_free_port(socket_type=socket.SOCK_STREAM):
    with socket.socket(type=socket_type) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class MediaServers:
    """examples/mediamtx with only its listen addresses changed."""

    def __init__(self):
        ports = {
            1935: find_free_port(),
            1936: find_free_port(),
            1937: find_free_port(),
            8554: find_free_port(),
            8888: find_free_port(),
            8890: find_free_port(socket.SOCK_DGRAM),
        }
        subprocess.run(
            "openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout ingest.key "
            "-out ingest.crt".split(), cwd=WORK_DIRECTORY, check=True, capture_output=True,
        )
        self.processes = {}
        for name in ("ingest", "viewers"):
            text = (CHECKOUT / f"examples/mediamtx/{name}.yml").read_text()
            for default_port, port in ports.items():
                text = re.sub(rf"(127\.0\.0\.1)?:{default_port}\b", f"127.0.0.1:{port}", text)
            (WORK_DIRECTORY / f"{name}.yml").write_text(text)
            environment = {**os.environ, "MTX_AUTHINTERNALUSERS_0_PASS": "bridgepass"}
            if name == "ingest":
                environment["MTX_AUTHINTERNALUSERS_1_PASS"] = "phonepass"
            self.processes[name] = start_program(
                get_mediamtx_path(), WORK_DIRECTORY / f"{name}.yml", env=environment, cwd=WORK_DIRECTORY,
                stdout=open(WORK_DIRECTORY / f"{name}.log", "w"), stderr=subprocess.STDOUT,
            )
        time.sleep(1)
        if any(process.poll() is not None for process in self.processes.values()):
            raise RuntimeError(
                "mediamtx exited at start: " + self.read_log("ingest") + self.read_log("viewers")
            )
        self.rtmp_url = f"rtmp://127.0.0.1:{ports[1935]}/in/42?user=creator-42&pass=phonepass"

    def read_log(self, name):
        return (WORK_DIRECTORY / f"{name}.log").read_text()
