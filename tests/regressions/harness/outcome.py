"""The exit codes of a case, and the checks that end it without a verdict on its bug."""

import enum


class ExitCode(enum.IntEnum):
    NO_FAULT = 0
    FAULT = 1
    SETUP_FAILURE = 2
    SKIPPED = 77


# The interpreter also exits with 1, after an ImportError for example, so a fault requires this line too.
FAULT_LINE = "FAULT REPRODUCED"
NO_FAULT_LINE = "no fault"
SKIP_PREFIX = "skipped: "


class MissingPrerequisiteError(Exception):
    """The machine lacks a privilege or an optional input."""


def skip_unless(condition, prerequisite):
    if not condition:
        raise MissingPrerequisiteError(f"requires {prerequisite}")


def require_condition(condition, description):
    """Fail the case, also if it is an expected failure. `description` says what went wrong."""
    if not condition:
        raise RuntimeError(f"set-up failed: {description}")


def require_success(result):
    """Check and return a result of LocalCluster.time_command()."""
    require_condition(result[0] == 0, f"a command returned {result}")
    return result
