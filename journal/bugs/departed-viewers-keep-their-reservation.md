# Viewers that had left kept their share of a relay's messages

- **Found by** a model that read the egress account, to report it to the leader.
- **Symptom.** After 2,500 subscriptions at 30 frames/s in the life of a relay, it refused every viewer but a stream's first with `NO_CAPACITY`.
- **Cause.** The [reservation of messages](black-frame-fanout-stalls-relay.md) was added for each subscription, and never subtracted. No release had it.
- **Fix.** `SubscriptionTable::erase_subscription` subtracts it.
- **Test.** `ClientLimitTest.ViewersThatHaveLeftReserveNoMessages`.
