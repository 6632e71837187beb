"""One relay with a damaged recognition model makes every other relay quarantine every worker.

Its canaries must not depend on that model, or it takes every answer for wrong. The script starts a second
relay whose copy of the model has one flipped bit. It fails if the first relay then quarantines several
workers for a wrong canary. --control gives the second relay an intact copy.
"""

import shutil
import struct

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, WORK_DIRECTORY
from harness.operations import start_nodes_without_waiting
from harness.variant import Variant
from harness.video_inputs import link_models

VARIANTS = [Variant(seconds=14, core_count=2)]
MODEL_NAME, CANARY_COUNT = "dlib_face_recognition_resnet_model_v1.dat", 12


def copy_models(directory):
    shutil.copytree(WORK_DIRECTORY / "models", directory)
    if IS_CONTROL:
        return
    content = bytearray((directory / MODEL_NAME).read_bytes())
    # The file ends with the 256 x 128 weights of the last layer, as little-endian floats.
    offset = next(
        offset for offset in range(len(content) - 65536, len(content) - 256)
        if all(1e-6 < abs(weight) < 1 for weight in struct.unpack_from("<64f", content, offset))
    )
    content[offset + 3] ^= 0x40  # A bit of the exponent.
    (directory / MODEL_NAME).write_bytes(content)


def main():
    link_models(WORK_DIRECTORY / "models", "dlib")
    copy_models(WORK_DIRECTORY / "copied-models")
    settings = (
        f'verifier = "regions"\nvideo.model_directory = "{WORK_DIRECTORY}/models"\n'
        "video.detection_height = 180\nworker.slot_count = 2"
    )
    with LocalCluster(1, 3, 3, settings, memory_limit=None) as cluster:
        relay, config_path = cluster.define_node("relay", 1), cluster.directory / "relay-1.toml"
        config_path.write_text(cluster.config_path.read_text().replace("/models", "/copied-models"))
        command = cluster.commands[relay]
        command[command.index("--config") + 1] = str(config_path)
        start_nodes_without_waiting(cluster, [relay])
        series = [f'canaries_total{{outcome="{outcome}"}}' for outcome in ("passed", "wrong")]
        wait_until(
            lambda: sum(cluster.get_metrics(relay).get(name, 0) for name in series) >= CANARY_COUNT,
            60,
            f"{CANARY_COUNT} canaries on {relay}",
        )
        quarantine_count = cluster.read_log("relay-0", 10_000).count("CAUSE_WRONG_CANARY")
    print(f"relay-0 has quarantined a worker for a wrong canary {quarantine_count} times")
    return quarantine_count > 1


if __name__ == "__main__":
    run_main(main)
