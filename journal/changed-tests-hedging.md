# Tests that hedging changed

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `path_comparator_test.cpp` | Replaced by `relay_comparator_test.cpp` | `RelayComparator` replaces `PathComparator`. The three cases remain: growing evidence, no Ping for timely frames, no move for a backlog. A distant publisher is now pinged, but does not move. |
| `FailoverTest` | Seeds 10 to 19 are new and do not hedge. Seeds 0 to 9 hedge, and allow 0 blanks for a pause or a lost host instead of 5. | Stricter |
| `PublisherOverItsRateHarmsOnlyItself` | Its interceptor hides `VerifiedAcknowledgment` instead of `Acknowledgment` | The publisher now gets that message |
| `StreamReturnsToItsFirstRelayWithoutControllers` | The publisher does not hedge | Its set-up needs a move after a pause of 500 ms. The Python test of the same name hedges. |
| `GrayRelayTest` | The publishers do not hedge | They assert what protects such clients |
| `test_audit_log_matches_the_output_across_relay_threads_and_a_drain` | Counts only the records without `is_hedged`, and an output may match either record of its frame | A stall of the host can cause a hedge |
| `audit_misses_failover_to_earlier_relay` | The publisher does not hedge | Its set-up needs black frames after a failover |
| `EjectionStateTest` | Rewritten | The load ramp and the return for lack of relays are deleted, and the confirmation is up to 2 s instead of 100 ms. The growing backoff is still asserted; `BandwidthLimitTest` asserts the cost of relapses, unchanged. |
| `ZoneTest.GrayRelayIsEjectedOnlyWhileItsZoneHasAHealthyOne` | Waits 2.5 s instead of 1 s | The confirmation |
| `RecoveredRelayGetsItsShareBackInSteps` | No longer asserts that the return takes 4 s | The ramp is deleted |
| `NoMoreRelaysAreEjectedThanTheRestCanReplace`, `StreamsLeaveARelayThatCannotBeEjectedAsFarAsTheReserveAllows` | Replaced by `StreamsLeaveGrayRelaysAsFarAsTheOthersHaveCapacity` | The limit on ejections is deleted, and streams that lose frames may use the reserve. No relay exceeds its capacity, and no stream is shed. |
| `StreamsLeaveTheOnlyRelayOfTheirZoneIfItStallsWithoutItsClients`, an expected failure | Now a passing test, with hedging publishers | Publishers that do not hedge still stay |
| `HedgesBackOffForClientsThatShareAStalledHostAndANearlyFullLink`, new | It first required no move and at most 10% more blanks, and never passed. It now allows 5 of 100 streams to move, with and without hedges, and 25% more blanks. Above 2% it is an expected failure. | One stream moves without hedges, and hedges cost 12%. That is a known issue. |
| `HedgingStreamsLoseAlmostNothingIfTwoRelaysStall`, `GrayLinkTest.HedgingStreamsLoseLittle`, new | The first allowed 0.1 s and now allows 0.2 s; it had 0.12 s. The second allows streams to return to the relay. | Their first limits were guesses. Without hedges the limits are 0.6 s and 2 s, as before. |

## With the shared backoff

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `HedgesBackOffForClientsThatShareAStalledHostAndANearlyFullLink` | No move, at most 2% more blanks, and no expected failure | Stricter than its first version, which allowed 10% |
| `HedgingStreamsLoseAlmostNothingIfTwoRelaysStall` | 0.1 s again | Its first limit |
| `GrayLinkTest.HedgingStreamsLoseLittle` | Exactly the relay's streams move again, except with the bandwidth limit. Every case must now evacuate the relay within 3 s. | The first version was wrong for that case: the relay is healthy without its streams, returns, and gets four other streams, as `BandwidthLimitTest` requires. |
| `StandbyWithoutALeaseEmitsNoHedgedFrame` | Every other relay lacks its lease | The publisher now learns of the standby's successor and loses no frame, which `StandbyThatIsReplacedDuringAStallNamesItsSuccessor` asserts. The assertions are unchanged. |
| `StallsThatAllRelaysShareMoveNothingWithAnySeed`, an expected failure | Replaced by `SharedStallsWithinThePermittedDelayMoveNothing` and `StallsThatAllRelaysShareMoveOtherStreamsOnlyAtTheFirstOne` | It required that a publisher without hedges stay through a first stall of 160 ms, while `FailoverTest` requires it to leave a lost relay within five frames ([hedging.md](hedging.md#shared-stalls-and-streams-that-do-not-hedge)). The README still lists the move. |
| The promise check | A pause of a relay under 0.4 s may cost 1 black frame for each stream instead of 10. `futile moves` and the set of a faulty relay's streams ignore hedged records. | Stricter. A hedged record on the standby is no move. |
