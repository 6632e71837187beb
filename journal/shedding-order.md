# One cutoff for all relays

It continues [one-overload-mechanism.md](one-overload-mechanism.md), and keeps its first design. Unless a section says otherwise, figures are
simulated with one seed, and the scenarios are those of `bench/overload/write_scenarios.py`.

## Problem

Three things were open: the noise experiment missed by a factor of 7 or more, a starved host had 45% blank frames, and the order was inexact.

The simulator's steal took only busy time, so it got `--stall-share`, which stops whole cores with their nodes and clients. I also counted, by a temporary patch,
the *disorder*: the seconds for which streams stayed visible for over 150 ms beside an older shed one, summed over the streams.

**The order was far worse than believed.** The tests covered counted losses. After a slowdown, the first relays to react cleared the queue, and the others never
began. Those relays shed half of their streams for the whole shortage, and the leader then moved them.

| Scenario | Before: blanks per million; disorder; moves | After |
| --- | --- | --- |
| All workers slow to 30 ms | 221,968; 960 s; 230 | 223,000; 0; 0 |
| `hidden_slowdown.toml` | 235,758; 1,930 s | 233,000; 0 |
| `peak.toml` at 0.3, every core stalled 30% of the time. Without a shedder: 65,765. | 87,633; 3,001 s | 59,000; 0 |
| 4 of 10 workers of two slots die | 114,136; 37 s; 19 | 105,000; 0 |
| A loss to 102% | 33,569; 100 s | 22,000; 5 s |
| Half of the workers die without controllers | 216,060; 16 s | 211,000; 21 s |
| Workers stall for 5 to 150 ms | 47,185, with 57 shed streams | 41,000, with none |
| All workers stall for 1.2 s | 141,806, with 49 shed streams | 136,057, with none |

The right column is from before the estimates were simplified, apart from its last row.

## What each step gained, and what failed

| Step | Result |
| --- | --- |
| A relay joins a shortage if its workers' pressure exceeds the share that all relays together keep | Disorder 3,001 to 39 s under stalls. But the late joiners let the first relays cut down to 3%. |
| It joins at once at a pressure above 1, and its backlog then starts again | Without the second part, a relay cut twice and stayed at half of the median. Disorder 1,309 s to 0. |
| Relays propose cutoffs, not shares, report each change at once, and follow the median within a fifth | Each relay's hysteresis had turned one share into different cutoffs. Without the prompt report, small pools had 35 blanks on kept streams instead of 0. |
| An early cut needs a wait above 47 ms in every sample | 57 shed streams to 0 for stalls of up to 150 ms |
| The sample that contains a loss counts with the earlier capacity | 55 blanks on kept streams to 0 in a small pool. The same for a gain restored streams 0.2 s sooner, but overloaded the cold workers: 112 blanks. |
| A target wait of 21 ms while relays follow the median | 99,000 to 59,000 per million under stalls, whose waits had counted as overload. A quadratic term for the wait was worse. |
| Without a leader, the target still rises as the share falls | One gentle law for both cases had ten times the disorder without a leader. |
| With `witness`, the wait counts once for each dispatch | Runs with over 5 blanks on kept streams: 8 of 24 to 1 of 24 |
| Affinity sets hold still for 420 ms after an outage, not 140 | Quarantined workers return over three canaries. 542 face loads and 275 shed streams to 0. |

## The raised quorum at 143 streams is not fixed

Its test asks for 80% of the frames in the mean of three seeds, and 77% in each. Over 24 seeds the old shedder keeps 81.7%, and so does the new one, with a
deviation of 3 points between seeds. So the 76.8% was an unlucky draw, and any change of a message draws again.

The pool is 97 to 99% busy in these runs. Each frame has its own canary, one in 1,000 of them is wrong, and each quarantines its worker for 1.7 s. That gives a ceiling of
81% once the quorum has risen, and the number of quarantines is the noise. A longer target wait kept 82.7% but blanked kept streams, and no ramp for returning workers kept 82.0%.
A real margin needs fewer canaries or a shorter quarantine, which both trade against leaks. So the test stays an expected failure, and the one beside it has 133 streams instead of 123.

## Real runs

On 32 cores of an AMD EPYC virtual machine that ran nothing else, alternately, with both builds from one commit that precedes the last two steps above.
Every core was taken in bursts of 5 to 40 ms. Cells have blanks per million, and the host's own steal in brackets.

| Load | Share taken | Product | Never sheds or moves |
| --- | --- | --- | --- |
| 1,200 streams | 20% | 7.4 / 0 / 0 | 9.3 / 7.4 / 1.9 |
| 2,000 streams | 20% | 81,300, 0 shed, 779 moved (4.8%) | 13,704 (2.1%) |
| 2,000 | 30% | 253,189, 544 shed (5.5%) | 358,532 (9.5%) |
| 2,000 | 40% | 388,679, 930 shed (2.7%) | 317,490 (1.6%) |

**The noise experiment passes at a size that fits.** The earlier miss was most likely other work on the machine: in a run that I repeated on the shared one, with 63,570 per million,
the blanks began 6 s before the bursts, and the last 10 s of bursts had none.

**With 2,000 streams the host lacks CPU time**, and the load generator's p99 lag is 36 to 122 ms. Most blanks are `deadline` and `late`, with or without reactions, so the
shedder does not cause the 45%. It does not cure them either: a relay that starves in bursts rarely has ten late samples in a row. The first such row is six times
the variant, and I did not separate its moves from its steal.

`noisy_hosts` had 1.046 dispatches for each frame, in one run. `full_pool` failed twice with 7 to 8% steal: 2,386 and 2,459 admitted, 32,810 and 14,589 per million, and over 1,300 moves.
Its slots took 14.3 ms there instead of the nominal 13.6, which is why real runs admit fewer streams than the simulator's 2,537.

Commit aba4ea0 has all steps, and ran three times on a machine of the same kind:

| Scenario | Runs | Limit |
| --- | --- | --- |
| `shared_worker_stalls`, blanks per million, none shed | 5 / 0 / 17 | 100 |
| `noisy_hosts`, dispatches for each frame | 1.046 / 1.046 / 1.046 | 1.06 |
| `full_pool`, admitted streams | 2,469 / 2,505 / 2,461 | 2,450 |
| `full_pool`, blanks per million | **269** / 0 / **3,897** | 25 |
| `full_pool`, shed streams; moved streams; steal | 0; 510; 3.0% / 0; 0; 0.4% / **194**; 907; 3.8% | 0 shed |
| `capacity_loss`, one run, blanks per million | 105,756, with 254 blanks on kept streams | 150,000 |

So `full_pool` passed one run of three. It keeps the machine 79% busy, and failed in all four runs with 3% of steal or more. The limit of 87% leaves its workers
less slack than 86.4% did, and I did not measure whether that contributes.

## Deleted

| Mechanism | Why it was not needed |
| --- | --- |
| The leader's memory of the pool's earlier size | It filled a reduced pool to 96%, which failed simulator seed 134. The limit is now 87% of what is healthy. |
| Each worker's sums for an interval, beside its moving mean | Only admission reads them, and it averages over 5 s. |
| Each worker's mean utilization, the optimistic prior of its speed, and a second gain | Canaries sample every worker. Nine scenarios of surges, unequal workers and bursts had no more blanks without them. |
| Face loads that grow with the relay's streams; the pacer's minimum share; the age of a relay's last frame | The fixed values cover the target's 200 streams for each relay. |

By `wc -l` and the `constexpr` constants of the same files, capacity and shedding have about 1,265 lines and 26 constants; 02fe6bb had 1,351 and 66. The shedder also has
a few plain factors, such as its three deadlines, which that method does not count.

## Simulator seeds

Seed 104 was the check's error: canaries take a fifth of that pool, and its steady streams leave no room for another. The check now accepts a full pool whose load is exactly theirs and whose
capacity is within a tenth of the true one. Seeds 397 and 436 passed before this work, because other changes had altered their schedules, so they are not traced.

Of 420 new seeds (31000 to 31659, 60 of each hundred), on the commit before the last step above, 7 fail. None breaks P1 to P5. An earlier sweep had 12 in 2,000, and I did not
sweep the commit before this work, so the rise may or may not be from it.

| Seeds | Failure |
| --- | --- |
| 31320 | Without a leader, one relay keeps 16% while the others keep all. It takes the pool's 40% of utilization for that of its own share, so the next stream never fits until noise lets it in. |
| 31542, 31559 | `witness` without a leader, after a pool outage. The workers are 90 to 100% busy at under half of a load that fitted before. Why is not traced. |
| 31231, 31330, 31631 | Black for `deadline` or `no_lease` more than 5 s after the faults. Not traced. |
| 31406 | 11 blanks, 1 s after the undo of a `force-black`. Not traced. |

52 files of `scenarios/` and `scenarios/extra/` ran in the simulator with frames of 600 bytes, and all passed. The other 17 are too large, or did not finish in the time that I had.

## Left to do

1. A relay that lacks CPU time in bursts should shed, and streams should not move between relays that all starve.
2. `full_pool` fails with 3% of steal, and moves hundreds of streams then. Find out whether the moves cause its blanks.
3. After a stall of all workers of over a second, a fifth of the frames miss their deadline for 0.3 s. After one of half of them, some streams stay shed for 0.4 s.
4. The first cut after a slowdown is still up to half, however small the shortfall is.
5. With `witness`, the reserve does not cover a loss outside the largest failure domain, and small pools refuse early.
6. The seeds above. For 31320, a relay without a leader could raise its share while the pool is under half busy.
