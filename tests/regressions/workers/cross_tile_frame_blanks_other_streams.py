"""With `witness`, one stream's faces that span tiles blank the other streams of its relay.

The plugin passes `conformance`, and hides a pattern that spans two rows of tiles. Creator 2 publishes
--pattern_count frames with that pattern, and creator 1 none. The script fails if over 10% of the frames of
creator 1 are black. With --control, no frame has the pattern.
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
from harness.processes import run_program, start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=15, core_count=2)]

FRAME_RATE, SECONDS, PATTERN_COUNT = 30, get_option("seconds", 7), get_option("pattern_count", 90)
PLUGIN_SOURCE = """
#define privacy_relay_get_plugin get_opaque_plugin
#include "examples/opaque_transform/opaque_transform.c"
#undef privacy_relay_get_plugin

static bool hide_pattern(const void* face, PrivacyRelayFrame input, uint8_t* output) {
  process_frame(face, input, output);
  if (input.row_count > 1 && !memcmp(input.tiles, "EYES", 4) &&
      !memcmp(input.tiles + input.column_count * kTileBytes, "NOSE", 4)) {
    memset(output, 0, kTileBytes);
  }
  return true;
}

const PrivacyRelayPlugin* privacy_relay_get_plugin(void) {
  static PrivacyRelayPlugin plugin;
  plugin = *get_opaque_plugin();
  plugin.process_frame = hide_pattern;
  return &plugin;
}
"""


def create_frame(has_pattern):
    tiles = (b"EYES".ljust(4 * 256) + (b"NOSE" if has_pattern else b"WALL")).ljust(16 * 256)
    body = struct.pack("<HH", 4, 4) + tiles
    return b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body


def main():
    plugin_path, input_path = WORK_DIRECTORY / "plugin.so", WORK_DIRECTORY / "input.frames"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/content/transform", "-xc", "-",
         "-o", plugin_path],
        input=PLUGIN_SOURCE, text=True, cwd=SOURCE_DIRECTORY, check=True,
    )
    run_program(BINARY, "conformance", "plugin", plugin_path)
    input_path.write_bytes(create_frame(False) * 10 + create_frame(not IS_CONTROL) * PATTERN_COUNT)
    with LocalCluster(1, 6, 3, f'verifier = "witness"\ntransforms = ["{plugin_path}"]') as cluster:
        time.sleep(2)
        output_path = cluster.directory / "output.json"
        processes = [
            start_program(*cluster.create_command(*arguments), stderr=subprocess.DEVNULL)
            for arguments in (
                ("subscribe", "--creator", 1, "--from", 0, "--format", "json", "--output", output_path),
                ("publish", "--creator", 1, "--synthetic", "--fps", FRAME_RATE,
                 "--frames", SECONDS * FRAME_RATE),
            )
        ]
        time.sleep(2)
        result = cluster.run_command("publish", "--creator", 2, "--fps", FRAME_RATE, "--input", input_path)
        require_condition(result.returncode == 0, result.stderr)
        exit_codes = [process.wait(SECONDS + 30) for process in processes]
        require_condition(exit_codes == [0, 0], f"the commands of creator 1 exited with {exit_codes}")
        frames = list(map(json.loads, output_path.read_text().splitlines()))
    black_indexes = [index for index, frame in enumerate(frames) if frame["outcome"] != "verified"]
    reasons = collections.Counter(frames[index]["reason"] for index in black_indexes)
    print(
        f"{len(black_indexes)} of {len(frames)} frames of creator 1 are black {dict(reasons)}; "
        f"first and last: {black_indexes[:1] + black_indexes[-1:]}"
    )
    return len(black_indexes) > 0.1 * len(frames)


if __name__ == "__main__":
    run_main(main)
