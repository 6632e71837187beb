# A lost relay's load stayed reserved for twice the documented time

- **Found by** the simulator's random faults: an idle pool refused streams, with an admitted load of 3,716 against a real one of 968.
- **Cause.** A stream is kept for up to 180 s while its lost relay may hold a lease. The relay's reservation had expired by then, and the stream's removal began a new one of 180 s.
- **Fix.** Such a reservation ends 180 s after the stream lost its relay.
- **Test.** The simulator's check of the admitted load after the faults.
