# A quiet relay recovers late from a fault on every worker

**Open. Found by** restoring the limit of 2 s for each run of `WitnessLeaksNothingWhenEveryWorkerStartsToSkipFaces`, which had become a mean of three.

| Relay | Black time after a fault of 0.2 s, in 48 runs |
| --- | --- |
| Busy | 1.76 to 1.86 s |
| Quiet | Under 1.1 s in 32 runs, and 2.13 to 2.32 s in the 16 in which the leader had no worker left |

**Cause, by reading.** The quarantine takes 1.6 s. The episode then ends only after 64 results without a fault, which two streams need 0.5 s for.

**Rejected, not built.** Counting the periodic canaries would end it at once. But a fault that spares canaries would then end every episode of a slow stream, and never raise its quorum.

**Test.** That test now limits each busy run to 2 s and each quiet one to 2.6 s, instead of 3 s, and keeps the mean. `tests/regressions/quiet_relay_recovers_late.py` is the expected failure.
