"""With a raised quorum, streams are admitted that fit only the smallest quorum, or streams that fit are
refused.

This simulates the scenario of the test RaisedQuorumRefusesNewStreams with the seeds 1 to 24.
It has no --control.
"""

import tomllib

from harness.case import run_main
from harness.environment import SOURCE_DIRECTORY
from harness.simulator import simulate_scenario
from harness.variant import Variant

VARIANTS = [Variant(seconds=70)]
SCENARIO_PATH = "tests/simulation/tests/raised_quorum.toml"


def main():
    expected_count = tomllib.loads((SOURCE_DIRECTORY / SCENARIO_PATH).read_text())["streams"][0]["count"]
    return any(
        simulate_scenario(SCENARIO_PATH, "--transform", "opaque", "--seed", seed)["admitted_streams"]
        != expected_count
        for seed in range(1, 25)
    )


if __name__ == "__main__":
    run_main(main)
