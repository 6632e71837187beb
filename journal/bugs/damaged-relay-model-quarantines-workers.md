# A relay with a damaged model quarantined every worker

**Found by** an independent model test of video clusters. One relay started with a flipped bit in its recognition model, and a stream on two other relays was black
for as long as it ran. Release c7dc7ce was not affected.

**Cause.** The verdict of a relay without a correct canary [binds the relays that compute the same hash](wrong-canary-does-not-reach-relay.md) of a fixed canary. That hash covered the input
and the expected output. A picture has no expected output: its answer is compared with a reference face, which the relay computes with its own model.

**Fix.** The hash also covers that reference.

**Cost.** With pictures, relays whose CPUs round differently have different hashes. Between those, such a verdict only requests a canary until its relay has had a correct one.

**Test.** `tests/regressions/recognition/damaged_relay_model_quarantines_all_workers.py`.
