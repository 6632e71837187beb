# A rollback of the store past an election reused stream IDs

- **Found by** an independent model test of the operator's tools.
- **Symptom.** Streams of two creators had the ID 2199023255553, and `audit --stream` merged them. No face had been written, so there was no alarm.
- **Cause.** A stream ID starts with the leader's term. The change record had the higher term, but only `restore` read it.
- **Fix.** A controller starts from its recorded term, and takes over from a leader whose stored term is lower. A new leader records its term at
  once instead of within 1 s.
- **Rejected, on paper.** An alarm: nothing is lost, so an operator would have nothing to repair. Terms from the wall clock: one wrong clock would use up the 24 bits.
- **Cost.** One more sync of the change record for each election, in the background.
- **A second path.** A controller that had lost its change record, or was down during the removed term, won that very term if it started first. An independent model test
  found it. Each controller now sends its recorded term when it connects, and a leader whose term is not above that of a new peer is elected again. Relays need two controllers before they take streams.
- **Tests.** The regression cases `rollback_reuses_stream_ids_without_alarm` and `lagging_controller_reuses_stream_ids`.
