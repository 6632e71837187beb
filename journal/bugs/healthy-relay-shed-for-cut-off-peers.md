# Most relays lost the workers, and the other relays' streams were shed too

- **Found by** two independent model tests, of frames and of request histories.
- **Symptom.** With 2 of 3 relays cut off from the workers, the capacity was 0 and all 6 streams were shed for the whole partition. Release
  0.3.0 had recovered all of them in 4.4 s.
- **Cause.** In 0.3.0 a relay without workers was not ready. Ejection replaced that rule, and judges a relay against the median of all relays.
  A cut-off majority was its own median, so it stayed ready, and its slot count of 0 was the median too.
- **Fix.** The median slot count leaves out the relays without a usable worker, and the peer delay those without a canary sample in 1.5 s, unless
  that is all of them. The existing rule then ejects them. The healthy relay's streams lose no frame, and the others are visible again after about 2 s.
- **Tried.** Leaving a relay out of the peer delay as soon as it has no usable worker recovered in 0.28 s. But when all workers were cut off, the last relay
  to notice became the median, and 47 of 100 streams moved in 1 of 5 seeds. Likewise the first relay to reconnect after such an outage moved
  21 or 22 streams in 5 of 5 seeds, so all relays count for 2 s more.
- **Rejected, on paper.** Restoring the rule of 0.3.0: when all workers fail, it makes every relay unready, and streams gather on the first to recover.
- **Cost.** The remaining relays get all streams, as in 0.3.0, and shed the newest if those do not fit. Relays that reach only some of
  the workers still lower the median.
- **Tests.** `GrayRelayTest.MajorityThatReachesNoWorkerIsEjectedAndShedsNoStream`, and the regression case
  `healthy_relay_shed_for_partitioned_peers`. `OutageOfEveryWorkerMovesNothing` checks the opposite direction.
- **The end of an outage.** An outage of every worker still moved streams in 4 of 96 seeds. The 2 s kept the cut-off relays in the median, but they were still judged once most had recovered.
  A relay without a usable worker is now not gray until some relay has had one for 2 s. Seeds 1 to 100 move nothing. The test runs seeds 1 to 5.

## The 2 s of black, and the restart of every worker

- **Causes.** Waiting 1.5 s without a sample was the only way to tell a cut-off majority from an outage that the last relay had yet to notice. And the
  2 s after an outage protected only relays without a usable worker, not those that had one again and were still gray.
- **Fix.** Evidence replaces the wait: a relay is cut off once another has had a result in a report interval that began after the loss. In an outage no relay has
  one. In the 2 s after an outage, no relay is newly ejected.
- **Tests.** `MajorityThatReachesNoWorkerIsBlackForUnderASecond` and `RestartOfEveryWorkerMovesNothing` were expected failures. With their limits unchanged they and
  `OutageOfEveryWorkerMovesNothing` pass for 32 of 32 other seeds.
