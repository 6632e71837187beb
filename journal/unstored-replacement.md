# A replacement during a store outage was known only to the leader

Found by an independent model test of [the stream ledger](stream-ledger.md). A grant was opened after the store had failed. The replaced stream stayed live on relays that reached only followers,
and it resumed after the leader restarted, although its viewers had been told `STREAM_REPLACED`.

Followers learned of replacements only from the store. The leader now also lists the unstored ones in its answer to each follower's ping, four times a second. A follower that still
has one at its next poll appends it itself. The append is conditional on the end of the log, so it fails harmlessly if the leader was first.

Cost: 20 bytes for each unstored replacement in each ping, and at most one more store transaction a second from each follower.

What remains: the replacement is lost if every controller restarts before the store returns, and no relay has the newer stream any more. Closing that needs a record on the relay's disk.

Tests: `replaced_stream_stays_live_without_store.py` and `unstored_replacement_is_forgotten.py` in `tests/regressions`. The latter's `--restart-all` is the expected failure.
