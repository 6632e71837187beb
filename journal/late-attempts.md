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
