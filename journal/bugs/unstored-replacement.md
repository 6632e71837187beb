# A replacement during a store outage was known only to the leader

Found by an independent model test of [the stream ledger](../stream-ledger.md). A grant was opened after the store had failed. The replaced stream stayed live on relays that reached only followers,
and it resumed after the leader restarted, although its viewers had been told `STREAM_REPLACED`.

Followers learned of replacements only from the store. The leader now also lists the unstored ones in its answer to each follower's ping, four times a second. A follower that still
has one at its next poll appends it itself. The append is conditional on the end of the log, so it fails harmlessly if the leader was first.

Cost: 20 bytes for each unstored replacement in each ping, and at most one more store transaction a second from each follower.

That still lost the replacement if every controller restarted before the store returned, and no relay had the newer stream any more. I first thought that this needed a record on the
relay's disk. But each controller already keeps a state row in its change record, so it now writes its unstored replacements there, at most four times a second and only when they change.

What remains: every controller crashes within 250 ms of the opening or loses its disk, while the store is down, and the newer stream also vanishes from its relays. Closing that would make
each opening wait for a disk.

Tests: `replaced_stream_stays_live_without_store.py` and `unstored_replacement_is_forgotten.py` in `tests/regressions`. The latter's `--restart-all` covers the record.
