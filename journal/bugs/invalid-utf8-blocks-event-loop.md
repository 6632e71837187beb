# One invalid UTF-8 byte hung a node whose log was blocked

**Found by** an independent model test of the guards. With stderr a full pipe, one anonymous message with the token
`0xff` stopped 5 of 5 nodes, and the relays still answered `/readyz` with 200.

**Cause.** libprotobuf reports an invalid `string` field with `fprintf(stderr)` on the calling thread. A relay's
readiness was a flag that a stalled loop never cleared.

**Fix.** Nodes install a protobuf log handler that uses the non-blocking, rate-limited log, as they do for libevent. A
relay loop's readiness expires after 2 s. No other code of a node writes to stderr. The search for uncaught exceptions
led to [thread-limit-aborts-relay.md](thread-limit-aborts-relay.md).

**Rejected, without building them.** Changing the fields to `bytes` would leave every later `string` field exposed.

**Cost.** A relay whose loop stalls for 2 s fails `/readyz` meanwhile.

**Tests.** `tests/regressions/operations/invalid_utf8_blocks_event_loop.py`. No known input stalls a loop any more, so
`stalled_relay_stays_ready.py` tests the expiry of readiness by stopping a relay's threads with ptrace.
