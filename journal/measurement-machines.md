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
