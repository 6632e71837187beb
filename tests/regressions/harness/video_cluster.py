"""A cluster of `privacy-relay up` that carries pictures."""

import json
import os
import subprocess
import time

from .clock import wait_until
from .environment import BINARY, WORK_DIRECTORY
from .pictures import parse_pictures
from .processes import run_program, start_program
from .video_inputs import link_models


def start_video_cluster(
    policy="creator_only", detector="dlib", worker_count=3, relay_count=2, extra_settings="",
    up_options=("--cores", 24),
):
    """Run `privacy-relay up` with the regions verifier, and wait until every worker is healthy."""
    model_directory = WORK_DIRECTORY / "models"
    link_models(model_directory, detector)
    os.environ["PRIVACY_RELAY_CONFIG"] = str(WORK_DIRECTORY / "cluster/privacy-relay.toml")
    settings_path = WORK_DIRECTORY / "settings.toml"
    settings_path.write_text(
        f'verifier = "regions"\ntransforms = ["{detector}"]\nvideo.policy = "{policy}"\n'
        f'video.model_directory = "{model_directory}"\n{extra_settings}\n'
    )
    process = start_program(
        BINARY, "up", "--directory", WORK_DIRECTORY / "cluster", "--settings", settings_path,
        "--workers", worker_count, "--failure-domains", 3, *up_options, "--relays", relay_count,
        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
    )
    if not process.stdout.readline():
        raise RuntimeError("privacy-relay up exited before the cluster was ready")
    wait_until(
        lambda: run_program(BINARY, "admin", "workers").count(b" healthy") == worker_count,
        60,
        f"{worker_count} healthy workers",
    )
    time.sleep(3)


def start_video_stream(input_path, creator, output_format, publish_options=()):
    """Start subscribe and publish. Return a function that waits for both and returns the output's frames."""
    output_path = WORK_DIRECTORY / f"output-{creator}.{output_format}"
    subscriber = start_program(
        BINARY, "subscribe", "--creator", creator, "--from", 0, "--format", output_format,
        "--output", output_path, stderr=subprocess.PIPE,
    )
    publisher = start_program(
        BINARY, "publish", "--creator", creator, "--input", input_path, *publish_options,
        stderr=subprocess.PIPE,
    )

    def wait_for_output():
        for process in (publisher, subscriber):
            error_output = process.communicate(timeout=180)[1]
            if process.returncode:
                raise RuntimeError(
                    f"{process.args[1]} exited with {process.returncode}: {error_output.decode()}"
                )
        content = output_path.read_bytes()
        output_path.unlink()
        return (
            list(map(json.loads, content.splitlines()))
            if output_format == "json"
            else parse_pictures(content)
        )

    return wait_for_output
