"""Model checking of two relays that emit one stream."""
import subprocess

from cluster import SOURCE_DIRECTORY


def test_rules_pass_and_every_mutant_fails():
    subprocess.run([SOURCE_DIRECTORY / "tests/model/check_hedging.sh"], check=True, timeout=900)
