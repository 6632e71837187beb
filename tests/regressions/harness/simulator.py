"""Runs privacy-relay-simulate, which is beside BINARY."""

import json
from pathlib import Path

from .environment import BINARY, SOURCE_DIRECTORY, WORK_DIRECTORY
from .outcome import require_condition, skip_unless
from .processes import start_program


def run_simulator(*arguments):
    """Return whether every check passed."""
    path = Path(BINARY).with_name("privacy-relay-simulate")
    skip_unless(path.exists(), f"{path}: run `make build-tests`")
    exit_code = start_program(path, *arguments).wait()
    require_condition(exit_code in (0, 1), f"the simulator exited with {exit_code}")
    return exit_code == 0


def simulate_scenario(relative_path, *options):
    """Return the report."""
    report_path = WORK_DIRECTORY / "report.json"
    run_simulator(SOURCE_DIRECTORY / relative_path, "--report", report_path, *options)
    report = json.loads(report_path.read_text())
    require_condition(
        report["admitted_streams"] and not report["wrong_frames"],
        "no stream was admitted, or a frame is wrong",
    )
    return report
