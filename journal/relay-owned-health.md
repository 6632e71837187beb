# Health belongs to the relays

## Problem

In release 0.2.0 the controllers judged workers from the relays' events, and a relay dispatched only while a majority had
answered it within 1.5 s. A pause of all controllers of 1.6 s, followed by a slow recovery, blanked every stream for 10.7 s.
With 200 relays and 3,000 workers on noisy hosts there were 444 false quarantines. Events had no age, so the controller
guessed it, with a clock that stopped during silence, four backlog heuristics and a state that withdrew its vote.
[quarantine.md](quarantine.md) and [relay-stalls.md](relay-stalls.md) record that design; their variants no longer build.

[docs/design/worker-health.md](../docs/design/worker-health.md) has the rules that replace it. Figures are from the simulator unless marked real.

## One rule carries P3

A relay sends frames only within 1.5 s of sending a canary that passed on the same connection. For a worker that stays
faulty this is all of P3, under any partition or pause. Verdicts matter only for a worker that fails once and then passes.
Seeing this removed the lease, and with it every reason for a controller to be right about time.

Sharing verdicts still shortens the exposure (one run each):

| | Shared | Each relay alone |
| --- | --- | --- |
| `subset_loss.toml`: last frame to a faulty worker, ms | 62 | 318 |
| The same: blank per million | 31 | 53 |
| `control_plane.toml` at a tenth: last frame, ms | 205 | 363 |

## The model

`tests/model/health.pml` was written before the code: 137,242 states, and 13 weakened variants that must fail. It found no
error in the rules, but each variant names a rule that the code could have missed. Three were easy to miss: a pass counts from
the canary's *sending*, since the answer may wait in a paused relay's socket; a pass ends with its connection; and a relay
keeps verdicts on workers that it does not use yet. The model has one worker and no rankings, so it assumes that the observer
knows whom to tell. Unit tests cover that part.

## Whom to tell

| Option | Why not |
| --- | --- |
| Every relay | When 10% of workers fail, every relay has a verdict and opens 199 connections at the worst moment. |
| Gossip | Each relay would carry every faulty worker of the pool, once a second. |
| The worker lists its relays | Exact, but the worker is the suspect, and existing workers have no such message. |
| Users register with the worker's first relays | About 60 permanent peers for each relay, and a second hop. |
| **The first relays of the worker's ranking; later users subscribe** | No traffic without faults, and five messages for a verdict. |

These were rejected by counting, not built. Two holes appeared while writing the chosen one. A relay that has lost the controllers
drops out of their list, which is exactly when it needs the direct path, so removed relays remain recipients for 10 minutes. And
two subscribers have no direct path to each other; that is a stated limit.

## Timeouts are local

I first planned to share timeouts and to count them across relays, as the controllers did. That is unnecessary. Each relay stops
at its own first timeout and resumes after its own pass, so a stall of 0.7 s costs the worker one canary's round trip. The old
design quarantined it for over a second. A quarantine for timeouts now needs four in a row, about 1 s. Part of the fall in false
quarantines is therefore a different reaction and not better detection, and `worker_suspensions` in the report counts the short
blocks that late frames cause: about 5,300 in `noisy_hosts.toml`, which has 0 to 0.7 blanks per million.

Arrival times replaced `StallDetector` and its special cases. An arrival time is an upper bound, so after a stall an answer can
look late. I treat it as a timeout, since that costs one suspension.

`control_plane.toml` on 64 real hosts, one run: 45 blanks per million and no false quarantine.

## A faulty relay

The controllers used to compare relays and drain the outlier. Now a relay doubts itself: after four wrong answers in a row its
verdicts only request canaries. A relay that is wrong on two canaries in three never has such a run, and emptied the pool in the
unit test, so it also doubts itself while it alone has quarantined most of its subset. In a small cluster such a relay can still
keep half of the workers out of use. P3 and this protection conflict: a true single failure and a false one look the same.
The [self-test](canary-self-test.md) has since replaced both rules.

## Removed

Quarantines no longer double, and nothing is compared with the pool's mean; the first gained no frame, and the second only
repaired the first. With every worker wrong on 1% of its results (`frequent_errors.toml` at 0.4 scale) 1 frame of 528,000 is
black, and `flapping.toml` has none. One score for each link replaces three escalations: it rises by 1 with each error and falls
by 1/16 with each correct frame.

## Controller cost

| Real, 200 relays and 3,000 workers | Cores of a controller |
| --- | --- |
| Release 0.2.0 | 0.45 |
| Reports every 200 ms, heartbeats every 5 s | 0.4 |
| 400 ms and 20 s | 0.28 on the leader, 0.34 and 0.53 on the followers |
| Unchanged reports compared whole; no periodic walk over workers | Not measured here; see [docs/results/scale.md](../docs/results/scale.md) |

I expected messages to be the cost, and the simulator, which charges only for them, agreed. The profile did not: the kernel had a
fifth. The largest item was one tree lookup for each worker of each report, 15,000 a second, at about 2.6 µs each, which I put down
to cache misses. Walks over all workers for the status, the roster and timeouts, and their copies, came next.

The simulator gives the busiest controller 0.07 cores in `control_plane.toml`. `scenarios/scale/ten_times.toml` was stopped unfinished after
40 minutes of CPU time and 20 GB.

A relay has one unanswered report at most, so a slow controller gets fewer reports and there is no backlog to recognize. The
quarantine grew from 1 s to 1.6 s because it must outlast the two report periods of the path through a controller.

## Size

Lines with comments, and `constexpr` constants, of the same files that gave the first count:

| | Lines | Constants |
| --- | --- | --- |
| Before: `src/controller/health` without capacity, `health_view`, `canary_prober`, `stall_detector` | 1,976 | 56 |
| After: `src/controller/health`, `verdict_table`, `worker_health`, `verdict_exchange`, `canary_prober`, `isolation_detector` | 1,326 | 21 |
| New for subsets: `worker_directory`, `worker_subset` | 406 | 11 |

The constants fell by more than half and the lines by a third. With the subsets, whose directory also does a part of the old
`health_view`'s job, the lines fell by about an eighth.
