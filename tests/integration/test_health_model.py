"""Model checking of the rules for worker verdicts."""
import subprocess

from cluster import SOURCE_DIRECTORY


def test_rules_pass_and_every_mutant_fails():
    subprocess.run([SOURCE_DIRECTORY / "tests/model/check_health.sh"], check=True, timeout=900)
