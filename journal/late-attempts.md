# Attempts near the deadline

## Slow services

`slow_service.toml` (median 40 ms, p99 80 ms, the peak faults) missed its limit of 10 blanks per million in 4 of 12
simulated seeds, and in both runs on a real cluster (11.7 and 14.0). I printed the attempts of every black frame.
Nearly all had a first attempt on a worker that had just turned slow, a second at about 75 ms and a third at 87 ms.
A healthy worker misses the remaining 63 ms 6% of the time and the remaining 51 ms 21% of the time. About 200 frames
are caught when the fault starts, so 3 are lost with no further fault.

An attempt at 90 ms is needed by 0.3% of frames, so a fourth is nearly free. Simulator, seeds 1 to 12; one frame is 2.3 ppm:

| Variant | Mean blank ppm | Worst | Dispatches per frame |
| --- | --- | --- | --- |
| Three attempts | 8.4 | 14.0 | 1.041 |
| Four, spread evenly over the slack | 7.0 | 18.6 | 1.053 |
| Three, and a worker accepts a short wait | 8.2 | 11.7 | 1.036 |
| Both | 2.3 | 9.3 | 1.046 |
| **Both, and 4 ms before a worker that refused is asked again** | 1.6 | 4.7 | 1.046 |

**Neither change gains anything alone.** I expected a fivefold gain from the fourth attempt, but workers refused it: with
no free slot, a worker required time for its 93rd percentile (about 62 ms) plus the wait, which no late attempt has. The
relay then used up the frame's eight attempt IDs on refusals within 3 ms. A worker now also accepts an attempt whose wait
is less than half of its slack over the mean. The last row's gain is inside the noise; it stays because it is two lines.

On real clusters, six runs after these changes had 7.0, 2.3, 7.0, 2.3, 11.7 and 7.0 ppm, so the limit is still missed at
times. An earlier hedge would exceed the scenario's 1.05 dispatches per frame.

`witness` already had four executed attempts, and keeps four: a fifth would give faulty workers more chances to agree.

With the changes of the next section, 16 seeds have 22 blanks (3.2 ppm), 14 of them at the start of the fault.
Four had a face change between the first attempt and its hedge. The hedge needs the new
face, which makes the first attempt obsolete, although its result then arrives in time. Keeping two verifications for one
frame would save 0.6 ppm, and I did not want that in the code that P1 depends on.

## A second look at slow services

A real cluster still gave 2.3, 11.7 and 7.0 ppm. In the simulator, 64 seeds of `slow_service.toml` have 93 blanks: 76 in the
first 0.5 s of the fault, 11 after a face change, and 6 others. Most of the 76 had a first attempt on a slow worker and
three more from 75 ms on, on healthy workers, that all missed. The first hedge cannot be earlier: hedges already use 4.4% of
the 5% that the budget gains.

One run has about one blank, so I screened ideas on a copy with seven short faults of 12 slow workers each. The standard error
is about 1.5 ppm with 12 or 16 seeds, and 1 with 32.

| Variant | Seeds | Blank ppm | Dispatches per frame |
| --- | --- | --- | --- |
| Unchanged: the first hedge at z = 1.9, later ones 8 ms apart | 32 | 15.2 | 1.050 |
| z = 2.1, later hedges 2 ms apart | 12 | 12.8 | 1.047 |
| z = 2.2, 2 ms apart, five attempts | 12 | 14.4 | 1.052 |
| z = 2.0, later hedges share only the time beyond the first hedge's delay | 32 | 8.6 | 1.052 |
| Hedge at the median if another attempt on the same worker is overdue | 12 | 10.5 | 1.059 |
| Double the cost of a worker that has been silent for 1.2 or 0.8 service times | 12 | 13.8, 11.5 | 1.050 |
| For hedges, a cost that grows with the square of that silence | 16 | 14.4 | 1.050 |
| Ten combinations of these | 12 to 32 | 7.8 to 16.5 | 1.043 to 1.058 |

**The best row did not survive a check on other workloads.** On `slow_service.toml` itself it gave 2.8 ppm against 2.9 (32
seeds). With a median of 30 ms and a p99 of 90 it gave 479 ppm against 6.6 (8 seeds), at 1.059 dispatches per frame, which is
about where the budget runs out. `long_tail.toml` went from 1.032 to 1.041. The cost for silence left 80 blanks at the start of
the fault in 64 seeds, against 72 and 76 without it. Hedging a worker's other attempts needs 0.9% more dispatches, which the budget
does not have. None of these is in the product.

**The face changes have a simple fix**, outside the code that P1 depends on. A hedge with the new face discarded an attempt that
was almost certain to finish. Now the frame waits for that attempt if a replacement would have less than its normal time. The 11
blanks became 0 and the total 73 (2.7 ppm instead of 3.4), with the same dispatches. Seeds above the limit fell from 5 of 64 to 0,
partly by chance: the blanks at the start of the fault remain, so a run can still exceed it.

## A backlog in the whole pool

The promise check's recorder once stalled all of its publishers together by accident. A backlog of 30 ms then cost 46
frames: every attempt was late, 31% were hedged, and a hedge has its frame's deadline, so it starts at about the time
that the first attempt does. The token bucket did not help, because it is sized for the start of a fault. A pause of a
virtual machine has the same effect as that stall.

Workers report each attempt's wait. The relay now takes the median of the last five as the pool's wait, and allows late
attempts that much more. Simulator, mean blank ppm of three seeds, with all publishers stalling together every 3 s:

| Variant | 12 workers of 2 slots and 20 ms, 120 ms stall | 24 of 8 slots and 13 ms, 100 ms stall | The same, 150 ms |
| --- | --- | --- | --- |
| Before | 4,479 | 5,751 | 27,468 |
| Postpone only the blocking of the worker | 3,625 | 6,598 | 25,535 |
| Postpone the hedge too | 1,458 | 3,109 | 16,705 |
| The same, but hedge at the latest 1.5 medians before the deadline | 1,750 | 2,779 | 16,655 |
| As built: only for waits above half of the median | 1,958 | 2,741 | 15,973 |
| **And a bursting stream's next frames stay in the burst class** | 2,104 | 1,106 | 12,892 |

The middle column is `bench/ablation/common_stall.toml`. Without the threshold, ordinary short waits delayed hedges, and
`slow_service.toml` went back up to 6.6 ppm; with it, 2.5.

Nearly every frame that is still lost is a burst frame that later frames overtook. The last row stops a stream's own later
frames from doing so. I also tried ordering a burst attempt as if its deadline were 50 or 70 ms later, instead of last:

| Burst attempts | The middle column above | Streams with a blank in `long_bursts.toml`, where 200 burst |
| --- | --- | --- |
| **Last** | 3,109 | 200 / 200 |
| 70 ms later | 24 | 386 / 416 |
| 50 ms later | 0 | 949 / 1,122 |

That is a large gain, but one stream's burst then costs other streams frames, so it is rejected. It is the
`burst_penalty` variant of `bench/dispatch_ablation.py`.
