#!/usr/bin/env bash
# Checks registry.pml and lease_group.pml with Spin: the protocol must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

# shellcheck source=tests/model/check_model.sh
source "$(dirname "$0")/check_model.sh"

single_controller=(-DCONTROLLERS=1 -DLEASE=2 -DWRITES=2 -DSUBSCRIPTIONS=2)
three_controllers=(-DCONTROLLERS=3 -DLEASE=1 -DWRITES=1 -DSUBSCRIPTIONS=1)

model=registry.pml
check_model pass "${single_controller[@]}"
check_model pass "${three_controllers[@]}"
for mutant in LAST_WRITE_IS_NEVER_USED NO_RESTART_WAIT RESTART_FROM_STALE_READ LEASE_STARTS_AT_GRANT \
  CONFIRM_BEFORE_APPLIED CLOSE_ENDS_LEASE IGNORE_SUBSCRIPTION_ID; do
  check_model fail "${single_controller[@]}" "-DMUTANT_$mutant"
done
for mutant in LAST_WRITE_IS_NEVER_USED MINORITY_ACKNOWLEDGES COUNT_UNCOVERED_LEASE KEEP_PREVIOUS_LEASE; do
  check_model fail "${three_controllers[@]}" "-DMUTANT_$mutant"
done

model=lease_group.pml
fixed_group=(-DOLD_GROUP=7 -DNEW_GROUP=7)
changed_group=(-DOLD_GROUP=3 -DNEW_GROUP=6)
check_model pass "${fixed_group[@]}"
check_model pass "${changed_group[@]}"
check_model pass -DOLD_GROUP=1 -DNEW_GROUP=3
for mutant in GROUP_LEASE_IS_NEVER_USED WRITE_IGNORES_GROUP RESTART_IGNORES_GROUP SMALL_FENCE_QUORUM \
  FENCE_ONLY_LAST_GROUP PROMISE_IGNORES_GRANTS NO_MEMBER_RESTART_WAIT RESTARTED_MEMBER_ACCEPTS_OLD_SERIALS \
  GROUP_LEASE_STARTS_AT_GRANT NO_OUTER_BOUND MEMBER_IS_AN_ADDRESS HOLDER_IS_AN_ADDRESS LEAVE_IS_NOT_RECORDED \
  LEAVE_IGNORES_GRANTS RETURN_TO_THE_SAME_GROUP; do
  check_model fail "${changed_group[@]}" "-DMUTANT_$mutant"
done
