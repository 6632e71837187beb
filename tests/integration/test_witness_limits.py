"""Known leaks of `witness` with a transform that has no checker."""
import subprocess

import pytest

from cluster import BINARY, SOURCE_DIRECTORY


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an intermittent fault can spare the canary")
def test_witness_stops_workers_that_skip_a_face_in_half_of_their_frames():
    if not (program := BINARY.with_name("witness-leaks")).exists():
        pytest.skip("build the target witness-leaks")
    result = subprocess.run([program, "0.5", "1500", "9", "30"], capture_output=True, text=True)
    if " leaks, " not in result.stdout:
        raise RuntimeError(result.stderr)
    assert " 0 leaks, " in result.stdout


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no sample of conformance has the pattern")
def test_conformance_refuses_every_plugin_that_looks_across_tiles(tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-DREVISION=1", "-I.", "-Isrc/transform", "-xc", "-", "-o",
                    tmp_path / "plugin.so"], input=CROSS_TILE_PLUGIN, text=True, cwd=SOURCE_DIRECTORY,
                   check=True)
    result = subprocess.run([BINARY, "conformance", "plugin", tmp_path / "plugin.so"], capture_output=True,
                            text=True)
    if "PASS" not in result.stdout:
        raise RuntimeError(result.stderr)
    assert "looks across tiles" in result.stdout
