#!/usr/bin/env bash
# Checks hedging.pml with Spin: the rules must pass an exhaustive search, and each mutant must fail.
# Usage: check_hedging.sh [FRAME_COUNT]   The default is 2, and 3 takes a minute.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

frame_count=${1:-2}
model=hedging.pml
check_model pass "-DFRAMES=$frame_count"
for mutant in WRITE_IGNORES_STANDBY FORCE_IGNORES_STANDBY HEDGE_INGESTED_WITHOUT_LEASE HEDGE_EMITTED_WITHOUT_LEASE \
  FORCE_KEEPS_HEDGED_FRAMES NO_DEDUPLICATION HEDGE_OVERTAKES UNBOUNDED_WAIT; do
  check_model fail -DFRAMES=2 "-DMUTANT_$mutant"
done
check_model pass "-DFRAMES=$frame_count" -DHEALTHY_STANDBY
check_model fail -DFRAMES=2 -DHEALTHY_STANDBY -DMUTANT_BLACK_IS_FINAL
