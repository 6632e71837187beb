# Which machine can judge a scenario

## Problem

`peak.toml` passed in the simulator at once and failed on the first real machine with 818,540 blanks per million.
I had to tell faults of the product from faults of the measurement.

## Every full-size run of `peak.toml` on one machine, after the baseline

| Set-up | Blank ppm | p99 ms | Note |
| --- | --- | --- | --- |
| 16 cores, compilers on the other 16, 39% steal; before the speed work | 818,540 | 6,324 | 615,631 missing frames: a real bug, see below |
| 22 cores, light work on the others | 339 | 56 | |
| The same, 10 load threads instead of 6 | 40 | 54 | |
| The same, 8 load threads with 1 ms coalescing, relays at 2 ms | 32 | 63 | No less CPU; not kept |
| 28 cores, 6 of them shared with compilers | 5,144 | 112 | Sharing cores is worse than having fewer |
| 22 cores, the other 10 saturated, almost no steal | 3,331 | 116 | Probably sibling hardware threads; not isolated |
| 28 cores; steal of 108, 21 and 3 core-seconds | 706,004 / 0 / 0 | 3,162 / 35 / 30 | |
| 32 cores, nothing else running | 0 / 0 / 0.6 | 32 / 31 / 31 | |

The runs on 22 busy cores also covered `corruption` (0 and 451 ppm; 4,527 on shared cores), `amplification` (1,296;
207,320 on shared cores), `bursts` (0) and `relay_crash` (53). I stopped those series, since they measured the
neighbors. All kept every invariant.

The idle machine is not immune either. Commit 78d3b8d ran five scenarios three times there as a comparison. In one
round the host withheld 384 core-seconds, and four scenarios failed with 4,124 to 31,518 ppm; its other two rounds
passed. `store_outage` had 0.6 to 3.3 ppm on that commit and 7 to 34 on 32b3b54. Both are within the limit of 110, and
I did not find the cause of the difference.

## What I learned

- The scenario needs about 17 cores: 7.5 for 150 worker processes, 5.5 for relays and 4 for the generator. A worker
  spends about 120 µs on a frame; a profile of the whole machine was mostly kernel time, led by wake-ups.
- The generator's own lag is the quickest sign of a starved run. Steal is the second, but its absence proves nothing.
- Separate virtual machines did not help: their tunnelled network added about 25 ms at p99 ([scale.md](scale.md)).
- The starved runs were still useful. The first lost whole streams, because TLS handshakes timed out and restarted
  under load ([failover.md](failover.md)). After that fix, a run with 70% blanks lost no frame.
- One weakness was real: a relay that lacked CPU delayed all its streams instead of shedding some. See
  `relay-overload.md`.

## The second series

Machine names are those of the final runs of release 0.2.0. These came before
them, on machine A, one run of each scenario. None violated an invariant; one report of the first row was lost.

| Commit | Steal | Passed | Failures |
| --- | --- | --- | --- |
| 0f5df00 | Up to 8 cores | 2 of 10 | Handshakes at a move ([standby-connection.md](standby-connection.md)), `slow_service`, and late frames |
| 0f5df00 | Up to 2 cores | 1 of 11 | Late frames in episodes of 0.3 to 1.4 s; 12 to 15 blanks at the start of a fault |
| 11ec17a | None, then 13 to 20 cores | 7 of 10 | The three runs with steal |
| 43c8030 | Under 0.15 core | 18 of 18 | |
| 4c06b75 | 7 to 10 cores in four runs | 11 of 15 | Those four |
| 8f452a3 | 4 to 10 cores in six runs | 4 of 10 | Those six |
| fe4e492, the final source | Up to 3 cores | 5 of 7 | `peak`, 4,802 ppm with 121 core-seconds of steal; `amplification`, 2,280 ppm with 26 |

- **Steal explains most failures, but not all.** The last one in the table was a single episode of 1.2 s. On 0f5df00,
  `rolling_restart`, `long_tail` and `bursts` had such episodes with almost no steal. The first was a placement defect
  ([rolling-restart.md](rolling-restart.md)). For the others we suspected TCP, but its counters showed no drops, and neither
  the congestion control nor a larger read budget changed anything. The first touch of a page costs 14 µs on these machines,
  which is a guess at the cause and no more.
- A busy loop before a run does not predict the run's steal. A probe that sleeps and wakes does better, but of the seven
  final runs that failed on A, two started after a quiet probe.
- The six scenarios that failed on A were repeated once on B, three runs each. That was decided before the first of them, and
  both series are reported.
- Shedding changes what a starved run looks like. With 8 to 10 cores stolen, `relay_crash` had a p99 of 2 s before it, and
  115 to 346 ms with it.
- In two starved runs a faulty worker still received a frame after 4.6 and 8.2 s. A relay whose iterations take over 20 ms
  extends every canary's timeout, so a slow worker never fails one. That reading is from the code; the runs have no trace.
  [relay-stalls.md](relay-stalls.md) has the reproduction and the fix.

## Short episodes with little steal

The failure with only 26 core-seconds of steal suggested a defect of the product. I ran `amplification` 18 times on the same
source, and sampled every 0.2 s each CPU's steal, each relay and load thread's run time and run-queue delay, TCP counters and
page faults. A thread pinned to each CPU logged wake-ups that were over 15 ms late.

| Runs | Blank per million | Steal in the run, core-seconds | Steal during the episode |
| --- | --- | --- | --- |
| 14 | 0 | 0.3 to 9.1 | |
| 4 | 494, 911, 1,047 and 1,087 | 2.7 to 4.0 | 1.6 to 2.5 core-seconds within 0.4 to 0.7 s |

- **A run's total hides the cause.** Each episode began in the sample in which steal rose from about zero to 3 to 6 cores, and
  ended with it. The run with the most steal passed, since its steal was spread out.
- I had expected one virtual CPU to be descheduled for a second. None was: the longest late wake-up was 17 ms, and no CPU had more
  than 80 ms of steal in a sample. All CPUs were delayed a little, so idle time halved and the busiest threads saturated.
- Page faults and retransmissions rose too, as effects. One episode's first sample had only 524 faults, and there was no TCP
  timeout and no compaction stall.
- The load threads are the busiest, at 73%, so I tried 10 instead of 6. As a repeatable disturbance, a high-priority thread took a third
  of every CPU for 0.4 s every 5 s. Six alternating runs each: 0 blanks in every run with 6 threads; 0 in four, 0.5 and 10.9 with
  10 threads, which also cost 5% more CPU time. The default stays. That disturbance is evidently milder than steal, because the guest's
  scheduler can see it and move threads.

## The third series

b9f8531 ran every scenario three times on B. When its first runs there met heavy steal, I started `scenarios/` on A too: all 33
passed, with at most 13 core-seconds of steal. The promise check then led to three small fixes, so `scenarios/` ran on A again
with 810810f. The documentation has that last series, and the runs of `scenarios/extra/` on B, which were not repeated. No run
violated an invariant. These are the other runs on B:

| Scenario | Passed | Blank per million | p99 delay, ms | Most dispatches per frame | Steal, core-seconds |
| --- | --- | --- | --- | --- | --- |
| `peak` | 2 | **27** / 0 / 0 | 54 / 31 / 30 | 1.000 | 170 / 28 / 3 |
| `corruption` | 2 | 0 / **1,019** / 0 | 35 / 31 / 30 | 1.000 | 125 / 11 / 6 |
| `amplification` | 2 | **0** / 0 / 0 | 50 / 31 / 31 | 0.999 | 183 / 27 / 13 |
| `bursts` | 2 | 8.9 / 0 / **287** | 39 / 35 / 35 | 1.000 | 163 / 53 / 9 |
| `relay_crash` | 2 | **368** / 0 / 0 | 52 / 32 / 30 | 1.000 | 179 / 63 / 5 |
| `relay_silent` | 2 | **3,321** / 601 / 410 | 70 / 30 / 31 | 0.999 | 224 / 43 / 4 |
| `registry` | 3 | 0 / 0 / 0 | 29 / 29 / 30 | 1.000 | 106 / 14 / 45 |
| `store_outage` | 2 | **0** / 0 / 0 | 49 / 29 / 30 | 1.000 | 213 / 5 / 87 |
| `admission` | 3 | 0 / 0 / 0 | 33 / 31 / 31 | 1.000 | 130 / 13 / 55 |
| `capacity_loss` | 3 | 134,664 / 134,585 / 134,813 | 41 / 43 / 41 | 0.865 | 22 / 12 / 60 |
| `witness` | 3 | 0 / 0 / 0 | 32 / 32 / 32 | 2.000 | 4 / 11 / 31 |

The second `corruption` run and the third `bursts` run failed with little total steal and late frames only. That matches the
short episodes above, but I did not sample them. Builds and tests shared the machine during part of the third round.
