# One stream's viewers reserved all egress

- **Found by** an independent model test of the documented limits.
- **Symptom.** One token opened 1,700 subscriptions, and 10 of 10 further viewers of another creator got `NO_CAPACITY`.
- **Cause.** A stream had a share of the relay's subscriptions, but none of its egress.
- **Fix.** A stream's viewers get nine tenths of what the other streams leave.
- **Rejected, on paper.** A share for each token: a second token for the same creator takes the rest. Half, as for the subscription count: a popular stream would lose half of its audience on an otherwise idle relay.
- **Cost.** The largest audience of one stream on a relay is a tenth smaller. The viewers of several creators can still fill a relay together.
- **Tests.** `tests/regressions/delivery/one_token_reserves_all_egress.py`. `HundredsOfViewersAreLimitedByEgressCapacityAndDisplaceNoOtherStream` still expects exactly 200 viewers, now of a capacity of 223.
