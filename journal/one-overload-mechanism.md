# One overload mechanism

It replaces the shedding that [admission.md](admission.md) and [relay-overload.md](relay-overload.md) describe, and Little's law in
[capacity-from-results.md](capacity-from-results.md).

## Problem

Two loops shed. The leader shed at least 9% on one 200 ms report, and the same stall lowered its capacity estimate. Every relay halved its
load and then cut 15% for each sample. When all workers stalled together, every blank was the cluster's own: 2,452 per million in
`shared_worker_stalls.toml`. On 252 noisy hosts, the streams that relays shed were then moved, and the moved streams had 93% of the blanks.
To stay clear of both loops, admission stopped at 78%.

## The two designs

1. **One shedder** (chosen), on the relay so that it needs no leader. `LoadShedder` estimates the capacity that the whole load needs, and keeps
   capacity over demand. It starts at once for a counted loss, and otherwise after missed deadlines.
2. **No shedder** (`bench/overload/priority_refusal.patch`, for commit 3c5ab73). A worker whose minimum wait has exceeded 14 ms for 100 ms
   refuses the newest stream in its queue, down to 28 ms of work, and the relay does not retry. Only the workers' half was built; a relay that lacks
   CPU time still uses design 1.

Simulated, one seed, with the scenarios of `bench/overload/write_scenarios.py`. Each cell has blanks per million, and then the streams with a shed
frame. The first column is without hedging across relays, and the others have it.

| Scenario | Streams | 02fe6bb | One shedder, 20afcc5 | Priority refusal |
| --- | --- | --- | --- | --- |
| Half of the workers die | 400 | 214,458; 243 | 163,319; 166 | 151,569; 329 |
| The same without controllers | 400 | 239,551; 297 | 216,903; 169 | 205,801; 323 |
| A loss to 102% | 800 | 53,817; 125 | 39,245; 254 | 14,600; 398 |
| A loss to 110% | 900 | 130,646; 437 | 95,914; 291 | 71,257; 716 |
| All slow to 18 ms | 440 | 86,267; 71 | 27,395; 207 | 15,774; 174 |
| All slow to 30 ms | 400 | 260,019; 232 | 223,519; 289 | 198,958; 333 |
| 3 of 6 workers of two slots die | 12 | 241,204; 8 | 197,531; 6 | 154,012; 12 |
| 8 of 12 workers of one slot | 7 | 338,360; 6 | 337,302; 6 | 228,042; 7 |
| 13 of 20 workers of 40 ms | 14 | 300,265; 12 | 264,550; 9 | 197,619; 14 |
| Half, with `witness` | 200 | 50,102; 32 | 47,611; 62 | 18,778; 85 |
| Half, at 10 frames/s | 780 | 210,869; 467 | 165,456; 316 | 153,504; 656 |
| Workers stall 20% of the time, 5 to 40 ms | 400 | 1,375; 45 | 37; 0 | 3,833; 212 |
| Relays too | 400 | 0; 0 | 0; 0 | 755; 101 |
| 30% | 400 | 6,370; 77 | 269; 0 | 2,657; 217 |
| 15%, 5 to 150 ms | 400 | 50,505; 80 | 39,954; 0, after the last fix below | 58,880; 363 |
| Two stalls of 0.5 s | 400 | 111,088; 400 | 44,991; 0 | 46,157; 97 |
| 8%, 20 to 100 ms, on a pool that is 83% full | 490 | 35,534; 141 | 17,876; 0 | 39,550; 441 |
| Half die during the 20% stalls | 400 | 94,245; 256 | 84,093; 268 | 75,463; 358 |

Priority refusal has 5 to 63% fewer blanks in a real shortage, because it runs the pool at 100%, and it is a tenth of the code. But a queue holds
only about 16 attempts, so its newest is often not new: four fifths of the streams flicker where a quarter must go, and in small pools the oldest does too.
It also cannot tell a stall from a shortage. Both break a promise, and stalls are the common case. Its stall rows include the hedges' amplification that is
fixed below; before hedging they were 1,037, 833 and 1,750.

## What each step gained, and what failed

| Step | Before | After |
| --- | --- | --- |
| Workers report their busy time. I first used the busy slots of each result, which read 59% at a true 68%, and about 0 with one slot. | Blanks on kept streams: 302 at 102%, 97 with 40 ms workers | 0; 4 |
| Relays agree. I expected equal inputs to give equal shares, but a relay that sends less sees longer waits. The target pressure now falls with the share, and the leader announces the median. | Shares from 0.35 to 0.93 after 10 s | At most 8 of 200 streams out of order, and 20 without a leader |
| The leader moves streams only after 2 s of shedding, and never to a relay that has just shed | 145 moves when half of the workers die | 0 |
| A worker that answers again is probed at once, and affinity sets hold still while no worker is usable. The shedder was right: workers returned over 600 ms and reloaded 547 faces. | 96,884 per million for two stalls of 0.5 s | 76,324 with the probe; 45,245 with everything |
| That probe happens only once. Unlimited, it kept a capped link congested for ever. | | |
| A backlog counts once 2.5 samples are missed. Workers that do not know their slowness miss 88% at 150% load, so a second is too long. | 27 blanks for each kept stream | 10 |
| The demand excludes silent workers. For 450 ms they count as capacity while the others carry their load. A real run found it. | `zone_loss.toml` at two thirds: 361 shed streams | 0 |
| A wait of 140 ms, not 70, counts as a full resource | A full pool with 8.5 ms round trips that loses a tenth: 33,839 per million | 0 |
| A stream returns only with a margin of its own size. My first margin was the whole step, which kept large pools at the first cut (201,616 against 165,977). | The 10th of 12 streams flickered in most seconds | Steady in 8 seeds |
| A relay follows another's shedding if it has counted the loss too. In small pools the first relay's cut cleared the queue, and the others never began. | Streams 9 and 10 of 12 black, and 11 visible | In order in one real run |
| It does not follow for missed frames. That spread one relay's reaction to a stall. | 55,000 to 59,000 per million for stalls of up to 150 ms | 40,000 to 47,000 |
| A standby refuses hedges while half of its workers are overdue | 667 per million for the 20% stalls | 9 to 37 |

A throttled client's read delay once made an idle relay shed, so the delay counts only on a busy loop.

## Admission

Workers have reported their slot time since 02fe6bb, so Little's law, its bias, the backlog limit and the rule for surges are deleted. The limit is
96% of the capacity times one minus the reserve. With 95%, a real pool of 40 workers admitted 655 streams where the share of `full_pool.toml` is 654.
The network's term was linear, which I believe refused streams on a busy machine (2,309 in `full_pool.toml`); it is now quadratic below two slot times.
Simulated at 8.5 ms, that admits 1,016 instead of 957, without a blank.

## Real runs

On 32 cores of a shared host, one run each.

| Scenario | 3c5ab73 |
| --- | --- |
| `shared_worker_stalls` | 42 per million, none shed |
| `amplification`, `admission`, `bursts`, `capacity_loss` | Pass: 0, 0, 10 and 116,262 per million |
| `noisy_hosts` | 27 per million. It fails with 1.092 dispatches for each frame, of which it allows 1.06. |
| `zone_loss` | 2,273, of which 2,124 are the false shedding that is fixed above |
| `full_pool` | 2,309 admitted, 0 blanks, 221 shed in the ramp. With 6% steal: 2,208 admitted and 238,338 per million. |

Commit c125a18, with under 0.2% steal, passed all five of its runs and shed nothing:

| Scenario | Runs |
| --- | --- |
| `full_pool` | 2,450 and 2,482 admitted, of which it requires 2,450; 0 blanks; a p99 of 42 ms |
| `zone_loss` | 0 and 0 per million |
| `shared_worker_stalls` | 82 per million |

Nine runs of 20afcc5 with 16 to 35% steal lost their reports to an error in my script. Their logs show that relays shed for lack of CPU time in seven.

`bench/measure_noise.py` takes every core for 20% of the time. It gave no usable comparison, because other work shared the cores' siblings. With 400 streams on
8 cores the product had 9,111, 301,487 and 153,850 per million, and the variant without reactions 416,750, 364,300 and 10,056.
On a less busy machine, c125a18 shed and moved nothing, and had 12,122, 11,761 and 0. The variant, built from 3c5ab73, had 1,600, 17 and 0. **That misses the goal of
1.5 times.** Reactions are not the cause. I did not separate the other work on the machine from the differences between the two commits.

## Size

The files for capacity and shedding went from 1,351 lines and 66 constants to about 1,290 and 45. The goal was 33. The shedder has 9, and admission 11.
The other 25 measure single workers or choose among them.

## Left to do

[shedding-order.md](shedding-order.md) continues from here, and has the current list.

1. Repeat `measure_noise.py` on an idle machine, with both builds from one commit. `full_pool` has no margin: find why it admits 2,450 where the simulator admits over 2,500.
2. Without a leader, or after a slowdown that only some relays react to, small pools can shed streams out of order.
3. The first cut overshoots for about 0.3 s: 254 streams at 102%. Priority refusal for only that time might avoid it.
4. Workers of one slot get their streams back 1.7 s after the workers return, where others take 0.5 s.
5. A relay that lacks CPU time was not measured again with `bench/measure_overload.py`.
6. With `witness`, the reserve does not cover the double cost of a loss outside the largest domain.
7. The simulator's random seed 104 waits for `is_admitting` on a `witness` pool of one-slot workers whose limit, 75% of 221, has no room for a third stream of 59.
   The earlier formula gives the same limit, so I believe that the run draws too much load. Seed 114 once kept a stream shed with 1 of 9 workers healthy. It passed on a later commit, and is not traced.
8. Seed 134 admits 90.3% of the true capacity after a loss of 5 of 12 workers, and the simulator allows 90%. A loss within the reserve raises the limit to 96% of the
   remaining workers, and a larger loss keeps it there. Either lower it for larger losses or recalculate the check. 38 of the seeds 101 to 140 pass.
