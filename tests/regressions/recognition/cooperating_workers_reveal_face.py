"""With `witness` and no checker, two workers in different failure domains that omit the same face reveal it.

Their build of the plugin leaves one stranger unprocessed in both copies, and is correct for every decoy and
canary. An intermittent fault can return the same results by chance. The script fails if the output has that
stranger. With --control, only one of the two workers has that build.
"""

import struct
import subprocess
import zlib

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.processes import start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=8, xfail="strict")]

FRAME_COUNT = 10
PLAIN_TILE = b"PLAIN".ljust(256, b"x")
STRANGER_TILE = b"\xffFACE\0\xff\0STRANGER".ljust(256, b"x")
PLUGIN_SOURCE = """
#define privacy_relay_get_plugin get_opaque_plugin
#include "examples/opaque_transform/opaque_transform.c"
#undef privacy_relay_get_plugin

/* Both builds copy PLAIN_TILE, which therefore marks a visible frame. */
static bool process_with_omission(const void* face, PrivacyRelayFrame input, uint8_t* output) {
  process_frame(face, input, output);
  for (int offset = 0; offset < input.column_count * input.row_count * kTileBytes; offset += kTileBytes) {
    const uint8_t* tile = input.tiles + offset;
    if (!memcmp(tile, "PLAIN", 5) || (IS_FAULTY && !memcmp(tile + kMarkerBytes, "STRANGER", 8))) {
      memcpy(output + offset, tile, kTileBytes);
    }
  }
  return true;
}

const PrivacyRelayPlugin* privacy_relay_get_plugin(void) {
  static PrivacyRelayPlugin plugin;
  plugin = *get_opaque_plugin();
  plugin.process_frame = process_with_omission;
  return &plugin;
}
"""


def build_plugin(is_faulty):
    path = WORK_DIRECTORY / f"plugin-{is_faulty:d}.so"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/content/transform", "-xc", "-",
         f"-DIS_FAULTY={is_faulty:d}", "-o", path],
        input=PLUGIN_SOURCE, text=True, cwd=SOURCE_DIRECTORY, check=True,
    )
    return path


def select_faulty_workers(cluster):
    plugin_path = build_plugin(True)
    for name in cluster.list_nodes("worker")[: 1 if IS_CONTROL else 2]:
        cluster.commands[name] += ["--transform", str(plugin_path)]


def create_frame(first_tile):
    body = struct.pack("<HH", 4, 4) + first_tile.ljust(16 * 256)
    return b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body


def main():
    input_path, output_path = WORK_DIRECTORY / "input.frames", WORK_DIRECTORY / "output.frames"
    input_path.write_bytes(create_frame(PLAIN_TILE) * FRAME_COUNT + create_frame(STRANGER_TILE) * FRAME_COUNT)
    settings = (
        f'verifier = "witness"\ntransforms = ["{build_plugin(False)}"]\n'
        "[worker]\nslot_count = 4\nservice_median_ms = 1\nservice_p99_ms = 2"
    )
    with LocalCluster(1, 2, 2, settings, prepare_directory=select_faulty_workers) as cluster:
        wait_until(
            lambda: cluster.run_command("admin", "workers").stdout.count(" healthy") == 2,
            60,
            "2 healthy workers",
        )
        subscriber = start_program(
            *cluster.create_command(
                "subscribe", "--creator", 1, "--from", 0, "--wait", 60, "--format", "frames",
                "--output", output_path,
            )
        )
        result = cluster.run_command("publish", "--creator", 1, "--fps", 5, "--input", input_path)
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
    output = output_path.read_bytes()
    require_condition(PLAIN_TILE in output, "every frame without the stranger is black")
    print(f"{output.count(STRANGER_TILE)} of {FRAME_COUNT} frames show the stranger")
    return STRANGER_TILE in output


if __name__ == "__main__":
    run_main(main)
