# One stream's viewers locked publishers out

- **Found by** an independent model test of the guards.
- **Symptom.** With 8,192 watch connections on each relay, another creator's `publish` was admitted, printed nothing and still ran after 130 s.
- **Cause.** Viewers and publishers share one limit, at which the newest connection is evicted. The publisher's anonymous probe succeeded each time, and each new search
  restarted its 60 s timeout.
- **Fix.** A connection's first `Subscribe` is refused with `NO_CAPACITY` once its stream has as many connections as remain free of 7/8 of the limit. The publisher's timeout
  restarts only when a relay has accepted the stream, and a connection that closes before that is reported.
- **Cost.** A stream has at most 3,584 viewer connections on one event loop. The default egress allows 1,600 viewers.
- **What remains.** Superseded standby connections close after 10 s, so one publish token could fill the limit with 800 handshakes a second.
- **Tests.** `tests/regressions/delivery/viewers_evict_publishers.py`, `ClientLimitTest.ViewersOfOneStreamLeaveConnectionsForOtherStreams` and `.PublisherGivesUpOnRelaysThatAnswerOnlyItsProbes`.
