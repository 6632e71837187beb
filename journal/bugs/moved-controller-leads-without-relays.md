# A moved controller leads without relays

- **Found by** an independent model test of `--replaces`, in 3 of 3 runs; the earlier release has it too.
- **Symptom.** The leader crashed, and its replacement started at a new address before a takeover. It led without any relay, so no stream was admitted.
- **Cause.** A controller without connected relays did not count as isolated, and takes a record with its own index at once. A leader whose relay connections are all reset stayed in office for the same reason.
- **Fix.** The leader's record says that it has no relay. A controller that has one ignores those renewals, and the leader does not count them as proof that it is the only one.
- **Rejected, on paper.** Never leading without relays: a new cluster would have no leader, and `status` a false cause. Delaying only the takeover misses the reset connections.
- **Cost.** A restarted leader that no relay reaches within the takeover timeout causes a second election. Controllers of earlier releases neither set nor read the field.
- **Tests.** `Election.LeaderWithoutRelaysIsReplacedOnlyByAControllerThatHasOne`, and the regression case `moved_controller_leads_without_relays`.
