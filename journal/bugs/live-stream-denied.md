# The leader denied a stream that was live

Independent model tests of request histories and of suspected faults found three ways to a final `UNKNOWN_STREAM` for a live creator.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The leader and both relays restart together | The rule for streams that can resume needed a stream ID, and a new subscriber has none. | The [ledger](../stream-ledger.md) is indexed by creator. |
| Both relays are cut off for over 43 s, with the publisher | The leader removed the stream and forgot it. | Its record stays until those relays report, for up to 1 h. |
| A subscriber locates the unused one of two grants | It asked only about that grant, and the live stream had the lower ID. | A subscription that has seen no publisher locates the creator again, in both client libraries. |

The leader could have answered the third with the older stream. Released clients take a smaller ID for a deposed leader's answer, and would
have waited 70 s instead of 5 s. The cost is in [stream-ledger.md](../stream-ledger.md); also, `on_subscribed` can now be repeated before the first frame.

Tests: `StreamLedgerTest.OpenStreamOutlivesItsTokenItsRelaysAndItsLeader`, `StreamOnAnUnreachableRelayIsNeitherDeniedNorResumedAfterItsExpiry`,
`ReplacedStreamTest.SubscriberOfAGrantThatIsNeverOpenedGetsTheOlderStream` and `test_subscriber_of_an_unused_grant_gets_the_older_stream`.

One earlier test required the denial: `UnreachableRelaysTest` expected `UNKNOWN_STREAM` about 27 s into a new leader's term, while that leader
would still have granted the stream's ticket. It now expects that answer at the same time for a creator without a stream, and for this creator after the 60 s.
