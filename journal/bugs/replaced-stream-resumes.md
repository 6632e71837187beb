# A replaced stream went live again

- **Found by** an independent model test of the clients.
- **Symptom.** A publisher was suspended for 35 s while the creator went live from another device and ended that stream. The first
  stream's viewers got `STREAM_REPLACED`; then it resumed, and a new viewer got 30 of 30 frames. A change of leader had the same effect.
- **Cause.** Only a stream that was still in the leader's table was marked as replaced, and only in that leader's memory.
- **Fix.** The opening of a stream is stored as a replacement whenever the creator may have an older one. A ticket is refused if the
  creator has a newer replacement or a newer end. [stream-ledger.md](../stream-ledger.md) has the design, the options and the cost.
- **Tests.** `StreamLedgerTest.StreamThatWasReplacedAfterItsTimeoutNeverResumes` and `NextLeaderDoesNotAdoptAReplacedStream`.
