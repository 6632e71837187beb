"""Known leaks of `witness` with a transform that has no checker."""
import subprocess

import pytest

from cluster import BINARY


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an intermittent fault can spare the canary")
def test_witness_stops_workers_that_skip_a_face_in_half_of_their_frames():
    if not (program := BINARY.with_name("witness-leaks")).exists():
        pytest.skip("build the target witness-leaks")
    result = subprocess.run([program, "0.5", "1500", "9", "30"], capture_output=True, text=True)
    if " leaks, " not in result.stdout:
        raise RuntimeError(result.stderr)
    assert " 0 leaks, " in result.stdout
