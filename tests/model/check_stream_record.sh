#!/usr/bin/env bash
# Checks stream_record.pml with Spin: the protocol must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

one_leader=(-DSTREAMS=2 -DLEADERS=1 -DVERSIONS=3 -DRESTORES=0)
two_leaders=(-DSTREAMS=2 -DLEADERS=2 -DVERSIONS=2 -DRESTORES=0)
three_streams=(-DSTREAMS=3 -DLEADERS=1 -DVERSIONS=2 -DRESTORES=0)
restore=(-DSTREAMS=2 -DLEADERS=1 -DVERSIONS=3 -DRESTORES=1)

model=stream_record.pml
check_model pass "${one_leader[@]}"
check_model pass "${two_leaders[@]}"
check_model pass "${three_streams[@]}"
check_model pass "${restore[@]}"
for mutant in SUCCESSOR_IS_NEVER_SHOWN NO_COMPARE_AND_SWAP GRANT_REPLACES OLDER_STREAM_REOPENS \
  REPLACEMENT_IS_NOT_CONFIRMED END_IS_NOT_CONFIRMED CONFIRMATION_IGNORES_GROUP RELAY_IGNORES_RECORD \
  RELAY_IGNORES_LEASE RELAY_IGNORES_AWAITS_RECORD SUBSCRIPTION_ACCEPTS_OLD_RECORD DENIAL_FROM_OLD_COPY \
  NO_FORGOTTEN_STREAM; do
  check_model fail "${one_leader[@]}" "-DMUTANT_$mutant"
done
for mutant in RESTORE_KEEPS_STREAMS RESTORE_KEEPS_TERM; do
  check_model fail "${restore[@]}" "-DMUTANT_$mutant"
done

model=unopened_grant.pml
check_model pass
for mutant in GRANT_IS_NEVER_MARKED CLOSURE_MARKS MARK_BEFORE_CLOSURE ONE_CONFIRMATION CONFIRMATION_OMITS_OPENING \
  RELEASED_STREAM_OPENS RESTART_IS_IGNORED SUCCESSOR_IS_IGNORED; do
  check_model fail "-DMUTANT_$mutant"
done
