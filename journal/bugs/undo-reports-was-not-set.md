# `--undo` removed an override and printed "was not set"

Found by three independent model tests. The controller that had committed the removal failed before it answered, and the retry got 412 from its own first attempt. The command reported the
list of its last round.

It now reports what its [first round](cli-undo-applies-twice.md) saw. That costs nothing.

Test: `tests/regressions/overrides/undo_reports_was_not_set.py`.
