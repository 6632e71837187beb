# `audit` confirmed as black frames that a viewer had seen

**Found by** an independent model test of the operator's tools. A stream moved from A to B, and returned to A when B
hung. `audit` exited with 0 and listed five black frames, of which B had emitted two as visible.

**Cause.** A failover was inferred from the first record of a chain, so a return to an earlier chain was none.

**Fix.** Nothing is inferred. B's records have no closing event, so the period is not confirmed. If B left no record at
all, the epochs on A show that one is missing. See [audit-coverage.md](../audit-coverage.md).

**Cost.** See [audit-coverage.md](../audit-coverage.md).

**Tests.** `tests/regressions/audit/audit_misses_failover_to_earlier_relay.py`, and
`Report.ReturnToAnEarlierRelayNeedsTheEpochInBetween`.
