"""Model checking of the registry protocol."""
import subprocess

import pytest

from cluster import SOURCE_DIRECTORY


@pytest.mark.parametrize("script", ["check_registry.sh", "check_roster.sh", "check_stream_record.sh",
                                    "check_shard_move.sh"])
def test_protocol_passes_and_every_mutant_fails(script):
    subprocess.run([SOURCE_DIRECTORY / "tests/model" / script], check=True, timeout=900)
