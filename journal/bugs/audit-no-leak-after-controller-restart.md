# `audit` said "no leak" after a restart of the controllers

**Found by** independent model tests of the operator's tools and of recorded histories. With a relay and its copy's
holder stopped, `audit` exited with 0 on 153 records for 300 frames. It also missed a creator's whole earlier stream,
and relays that returned with empty disks.

**Cause.** The list of relays was only in the controllers' memory, and a relay that answered was taken to have all of
its records.

**Fix.** Controllers keep the list on disk, and each relay states for which intervals its archive is complete. See
[audit-coverage.md](../audit-coverage.md).

**Cost.** See [audit-coverage.md](../audit-coverage.md).

**Tests.** `tests/regressions/audit/audit_no_leak_after_controller_restart.py`, and
`test_stream_that_left_no_record_is_not_confirmed_by_the_next_one`.
