"""One test for each variant of each case in the subsystems' directories. Select cases with `-k NAME`."""

import os
from pathlib import Path

import pytest

from harness.outcome import FAULT_LINE, NO_FAULT_LINE, SKIP_PREFIX, ExitCode
from harness.scheduler import Job, Scheduler
from harness.variant import read_variants

CORE_COUNT = len(os.sched_getaffinity(0))


class FaultReproducedError(Exception):
    """The only failure that `xfail` accepts."""


def create_parameter(job):
    variant, marks = job.variant, []
    if CORE_COUNT < variant.min_core_count:
        marks.append(pytest.mark.skip(reason=f"requires {variant.min_core_count} cores"))
    if variant.xfail:
        is_strict = variant.xfail == "strict" and CORE_COUNT >= variant.core_count
        reason = f"open bug ({variant.xfail})"
        marks.append(pytest.mark.xfail(raises=FaultReproducedError, strict=is_strict, reason=reason))
    return pytest.param(job, id=job.name, marks=marks)


def list_jobs():
    paths = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.parent.name != "harness")
    return [Job(path, variant) for path in paths for variant in read_variants(path)]


@pytest.fixture(scope="module")
def scheduler(request, tmp_path_factory):
    """Runs all selected jobs in the background."""
    assert not hasattr(request.config, "workerinput"), "omit --numprocesses: the cases are run concurrently"
    items = [item for item in request.session.items if item.module is request.module]
    jobs = [item.callspec.params["job"] for item in items if not item.get_closest_marker("skip")]
    with Scheduler(jobs, tmp_path_factory.mktemp("regressions")) as running_scheduler:
        yield running_scheduler


@pytest.mark.parametrize("job", [create_parameter(job) for job in list_jobs()])
def test_case(job, scheduler, record_property):
    result = scheduler.results[job].result()
    record_property("seconds", round(result.seconds))
    print(result.output)
    if result.exit_code == ExitCode.SKIPPED:
        pytest.skip(result.output.rpartition(SKIP_PREFIX)[2].splitlines()[0])
    if result.exit_code == ExitCode.FAULT and FAULT_LINE in result.output:
        raise FaultReproducedError(job.name)
    if result.exit_code is None:
        pytest.fail(f"timeout after {job.timeout} s", pytrace=False)
    if result.exit_code != ExitCode.NO_FAULT or NO_FAULT_LINE not in result.output:
        pytest.fail(f"the set-up failed with exit code {result.exit_code}", pytrace=False)
