# Viewers with expired tokens shared one quota

- **Found by** an independent model test of the guards.
- **Symptom.** With `max_subscriptions_per_token = 4`, 8 of 12 viewers received nothing after a drain.
- **Cause.** Relays and controllers keyed the quota of a denied token by the stream token, which is the same for every viewer.
- **Fix.** Clients already repeat their token beside the stream token. If expiry is its only fault, it still selects the quota. Expiry is now the last claim to be checked.
- **Rejected, on paper.** A stream token for each viewer: relays of the previous release would refuse it during an upgrade.
- **Cost.** A viewer of a live stream has one quota for each expired token of that creator that it has kept.
- **Test.** `tests/regressions/delivery/expired_viewers_share_one_quota.py`.
