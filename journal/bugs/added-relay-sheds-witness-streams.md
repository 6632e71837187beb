# Adding relays shed `witness` streams

**Found by** an independent model test of [witness-onset-leak.md](witness-onset-leak.md), whose fix caused it. Three relays joined two that
filled the pool, and 12 of 27 streams were shed for good.

**Cause.** Rebalancing took every relay below 800 frames/s, where a frame needs a third dispatch.

**Fix.** Relays report that rate. The leader makes no voluntary move while an even load would be near or below it, unless the pool has room
for three dispatches for each frame. Reserving 800 dispatches a second for every relay was not built: it would refuse streams that
busy relays serve, and would not cover relays that are added later.

**Cost.** In that state an added or restarted relay receives only new streams, and no stream returns to its zone.

**Test.** `tests/regressions/admission/added_relay_sheds_witness_streams.py`.

**Own canaries were counted twice.** This test failed after [the change of the capacity estimate](../capacity-of-each-worker.md), with 14 streams admitted instead of 27. An own canary was
charged to its frame and also subtracted from the capacity, probably hidden until then by the overestimate at half load. It is now only charged, and 4 of 4 runs admit 27.
