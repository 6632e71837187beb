# `witness` sends each frame's own canary at every rate

**Problem.** Above 800 frames/s, 32 later frames released a held frame without a canary on one of its own workers. Those frames can all be
on correct workers. [witness-onset-leak.md](witness-onset-leak.md) calculates up to 6 × 10⁻⁶ leaks for each frame at the onset of a fault on some workers. That is too rare to
observe, but `OpaqueWitnessTest.LaterFramesOnOtherWorkersDoNotReplaceTheOwnCanary` builds the case, and the earlier code emits the wrong frame.

The switch also made the cost of a frame depend on its relay's load. So relays reported the threshold, the leader refused to rebalance near
it, and the meter guessed from the share of canaries whether a relay was quiet.

**Decision.** Without a checker, no frame leaves without its own canary. Later frames only shorten the wait of 40 ms. The rate window,
`quiet_frames_per_second`, `Leader::may_spread_load` and the canary share are deleted. A predicted quorum now counts the canary too; on
quiet relays it had been one dispatch short.

**Cost**, from `privacy-relay-simulate scenarios/witness.toml --transform opaque`, one seed. A transform with a checker pays nothing.

| | Before | After |
| --- | --- | --- |
| Admitted streams, of 1,000 | 1,000, at 71% utilization | 768, at 80% |
| Canaries among all dispatches | 2% | 34% |
| Delay, p50 / p99 in ms | 28 / 32 | 32 / 37 |
| Modelled relay µs for each frame | 110 | 127 |
| Wrong or blank frames | 0 | 0 |

I had expected only that third. There is a second cost: a wrong canary quarantines its worker, while a wrong frame only suspends it. With
faults in 0.1% of all results, `raised_quorum.toml` at its old load shed 45 of 76 streams. I did not separate the quarantines' share of that from the quorum's.

`witness-leaks`, at 3,000 frames/s with 10 million frames for each rate, had no leak before or after:

| Skip rate | Blanks per million, before and after | Calculated leaks per hour with an onset every 67 s, before and after |
| --- | --- | --- |
| 0.01% | 0 and 0 | 0.93 and 0.65 |
| 0.1% | 3.4 and 1.3 | 2.4 and 1.4 |
| 1% | 14,031 and 44,498 | 3.9 and 2.6 |

So a fault rate of 1% now blanks three times as many frames. A later run of 200,000 frames counted the causes. I had expected the measured rate to cross the limit of the largest quorum, but no frame lacked a quorum size.
Every blank had used its six attempts: a worker's fault discards its votes on all frames in flight, and a frame needs four. Canaries add results to each worker, and so faults within a frame's life.

| Workers | Blanks per million |
| --- | --- |
| 60 | 44,149 |
| 84, with fewer results for each than before the change | 20,296 |
| 600 | 436 |

So the rate depends on the results for each worker, which this model does not limit, and the rest is presumably the longer wait for the own canary. Nothing was changed: keeping such votes would weaken the check of an onset.

| Option, not built | Why not |
| --- | --- |
| One canary serves every earlier frame on its worker | It saves only where a relay sends one worker several frames within a hold. A canary that comes later also misses a fault that ends in between. |
| Hold for 128 later frames | It lowers the odds, but keeps the leak and the switch. |

**Left to do.** A fault that spares the canary and misses both copies on a whole quorum still leaks; no canary can expose it.
