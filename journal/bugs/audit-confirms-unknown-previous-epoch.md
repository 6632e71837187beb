# `audit` confirmed a handover from an unlisted relay

**Found by** an independent model test of [audit-coverage.md](../audit-coverage.md), before its release. A stream started
on a relay whose log was disabled, or that could not reach the controllers' HTTP ports, and was drained. `audit` exited
with 0 although 78 of 150 frames had no record.

**Cause.** A missing epoch only made `audit` consult the list of relays, and that list had only the relays that had
requested a seal.

**Fix.** A handover whose other side has no record is a reason of its own, in both directions; a relay now records
whether its publisher left for another relay. Controllers also list every relay that is connected on the wire protocol,
so a stream that ran only on such a relay is not confirmed either.

**Cost.** While one relay has no log, `--creator` confirms no period with a stream's start or end.

**Tests.** `tests/regressions/audit/audit_confirms_unknown_previous_epoch.py`, and `Report.HandoverNeedsRecordsOfBothRelays`.
