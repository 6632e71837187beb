"""The scheduler and run_main(), with cases that start no cluster."""

import json
import os
import textwrap
from pathlib import Path

import pytest

from harness.outcome import FAULT_LINE, ExitCode
from harness.scheduler import Job, Scheduler
from harness.variant import Variant

CASE_TEMPLATE = """
import json, os, subprocess, time
from harness.case import run_main
from harness.environment import WORK_DIRECTORY
from harness.outcome import require_condition, skip_unless

def main():
{body}

run_main(main)
"""


@pytest.fixture
def run_cases(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))

    def run_bodies(bodies):
        jobs = [Job(tmp_path / f"case_{index}.py", Variant(seconds=1)) for index in range(len(bodies))]
        for job, body in zip(jobs, bodies):
            job.path.write_text(CASE_TEMPLATE.format(body=textwrap.indent(textwrap.dedent(body), "    ")))
        with Scheduler(jobs, tmp_path) as scheduler:
            return [scheduler.results[job].result() for job in jobs]

    return run_bodies


def test_only_a_true_result_is_a_fault(run_cases):
    expected_codes = {
        "return False": ExitCode.NO_FAULT,
        "return True": ExitCode.FAULT,
        "require_condition(False, 'no frame')": ExitCode.SETUP_FAILURE,
        "raise SystemExit(1)": ExitCode.SETUP_FAILURE,
        "skip_unless(False, 'root')": ExitCode.SKIPPED,
    }
    results = run_cases(expected_codes)
    assert [result.exit_code for result in results] == list(expected_codes.values())
    assert [FAULT_LINE in result.output for result in results] == [False, True, False, False, False]


@pytest.mark.parametrize("sleep_seconds, exit_code", [(0, ExitCode.NO_FAULT), (600, None)])
def test_case_leaves_no_process_or_directory(run_cases, monkeypatch, sleep_seconds, exit_code):
    if sleep_seconds:
        monkeypatch.setattr(Job, "timeout", 5)
    body = f"""
        orphan_id = int(subprocess.check_output("setsid sleep 600 >/dev/null & echo $!", shell=True))
        print(json.dumps([f"/proc/{{orphan_id}}", str(WORK_DIRECTORY)]))
        time.sleep({sleep_seconds})
    """
    [result] = run_cases([body])
    assert result.exit_code == exit_code
    assert list(map(os.path.exists, json.loads(result.output.splitlines()[0]))) == [False, False]


def test_concurrent_cases_share_no_core(run_cases):
    body = """
        start_time = time.monotonic()
        time.sleep(0.3)
        print(json.dumps([sorted(os.sched_getaffinity(0)), start_time, time.monotonic()]))
    """
    all_cores = os.sched_getaffinity(0)
    results = run_cases([body] * (len(all_cores) + 2))
    runs = sorted(json.loads(result.output.splitlines()[0]) for result in results)
    assert {tuple(cores) for cores, _, _ in runs} == {(core,) for core in all_cores}
    for (cores, _, end_time), (next_cores, next_start_time, _) in zip(runs, runs[1:]):
        assert cores != next_cores or end_time < next_start_time
