# A stream could not end while its relay was cut off from the leader

- **Found by** independent model tests of the frame path and of request histories. `publish` failed after 20 s; later it succeeded after 15 s, by its own report.
- **Cause.** The relay tells every controller, but only the leader appended to the [log of ends](../stream-ends.md).
- **Fix.** A follower appends an end that a read of the log still lacks 2 s after it arrived. The append was already a compare-and-swap. The end takes 2 to 3 s.
- **Rejected, on paper.** Forwarding to the leader needs a message, and fails without a leader. Appending at once would triple the writes.
- **Cost.** If the leader is over 2 s behind, the followers' appends compete with its own. Each attempt reads the others' batches, so no end is stored twice.
- **Tests.** `tests/regressions/streams/stream_end_fails_on_relay_cut_from_leader.py`, which now also fails for the 15 s, and `StreamEndTest.IsStoredByAFollowerIfTheRelaysAreCutOffFromTheLeader`.
