#!/usr/bin/env bash
# Checks registry.pml and lease_group.pml with Spin: the protocol must pass an exhaustive search, and each mutant must fail.
set -euo pipefail

model_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

single_controller=(-DCONTROLLERS=1 -DLEASE=2 -DWRITES=2 -DSUBSCRIPTIONS=2)
three_controllers=(-DCONTROLLERS=3 -DLEASE=1 -DWRITES=1 -DSUBSCRIPTIONS=1)

# Usage: check_model pass|fail MACRO...
check_model() {
  local expected_outcome=$1 outcome=incomplete optimization=-O0
  shift
  [[ $expected_outcome == fail ]] || optimization=-O1
  spin "$@" -a "$model"
  cc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o verifier pan.c
  ./verifier -w22 -m100000 >output.txt
  if grep -qE 'assertion violated +!\(' output.txt; then
    outcome=fail
  elif grep -q 'errors: 0' output.txt && ! grep -qE 'Search not completed|too small' output.txt; then
    outcome=pass
  fi
  echo "$outcome (expected $expected_outcome), $(awk '/states, stored/ {print $1}' output.txt) states: $*"
  if [[ $outcome != "$expected_outcome" ]]; then
    cat output.txt
    exit 1
  fi
}

model=$model_directory/registry.pml
check_model pass "${single_controller[@]}"
check_model pass "${three_controllers[@]}"
for mutant in LAST_WRITE_IS_NEVER_USED NO_RESTART_WAIT RESTART_FROM_STALE_READ LEASE_STARTS_AT_GRANT \
  CONFIRM_BEFORE_APPLIED CLOSE_ENDS_LEASE IGNORE_SUBSCRIPTION_ID; do
  check_model fail "${single_controller[@]}" "-DMUTANT_$mutant"
done
for mutant in LAST_WRITE_IS_NEVER_USED MINORITY_ACKNOWLEDGES COUNT_UNCOVERED_LEASE KEEP_PREVIOUS_LEASE; do
  check_model fail "${three_controllers[@]}" "-DMUTANT_$mutant"
done

model=$model_directory/lease_group.pml
fixed_group=(-DOLD_GROUP=7 -DNEW_GROUP=7)
changed_group=(-DOLD_GROUP=3 -DNEW_GROUP=6)
check_model pass "${fixed_group[@]}"
check_model pass "${changed_group[@]}"
check_model pass -DOLD_GROUP=1 -DNEW_GROUP=3
for mutant in GROUP_LEASE_IS_NEVER_USED WRITE_IGNORES_GROUP RESTART_IGNORES_GROUP SMALL_FENCE_QUORUM \
  FENCE_ONLY_LAST_GROUP PROMISE_IGNORES_GRANTS NO_MEMBER_RESTART_WAIT RESTARTED_MEMBER_ACCEPTS_OLD_SERIALS \
  GROUP_LEASE_STARTS_AT_GRANT NO_OUTER_BOUND; do
  check_model fail "${changed_group[@]}" "-DMUTANT_$mutant"
done
