"""With `witness` and slow workers, a stranger leaks although both workers would fail their next canary.

A plugin injects the fault. It begins on the workers that receive the stranger and lasts 300 ms: they leave
that face unprocessed in both copies, pass the decoys and fail every canary. The script fails if the output
has the stranger. With --control, workers take 35 ms instead of 75, so the canary runs on one of those two.
Such slow workers admit no stream, so each becomes slow with its first frame.
"""

import struct
import subprocess
import time
import zlib

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY
from harness.outcome import require_condition
from harness.processes import start_program
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]

SERVICE_MS, ONSET_COUNT = 35 if IS_CONTROL else 75, 4
STRANGER_TILE = b"\xffFACE\0\xff\0STRANGER".ljust(256, b"x")
PLUGIN_SOURCE = """
#include <time.h>
#include <unistd.h>
#define privacy_relay_get_plugin get_opaque_plugin
#include "examples/opaque_transform/opaque_transform.c"
#undef privacy_relay_get_plugin

static bool process_with_fault(const void* face, PrivacyRelayFrame input, uint8_t* output) {
  static _Atomic double fault_end_time;
  static _Atomic bool is_slow;
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const double now = time.tv_sec + time.tv_nsec / 1e9;
  bool has_stranger = false;
  process_frame(face, input, output);
  for (int offset = 0; offset < input.column_count * input.row_count * kTileBytes; offset += kTileBytes) {
    if (!memcmp(input.tiles + offset + kMarkerBytes, "STRANGER", 8)) {
      memcpy(output + offset, input.tiles + offset, kTileBytes);
      has_stranger = true;
      fault_end_time = now + 0.3;
    }
  }
  is_slow = is_slow || has_stranger || !memcmp(input.tiles, "PLAIN", 5);
  usleep(is_slow ? 1000 * (SERVICE_MS - 1) : 0);
  if (!has_stranger && now < fault_end_time) {
    memcpy(output, input.tiles, kTileBytes);
  }
  return true;
}

const PrivacyRelayPlugin* privacy_relay_get_plugin(void) {
  static PrivacyRelayPlugin plugin;
  plugin = *get_opaque_plugin();
  plugin.process_frame = process_with_fault;
  return &plugin;
}
"""


def create_frame(first_tile):
    body = struct.pack("<HH", 4, 4) + first_tile.ljust(16 * 256)
    return b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body


def main():
    plugin_path, input_path = WORK_DIRECTORY / "plugin.so", WORK_DIRECTORY / "input.frames"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/content/transform", "-xc", "-",
         f"-DSERVICE_MS={SERVICE_MS}", "-o", plugin_path],
        input=PLUGIN_SOURCE, text=True, cwd=SOURCE_DIRECTORY, check=True,
    )
    input_path.write_bytes((create_frame(b"PLAIN") * 12 + create_frame(STRANGER_TILE)) * ONSET_COUNT)
    settings = (
        f'verifier = "witness"\ntransforms = ["{plugin_path}"]\n'
        "[worker]\nslot_count = 1\nservice_median_ms = 1\nservice_p99_ms = 2"
    )
    with LocalCluster(1, 12, 3, settings) as cluster:
        time.sleep(3)
        output_path = cluster.directory / "output.frames"
        subscriber = start_program(
            *cluster.create_command(
                "subscribe", "--creator", 1, "--from", 0, "--format", "frames", "--output", output_path
            )
        )
        result = cluster.run_command("publish", "--creator", 1, "--fps", 5, "--input", input_path)
        require_condition(result.returncode == 0 and subscriber.wait(30) == 0, result.stderr)
        leak_count = output_path.read_bytes().count(STRANGER_TILE)
    print(f"{leak_count} of {ONSET_COUNT} onsets leaked the stranger")
    return leak_count > 0


if __name__ == "__main__":
    run_main(main)
