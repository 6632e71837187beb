# A restore without records issued lower stream IDs

**Found** by an independent model test of `restore`, in 3 of 3 runs. Each restore adds 1,000 to the term, and the clock adds one a minute. So within 16 hours of a repeated restore, one without change records began at a lower term, and once issued the same stream ID twice.

**Cause.** The marker beside the backup had only the revision.

**Fix.** A second marker has the term. It costs one more empty file.

**Test.** `tests/regressions/backup/restore_marker_omits_term.py`.
