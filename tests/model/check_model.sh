# shellcheck shell=bash
# Defines check_model, which checks the file $model of this directory with Spin.

model_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
model=
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit

# Usage: check_model pass|fail MACRO...
check_model() {
  local expected_outcome=$1 outcome=incomplete optimization=-O0
  shift
  [[ $expected_outcome == fail ]] || optimization=-O1
  spin "$@" -a "$model_directory/$model"
  cc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o verifier pan.c
  ./verifier -w22 -m1000000 >output.txt
  if grep -qE 'assertion violated +[!(]' output.txt; then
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
