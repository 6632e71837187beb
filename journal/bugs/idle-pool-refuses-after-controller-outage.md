# An idle pool answered NO_CAPACITY after an outage of the controllers

- **Found by** an independent model's run of the promise check, and repeated on real processes. c7dc7ce has it too.
- **Symptom.** Streams fill the pool, the controllers and the store fail, and the streams end. For 5 s after the restart, `publish` exits with "the worker pool is full".
- **Cause.** A new leader reserves the part of its predecessor's load that it has not adopted, for publishers that lost both relays. It gave the final `NO_CAPACITY` for that guess too.
- **Fix.** A stream that fits without the reservation gets `UNAVAILABLE`, which clients retry.
- **Rejected, on paper.** Subtracting the ended streams that an inventory lists would shorten the wait, but may subtract streams that the predecessor no longer counted, and so admit too much.
- **Open.** The admission still waits for the reservation, until 7 to 8 s after the restart. A request that began during the outage can time out with `UNAVAILABLE`. The case shows the wait with `--max_seconds=5`.
- **Test.** `tests/regressions/admission/idle_pool_refuses_after_controller_outage.py`.
