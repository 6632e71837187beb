# Capacity is the sum of the workers' rates

## Problem

The capacity was all slots over the mean slot time of all results ([capacity-from-results.md](capacity-from-results.md)). Whoever produced most of the
results decided it: the fastest workers, one worker with a false report, or one creator.

## The rule

1. A relay measures each worker. Its rate is its slots over its own slot time, and the pool's rate is the sum. No worker weighs more than its slots.
2. What a worker reports about itself, its wait and its busy slots, can bring it up to its peers and little further.
3. If a frame needs two failure domains, a domain counts for no more than all others together.
4. The round trip proves a capacity at any load. The higher one from busy slots is believed only near the load that it was measured at.
5. Throughput is evidence of capacity only if most workers have a backlog, and not if shedding has lowered it.
6. Every limit expires unless its cause is seen again, and a relay that has just started knows nothing.

## Implementation

`WorkerMeter` measures one worker, and `PoolMeter` bounds it by the medians and sums. `PoolReport` keeps its fields, now filled from that sum, so a leader
and relays of different releases work together. Rule 3 is one new field.

Little's law stays, with its bias for constant slot times and the slower capacity for shedding. Without it the network counts as slot time, which
admitted 409 streams instead of 1,156 at 20 ms ([admission.md](admission.md)). Measuring the network separately could remove all three; that was not built.

## Cost

Simulated with `--frame-bytes 2000`, seeds 1 to 3:

| Scenario | Before | After |
| --- | --- | --- |
| `admission.toml`, admitted streams of 30 frames/s, with no blank frame | 1,176; 1,172; 1,173 | 1,178; 1,172; 1,170 |
| `admission_surge.toml`, admitted streams | 464; 471; 463 | 465; 464; 455 |
| The same, p99 admission time. The last streams wait for rule 4. | 1.0 s | 1.8 to 2.0 s |
| `admission_leader_change.toml`, admitted streams, of which it allows 475 | 468; 474; 464 | 465; 476; 465 |
| `hidden_slowdown.toml`, blank frames of kept streams | 2,042; 1,778; 1,939 | 1,226; 569; 1,548 |

Of 60 runs of 20 scenarios, one missed a limit before (`slow_face_loads_surge.toml`) and one after (the 476).

A raised quorum has its own rules: [raised-quorum-admits-and-sheds-late.md](bugs/raised-quorum-admits-and-sheds-late.md).
