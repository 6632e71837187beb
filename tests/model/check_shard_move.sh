#!/usr/bin/env bash
# Checks shard_move.pml with Spin: the protocol must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

two_drivers=(-DMOVES=1 -DDRIVERS=2 -DWRITES=2 -DRESTORES=0)
round_trip=(-DMOVES=2 -DDRIVERS=2 -DWRITES=1 -DRESTORES=0)
restore=(-DMOVES=1 -DDRIVERS=1 -DWRITES=1 -DRESTORES=1)
overrides=(-DMOVES=2 -DDRIVERS=1 -DWRITES=0 -DRESTORES=0 -DUNCONFIRMED_OVERRIDES=1)

model=shard_move.pml
check_model pass "${two_drivers[@]}"
check_model pass "${round_trip[@]}"
check_model pass "${restore[@]}"
check_model pass "${overrides[@]}"
for mutant in RELAY_CONFIRMS_DISCARDED_OVERRIDE DISCARDED_OVERRIDE_HAS_A_HASH; do
  check_model fail "${overrides[@]}" "-DMUTANT_$mutant"
done
for mutant in MOVE_NEVER_COMPLETES NO_FREEZE FREEZE_IS_NOT_CONFIRMED FROZEN_SHARD_ACCEPTS_WRITES \
  FROZEN_MOVE_IS_CANCELLED LOG_IS_NOT_DRAINED LOG_GAP_IS_IGNORED NO_TOKEN IMPORT_IS_NOT_CONFIRMED \
  REVISION_IS_NOT_RAISED OVERRIDES_ARE_NOT_MOVED DIRECT_OVERRIDES_ARE_NOT_AWAITED LOST_LEASE_SEALS \
  FOREIGN_RELAY_ACCEPTS_OVERRIDE RELEASE_IS_EARLY OLD_COPY_IS_KEPT ABANDONED_COPY_IS_KEPT; do
  check_model fail "${two_drivers[@]}" "-DMUTANT_$mutant"
done
for mutant in MOVE_NEVER_COMPLETES OPEN_IGNORES_EPOCH; do
  check_model fail "${round_trip[@]}" "-DMUTANT_$mutant"
done
for mutant in RESTORE_USES_OLD_TABLE RESTORE_KEEPS_CHECKPOINT RESTORE_DOES_NOT_ERASE; do
  check_model fail "${restore[@]}" "-DMUTANT_$mutant"
done
