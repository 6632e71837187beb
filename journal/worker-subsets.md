# Worker subsets

## Problem

A creator's six workers came from the whole pool, so at the target a relay had about 1,650 worker connections at 4 frames/s
each. With [health at the relays](relay-owned-health.md) each connection also needs its own canaries, which made the whole pool
impossible. Figures are from the simulator, one run each, unless marked real.

## Which workers

| Option | Result |
| --- | --- |
| Each relay takes its best workers by hash | A worker's users are Poisson: with a mean of 3, 5% of the workers have none. Not built. |
| A window on a ring of workers | Even, with few peers. But neighbors share most of their workers, so they fail together and then crowd the same replacements, and a relay's departure shifts the others' windows. Not built. |
| The controller assigns them | Nothing could grow without it. Not built. |
| **Each worker ranks the relays; a relay takes its best ranks** | At the target every worker has 1 to 5 users, and over 96% have 2 to 4. One relay fewer and 15 workers more move less than one worker of a subset. |

The ranking also tells any relay who uses a worker, which the verdicts need. It is recomputed only when the lists change. The
lists themselves are the one part of a relay's memory that grows with the pool.

## How many

| Size | `crowd_bursts`: blank frames, face loads, connections | `bursts`: blank frames, p99.9 in ms, canary share | Relay µs per frame in `bursts` |
| --- | --- | --- | --- |
| Always 30 | 15; 1,070; 30 | 5; 99; 1.1% | 41.6 |
| Four times the load of the busiest 2 s | 15; 1,070; 30 | 1; 93; 1.2% | 41.8 |
| Four times the load of the busiest 200 ms | 10; 3,587; 54 | 0; 79; 1.5% | 42.2 |
| The whole pool of 150 | 4; 558; 150 | 0; 59; 5.2% | 44.9 |

I first chose the 200 ms peak, so that a burst would grow the subset. On real hosts that was wrong twice:

1. The backlog after a stall looks like a burst. At a quarter of the target subsets reached 145 connections, canaries rose from
   2,300 to 6,700 a second, and growth caused 10,000 face loads a second and the worst delays of the run. The simulator shows it too
   once time is stolen: `peak.toml` had 1,251 blanks per million and 102 connections, against 578 and 50 with the 2 s window.
2. Load was the frame rate times the round trip, and congestion lengthens the round trip. On a saturated machine every relay grew to
   the whole pool, which added load.

Growth cannot help when the whole pool is equally busy, and it comes too late for the burst that causes it. So the size now rests at
three users for each worker, leaves that only when the relay's own 2 s load differs by a wide margin, and believes a longer round trip
only slowly. A short burst is served by the 30 to 45 members alone, at the cost of the five frames above. Real, after the change: 41
connections in `control_plane.toml`.

The slow rise had its own fault: the pool's mean service time started from a single result, and a fast one kept a loaded subset small
for a minute.

## Losing a whole subset

Replacements connect at 300 a second. If creators rank only workers that have passed a canary, all of them load their faces on the
first replacement. Ranking the connecting ones too lowers `subset_loss.toml` from 197 to 31 blanks per million.

A stall is slower to replace than a wrong answer, because it takes three canary timeouts: in `two_subsets.toml` the relays concerned are
black for 0.6 s.

## Final runs

Blanks per million for seeds 1, 2 and 3, with 600-byte frames. Every run meets all limits of its scenario.

| Scenario | Blank per million | Last frame to a faulty worker, ms | Most connections |
| --- | --- | --- | --- |
| `amplification.toml` | 0, 0, 0 | 66, 58, 49 | 51 |
| `bursts.toml` | 0, 1.5, 0.7 |  | 33 |
| `controller_outage.toml` | 0, 0, 0 | 57, 71, 60 | 59 |
| `controller_slow.toml` | 0, 0, 0 | 43, 59, 59 | 48 |
| `corruption.toml` | 0, 0, 0 |  | 47 |
| `noisy_hosts.toml` | 0, 0, 0.7 | 275, 129, 293 | 38 |
| `peak.toml` | 0, 0, 0 | 42, 48, 394 | 51 |
| `subset_loss.toml` | 31.1, 17, 10.4 | 62, 70, 46 | 65 |
| `two_subsets.toml` | 568.7, 552.7, 533.3 | 310, 320, 316 | 95 |
| `uneven_relays.toml` | 0, 0, 0 | 47, 52, 86 | 124 |

On real processes the first scenarios saturated the 16 cores that were available, on a machine with other load: over 400,000 blanks per
million, with the generator 50 ms to 1 s late. At 0.4 of their size, `subset_loss`, `noisy_hosts` and
`controller_slow` had no blank frame in one run each, and a second run of `subset_loss` had 43 per million.

`controller_outage` had 154 per million there, and it was a bug that the simulated runs had hidden within their margin. Ten seconds after the
controllers returned, the dead relay left the list and every subset took new members. Each relay counted them as missing until their first
canary, so the pool seemed smaller and the leader shed 82 streams for 140 ms. A worker that is new only to the subset now stays in
the extrapolated part of the pool's size. The next real run had no blank frame.
