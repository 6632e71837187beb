# `audit` confirmed a period whose last records were lost

**Found by** an independent model test of suspected bugs. After a publisher and its relay were killed together, `audit`
exited with 0 although 1 to 6 visible frames had no record.

**Cause.** A stream's end had no record, so lost records looked like an end.

**Fix.** The relay records an end or the departure of the publisher, and records that stop without one are not
confirmed. See [audit-coverage.md](../audit-coverage.md).

**Cost.** See [audit-coverage.md](../audit-coverage.md).

**Tests.** `tests/regressions/audit/audit_confirms_lost_records.py`, and `Report.RecordsThatStopInThePeriodNeedAClosingEvent`.
