# An old ticket went live after any election

- **Found by** an independent model test of tokens and limits.
- **Symptom.** A ticket that the leader had refused as expired was granted after the leader's restart, with an expired token.
- **Cause.** A new leader accepted every stream ID of an earlier term for 60 s.
- **Fix.** It accepts only the streams of the stored [ledger](../stream-ledger.md), which also has the options and the cost.
- **Tests.** `StreamLedgerTest.ExpiredStreamStaysExpiredForTheNextLeader` and `GrantThatTheLeaderDidNotStoreResumesOnlyWithAValidToken`.
  `OpenStreamOutlivesItsTokenItsRelaysAndItsLeader` checks the opposite direction.
