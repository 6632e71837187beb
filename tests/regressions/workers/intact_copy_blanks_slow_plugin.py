"""With `witness`, a conforming plugin that takes 70 ms for a frame yields no visible frame on an idle pool.

The plugin has no checker, and its time is proportional to the tile count. The intact copy doubles that count.
The script fails if the stream is refused, or over 25% of its frames are black. With --control, the plugin
takes half as long. --worker_binary=PATH runs every second worker from another build.
"""

import collections
import json
import struct
import subprocess
import time
import zlib

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY, get_option
from harness.outcome import require_condition
from harness.processes import start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, xfail="strict")]

COLUMN_COUNT, ROW_COUNT, FRAME_COUNT = get_option("column_count", 32), get_option("row_count", 18), 40
FRAME_MS = get_option("frame_ms", 35 if IS_CONTROL else 70)
PLUGIN_SOURCE = """
#include <unistd.h>
#define privacy_relay_get_plugin get_opaque_plugin
#include "examples/opaque_transform/opaque_transform.c"
#undef privacy_relay_get_plugin

static bool process_with_delay(const void* face, PrivacyRelayFrame input, uint8_t* output) {
  usleep(input.column_count * input.row_count * TILE_MICROSECONDS);
  return process_frame(face, input, output);
}

const PrivacyRelayPlugin* privacy_relay_get_plugin(void) {
  static PrivacyRelayPlugin plugin;
  plugin = *get_opaque_plugin();
  plugin.process_frame = process_with_delay;
  return &plugin;
}
"""


def select_worker_binaries(cluster):
    for name in cluster.list_nodes("worker")[::2]:
        cluster.commands[name][0] = get_option("worker_binary", BINARY)


def main():
    plugin_path, input_path = WORK_DIRECTORY / "plugin.so", WORK_DIRECTORY / "input.frames"
    tile_count = COLUMN_COUNT * ROW_COUNT
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/content/transform", "-xc", "-",
         f"-DTILE_MICROSECONDS={1000 * FRAME_MS / tile_count}", "-o", plugin_path],
        input=PLUGIN_SOURCE, text=True, cwd=SOURCE_DIRECTORY, check=True,
    )
    body = struct.pack("<HH", COLUMN_COUNT, ROW_COUNT) + bytes(tile_count * 256)
    input_path.write_bytes((b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body) * FRAME_COUNT)
    settings = (
        f'verifier = "witness"\ntransforms = ["{plugin_path}"]\n'
        "[worker]\nslot_count = 4\nservice_median_ms = 1\nservice_p99_ms = 2"
    )
    with LocalCluster(1, 6, 3, settings, prepare_directory=select_worker_binaries) as cluster:
        time.sleep(3)
        output_path = cluster.directory / "output.json"
        subscriber = start_program(
            *cluster.create_command(
                "subscribe", "--creator", 1, "--from", 0, "--format", "json", "--output", output_path
            ),
            stderr=subprocess.DEVNULL,
        )
        result = cluster.run_command("publish", "--creator", 1, "--fps", 5, "--input", input_path)
        if "NO_CAPACITY" in result.stderr:
            print(result.stderr)
            return True
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
        frames = list(map(json.loads, output_path.read_text().splitlines()))
    reasons = collections.Counter(frame["reason"] for frame in frames if frame["outcome"] != "verified")
    print(f"{reasons.total()} of {len(frames)} frames are black {dict(reasons)}")
    return reasons.total() > 0.25 * len(frames)


if __name__ == "__main__":
    run_main(main)
