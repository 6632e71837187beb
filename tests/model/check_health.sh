#!/usr/bin/env bash
# Checks health.pml with Spin: the rules must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

model=health.pml
check_model pass -DRULES
for mutant in NO_FRAME_IS_EVER_SENT_AFTER_A_VERDICT PASS_NEVER_EXPIRES PASS_STARTS_AT_RESULT \
  PASS_SURVIVES_RECONNECTION NO_DELIVERY_DEADLINE READMIT_WITHOUT_CANARY SEND_ONCE NO_AGE IGNORE_UNUSED_WORKER \
  NO_DIRECT_PATH NO_CONTROLLER_PATH NO_FORWARDING; do
  check_model fail "-DMUTANT_$mutant"
done
check_model pass -DFAULTY_RELAY
for mutant in NO_SELF_TEST STREAK_LIMIT NO_DEFERRED_VERDICT; do
  check_model fail -DFAULTY_RELAY "-DMUTANT_$mutant"
done
