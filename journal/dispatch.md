# Dispatch: what each mechanism gains

## Problem

When a tenth of the workers slow to 400 ms, the frames on them must be sent again, and those extra attempts
must not overload the rest. Prior art (summaries of gRPC A6, The Tail at Scale and Prequal, and write-ups of
adaptive hedging) gave three rules: a fixed p95 hedge assumes few slow requests, so the delay must adapt;
hedges need a token budget; and a hedge into a saturated queue waits behind the same work, so balancing comes
first.

## Method

`bench/dispatch_ablation.py` removes one mechanism from a copy of the source and runs the simulator: production
code, no CPU limit, 10 relays, 150 workers. Seeds 1, 2 and 3 are all shown.

`bench/ablation/stress.toml`: 75% utilization; 2% of workers turn gray and 8% slow; 200 of 2,200 streams send
synchronized 300 ms bursts. One frame is 1.9 ppm.

| Variant | Blank ppm | p99 ms | Dispatches per frame | Quarantine ms |
| --- | --- | --- | --- | --- |
| Product (three attempts at the time) | 0 / 0 / 3.8 | 30 | 1.004 | 135 / 132 / 183 |
| No hedging | 352 / 394 / 367 | 31 | 1.000 | 162 / 127 / 131 |
| Two attempts, not three | 27 / 25 / 27 | 30 | 1.003 | 103 / 122 / 107 |
| Random choice among the six | 119 / 294 / 349 | 83 to 102 | 1.040 | 177 / 185 / 135 |
| 2 workers per creator | 119 / 123 / 146 | 30 | 1.004 | 173 / 196 / 103 |
| 3 workers per creator | 3.8 / 13 / 19 | 31 | 1.005 | 145 / 101 / 97 |
| Faces loaded on demand only | 17 / 23 / 13 | 30 | 1.005 | 95 / 141 / 121 |
| No local blocking | 3.8 / 3.8 / 0 | 31 | 1.005 | 163 / 220 / 183 |
| No pool-wide quarantine | 3.8 / 1.9 / 1.9 | 31 | 1.004 | 272 / 138 / 254 |
| No budget | 0 / 0 / 3.8 | 30 | 1.004 | 135 / 132 / 183 |
| No refusal or expiry at workers | 0 / 1.9 / 1.9 | 30 | 1.005 | 135 / 132 / 183 |
| No burst class | 0 / 0 / 0 | 34 | 1.002 | 167 / 122 / 101 |
| **Control: naive hedging** | 956,057 / 952,492 / 953,157 | 140 | 0.88 | 486 / 404 / 1,197 |
| The same without quarantine | 809,447 / 805,267 / 811,574 | 140 | 0.88 | never |

The control hedges at 22 ms to a random worker, with no budget, cancellation, local blocking or expiry. It
collapses as predicted. Its dispatch ratio is below 1, not near 3, because the controllers shed about three
quarters of the frames; most of the rest still miss the deadline. My first control did not collapse (5,000 to
12,000 ppm): the edit changed the condition for a hedge but not the time at which the condition is checked.

Several mechanisms gain nothing above, so I looked for the load where they matter.
`bench/ablation/long_bursts.toml`: 200 streams each send 90 frames at the same instant, far more than the pool
can absorb.

| Variant | Blank ppm | Streams with a blank | Dispatches per frame |
| --- | --- | --- | --- |
| Product | 30,362 / 30,220 / 30,491 | 200 / 200 / 200 | 0.986 |
| No burst class | 22,078 / 22,076 / 22,409 | 2,018 / 1,957 / 2,028 | 0.993 |
| No budget | 30,646 / 30,578 / 30,951 | 200 | 1.189 |
| No refusal or expiry at workers | 30,790 / 30,563 / 30,919 | 200 | 0.986 |

## What I concluded

- Hedging, load-aware choice and the third attempt do most of the work.
- The burst class is a real trade-off. Without it there are 27% fewer blanks in total, because bursts take
  slots from everyone, but about 1,800 other streams lose frames. Isolation is the requirement, so it stays.
- Local blocking and pool-wide quarantine each cover for the other at this size. Both stay: P3 requires the
  quarantine, and a relay with a bad path to one worker has only local blocking.
- The budget saves 17% of dispatches in overload but few blanks. Refusal at workers saves about 1% of blanks;
  the relay already cancels queued attempts. The control shows what happens when all of them are missing.
- With 24% of workers lost (`overload.toml`, one seed), removing the budget, the burst class or worker deadlines
  changed nothing at all (117,258 ppm, 312 streams): shedding reacts before any of them matters.

## Decisions inside the mechanisms

- **The hedge delay is extrapolated, not measured.** The obvious estimator is the measured p99.7. It is biased
  twice: hedging cancels exactly the samples that define it, so it ratchets down, and 10% slow workers push it
  past the deadline. The median and p90 suffer from neither, and a log-normal fit to them gives the tail. I
  rejected the measured quantile on this argument and did not build it.
- **The third attempt came too late for slow services.** I first hedged a second attempt after half of the
  remaining time. With a 40 ms median that left 30 ms, and the third attempt was never sent: 23 ppm on
  `slow_service.toml`. Hedging after half of (remaining − median) gave 9 ppm, for 1.040 dispatches per frame
  instead of 1.030. `long_tail.toml` stayed at 2.6 ppm.
- **A recovered worker stayed unused.** A unit test showed that in a lightly loaded pool a worker that had been
  slow was not chosen again within 6 s: nothing replaced its old latency estimate. The estimate is now reset
  when a long suspicion ends, and decays towards 90% of the pool's mean so that every worker is sampled.
- **One 2 ms scan instead of timers.** A frame would need two or three timer operations. A relay has a few
  hundred frames in flight, and scanning them allocates nothing. It costs up to 2 ms of the deadline.
- **A frame waits at the relay when all six workers are blocked.** Sending it to a blocked worker as a last
  resort would feed a stalled queue and extend the quarantine time.
- **A late tick extends every attempt's overdue time.** Otherwise one pause of the relay makes all its workers
  overdue at once.

## Known weakness

Load reports are one network delay old. With 10 to 15 ms of one-way latency on every hop, the simulator gives
36 ppm on `peak.toml`, 614 on `amplification.toml` (81% utilization) and 4,674 on `admission.toml` (86%). Those
figures include frames that were verified but reached the subscriber after 150 ms, since the two client hops take
25 ms of that. Distant workers need a lower admission limit, which the controller does not yet derive.

## A controller's return cost frames

The independent promise check saw 40 to 50 black frames each time one controller returned while a small pool was
near its admission limit. The returning controller lists every worker as on probation, and relays then probed all
of them at the fast rate: 361 canaries/s instead of 50, which was 30% of that pool. The fast rate now applies only
if no controller reports the worker healthy. No scenario showed this: with 8 slots a worker, the same canaries are
about 5% of the pool.
