"""Seeded sequences of writes, overrides, backups, disk losses, restarts, restores and the runbook's actions.

After each step every acknowledged deletion and override holds, and every acknowledged registration is present
or was in `lost_creator_ids`. A command may refuse only outside the assumptions of backup.md, and must
then change nothing. `pytest -s` prints the steps as they run.

RECOVERY_SEEDS           comma-separated seeds
RECOVERY_STEP_COUNT      the number of steps after the first backup
RECOVERY_OMITTED_FAULTS  comma-separated keys of FAULT_PROBABILITIES, to find the trigger of a failure
"""
import os

import pytest

from recovery_sequence import FAULT_PROBABILITIES, RecoverySequence

SEEDS = [int(seed) for seed in os.environ.get("RECOVERY_SEEDS", "25").split(",")]
STEP_COUNT = int(os.environ.get("RECOVERY_STEP_COUNT", 4))
OMITTED_FAULTS = set(filter(None, os.environ.get("RECOVERY_OMITTED_FAULTS", "").split(",")))


@pytest.mark.parametrize("seed", SEEDS)
def test_acknowledged_changes_survive_recovery(start_cluster, seed):
    assert OMITTED_FAULTS <= FAULT_PROBABILITIES.keys(), "RECOVERY_OMITTED_FAULTS has an unknown name"
    cluster = start_cluster(relays=2, workers=3, settings="[registry]\nlease_ms = 2000")
    sequence = RecoverySequence(cluster, seed, OMITTED_FAULTS)
    for step_index in range(STEP_COUNT + 1):
        sequence.run_step(step_index)
