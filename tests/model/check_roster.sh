#!/usr/bin/env bash
# Checks roster.pml and horizon.pml with Spin: the protocol must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

model=roster.pml
restarts=(-DCONTROLLERS=1 -DRELAYS=2 -DVERSIONS=5 -DRESTARTS=3)
three_relays=(-DCONTROLLERS=1 -DRELAYS=3 -DVERSIONS=3 -DRESTARTS=1)
three_rosters=(-DCONTROLLERS=3 -DRELAYS=2 -DVERSIONS=3)
check_model pass "${restarts[@]}"
check_model pass "${three_rosters[@]}"
check_model pass "${three_relays[@]}"
check_model fail "${three_relays[@]}" -DMUTANT_RESTARTED_RELAY_CONFIRMS
check_model fail "${three_relays[@]}" -DMUTANT_ROSTER_FOLLOWS_CONTACT
check_model fail "${three_rosters[@]}" -DMUTANT_ONE_ROSTER_IS_ENOUGH
for mutant in NO_RELAY_JOINS_AFTER_SUCCESS JOIN_WITHOUT_ACKNOWLEDGMENT REMOVAL_IN_ONE_WRITE \
  JOIN_BEFORE_OVERRIDE_IS_STORED SUCCESS_WITHOUT_DISK STORED_OVERRIDE_IS_NOT_REPORTED DISK_DROPS_STORED_OVERRIDE; do
  check_model fail "${restarts[@]}" "-DMUTANT_$mutant"
done

model=horizon.pml
growing_roster=(-DFIRST_ROSTER=1 -DSECOND_ROSTER=7)
shrinking_roster=(-DFIRST_ROSTER=7 -DSECOND_ROSTER=3)
check_model pass "${growing_roster[@]}"
check_model pass "${shrinking_roster[@]}"
check_model fail "${growing_roster[@]}" -DMUTANT_EARLIER_QUORUM_IS_IGNORED
for mutant in NO_WAIT_ENDS_WITH_A_SILENT_RELAY DELEGATION_OUTLASTS_HORIZON PROOF_IS_DATED_ON_ARRIVAL \
  ONE_RELAY_IS_A_PROOF STALE_READ_IS_A_PROOF; do
  check_model fail "${shrinking_roster[@]}" "-DMUTANT_$mutant"
done
