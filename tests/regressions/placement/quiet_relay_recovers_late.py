"""With `witness`, a fault of 0.2 s on every worker can blank the streams of a quiet relay for over 2 s.

This simulates four streams of the first episode of witness_correlated.toml with the seeds 1 to 32.
It has no --control.
"""

from harness.case import run_main
from harness.environment import SOURCE_DIRECTORY, WORK_DIRECTORY
from harness.simulator import simulate_scenario
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]
MEASURED_SECONDS, MAX_BLACK_SECONDS = 6, 2


def main():
    text = (SOURCE_DIRECTORY / "scenarios/witness_correlated.toml").read_text()
    text = "[[events]]".join(text.split("[[events]]")[:2])
    path = WORK_DIRECTORY / "scenario.toml"
    path.write_text(text.replace("duration_s = 48", "duration_s = 14").replace("count = 600", "count = 20"))
    for seed in range(1, 33):
        report = simulate_scenario(path, "--transform", "opaque", "--scale", 0.2, "--seed", seed)
        seconds = report["blank_ppm"] / 1e6 * MEASURED_SECONDS
        print(f"seed {seed}: {seconds:.2f} s are black")
        if seconds > MAX_BLACK_SECONDS:
            return True
    return False


if __name__ == "__main__":
    run_main(main)
