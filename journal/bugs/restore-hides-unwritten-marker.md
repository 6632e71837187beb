# `restore` did not say that it could not write its markers

- **Found by** an independent model's reading of the code.
- **Symptom.** With a backup on read-only media, `restore` left no markers and printed nothing. A later restore without change records then has only the clock.
- **Cause.** The command turned logging off, from a time when the log went to standard output.
- **Fix.** It prints warnings, to standard error. It still succeeds, because read-only media are a legitimate source. No cost.
- **Test.** `tests/regressions/backup/restore_hides_unwritten_marker.py`.
