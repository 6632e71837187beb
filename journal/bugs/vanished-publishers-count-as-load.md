# Streams without publishers keep live streams shed

**Open.**

- **Found by** the simulator's check that streams are visible 5 s after the faults, in seeds 1323 and 15151.
- **Symptom.** After a loss of workers, the leader sheds live streams for up to 10 s, although the pool is only a third full.
- **Cause.** The threshold follows the declared rates of all admitted streams. A stream whose publisher has vanished stays admitted for 10 s, so that it can resume.
- **Rejected, on paper.** Relays could report the rate that they keep. That report lags behind each change of the threshold, so the leader would take restored streams for absent ones and restore too many.
  A status for each absent publisher avoids that, but needs a second total beside the admitted load, and overloads the pool when the publishers return together.
- **Test.** `KnownSheddingTest.StreamsWithoutPublishersCauseNoShedding` is an expected failure.
