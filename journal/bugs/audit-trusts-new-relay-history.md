# `audit` trusted a new list of relays at once

**Found** by an independent model test of the audit, in 3 of 3 runs. The controllers were upgraded, or lost their directories, while three relays were cut off. `audit` said "no leak", without any record of 90 visible frames.

**Cause.** A new history counted as complete from the start of its process, although the earlier process's leases can be renewed for 180 s.

**Fix.** It counts from the time at which the registry knows those leases to have ended. At a cluster's first start, that precedes the first grant.

**Cost.** After such a restart of most controllers, `audit` confirms nothing for about one lease more.

**Test.** `tests/regressions/audit/audit_omits_relays_from_before_history.py`, also with `--upgrade`.
