"""The limits of `witness` with a transform that has no checker."""
import json
import struct
import subprocess
import zlib

import pytest

from cluster import BINARY, SOURCE_DIRECTORY


def test_witness_stops_workers_that_skip_a_face_in_half_of_their_frames():
    if not (program := BINARY.with_name("witness-leaks")).exists():
        pytest.skip("build the target witness-leaks")
    result = subprocess.run([program, "0.5", "1500", "9", "30"], capture_output=True, text=True)
    assert " 0 leaks, " in result.stdout, result.stderr


CROSS_TILE_PLUGIN = """
#define privacy_relay_get_plugin get_opaque_plugin
#include "examples/opaque_transform/opaque_transform.c"
#undef privacy_relay_get_plugin

/* It hides a pattern that spans two rows of tiles. */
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


def create_frame(side, lower_text):
    """Return a frame of side x side tiles. It has the pattern if `lower_text` is NOSE."""
    body = struct.pack("<HH", side, side) + (b"EYES".ljust(side * 256) + lower_text).ljust(side * side * 256)
    return b"SYN1" + struct.pack("<I", zlib.crc32(body)) + body


@pytest.mark.parametrize("side", [4, 91])
def test_face_that_spans_tiles_is_never_emitted(start_cluster, tmp_path, side):
    """Two copies of 91 x 91 tiles exceed the limit of a dispatch."""
    plugin_path, input_path = tmp_path / "plugin.so", tmp_path / "input.frames"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/content/transform",
                    "-xc", "-",
                    "-o", plugin_path], input=CROSS_TILE_PLUGIN, text=True, cwd=SOURCE_DIRECTORY, check=True)
    input_path.write_bytes(create_frame(4, b"WALL") * 10 + create_frame(side, b"NOSE") * 5)
    cluster = start_cluster(relays=1, controllers=1, workers=3, failure_domains=3,
                            settings=f'verifier = "witness"\ntransforms = ["{plugin_path}"]')
    subscriber = cluster.start_command("subscribe", "--creator", 1, "--from", 0, "--format", "json",
                                       stdout=subprocess.PIPE)
    cluster.run_command("publish", "--creator", 1, "--fps", 5, "--input", input_path)
    frames = list(map(json.loads, subscriber.communicate(timeout=30)[0].splitlines()))
    outcomes = [frame["outcome"] for frame in frames]
    assert "verified" in outcomes[:10] and "verified" not in outcomes[10:] and len(outcomes) == 15
    assert ("invalid_input" in [frame.get("reason") for frame in frames]) == (side == 91)
