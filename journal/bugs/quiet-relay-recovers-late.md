# A quiet relay recovered late from a fault on every worker

**Found by** restoring the limit of 2 s for each run of `WitnessLeaksNothingWhenEveryWorkerStartsToSkipFaces`, which had become a mean of three.

**Cause.** The quarantine and its three canaries take 1.7 s. The episode then ends only after 64 results without a fault. A frame without a safe quorum got two, so
two streams needed 0.5 s for them.

| Black time of four streams after a fault of 0.2 s, in 32 simulated runs | Median | Longest |
| --- | --- | --- |
| Before | 2.12 s | 2.28 s |
| One further result at a time, while fewer than 8 have arrived since the frame began. The retry budget ran out. | 1.95 s | 2.05 s |
| Four further results at once, two of them outside the budget (chosen) | 1.88 s | 1.92 s |

A busy relay takes 1.76 to 1.86 s, and sends nothing more: its other frames supply the 8 results.

**Rejected, not built.** Counting the periodic canaries would end the episode at once. But a fault that spares canaries would then end every episode of a slow stream,
and never raise its quorum. A quarantine of 1.2 s would gain 0.4 s, and return a worker that is wrong only at times a quarter sooner.

**Test.** `tests/regressions/placement/quiet_relay_recovers_late.py` limits each of the 32 runs to 2 s.
