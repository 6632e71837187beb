# Tests changed with the reconnect storm

| Test | Change and reason | What asserts the outcome now |
| --- | --- | --- |
| `UnreachableRelaysTest`, 3 tests | Their lookups go to the leader. A follower that reaches the stream's relays now answers with the placement, where the tests expected the leader's `UNAVAILABLE`. | The same assertions, and one that the follower locates the stream |
| `Election.EachTermHasOneLeaderDespiteStoreFaultsAndPauses` | It needs over 6 terms, and got 6 in 20 rounds of seed 4 after new messages had shifted the random numbers. It now runs further rounds until it has them. | The same assertions, over at least the same rounds |
| `NextStreamTest.WatchEndsWithTheNextStreamOrItsDuration` | Stricter: it no longer accepts `UNAVAILABLE`. | |
| `election_blanks_first_frames_of_subscription.py` | No expected failure any more. | |
| `AdmissionQueueTest.QueuedRequestIsSentOnce` | It needs a queue that lasts over 1 s, and the leader now served it in 0.9 s. The store's latency is 35 ms instead of 20. | The same assertions |
| `ConcurrencyLimitTest`, 2 tests | Deleted with the limit that followed the idle time, which no release had. | `AdmissionQueueTest.RoundTripsDoNotLimitTheRate` and `RetryTimeFollowsTheQueue` |
| `NameResolutionTest.TriesTheNextAddressAfterARefusalAndAfterSilence` | Its set-up fills a listener's backlog with one connection, which now completes with its first segment. It sends a byte. | The same assertions |
