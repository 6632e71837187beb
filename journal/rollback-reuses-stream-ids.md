# A rollback of the store past an election reused stream IDs

- **Found by** an independent model test of the operator's tools.
- **Symptom.** Streams of two creators had the ID 2199023255553, and `audit --stream` merged them. No face had been written, so there was no alarm.
- **Cause.** A stream ID starts with the leader's term. The change record had the higher term, but only `restore` read it.
- **Fix.** A controller starts from its recorded term, and takes over from a leader whose stored term is lower. A new leader records its term at
  once instead of within 1 s.
- **Rejected, on paper.** An alarm: nothing is lost, so an operator would have nothing to repair. Terms from the wall clock: one wrong clock would use up the 24 bits.
- **Cost.** One more sync of the change record for each election, in the background.
- **What remains.** A controller that has lost its change record, or was down during the removed term, can win that very term if it starts first. An
  independent model test found the second; `lagging_controller_reuses_stream_ids` is an expected failure. A fix, not built, needs the terms of a majority before the first grant.
- **Test.** The regression case `rollback_reuses_stream_ids_without_alarm`.
