# Admission, placement and shedding

P5 needs three things: a capacity figure that is true, a count of grants that is never behind, and a reaction to
lost capacity that is faster than the queues can grow. The count was easy. The other two each failed in a way that
the scenarios did not show on their own seeds.

Figures are from the simulator unless marked real. Variants are in `bench/ablation/controller_variants.toml`:
`bench/dispatch_ablation.py SCENARIO --variant NAME --seeds 2`. Two values are seeds 1 and 2.

[capacity-from-results.md](capacity-from-results.md) has since replaced the capacity estimate and changed the limit to 78.5%. The
reasons for counting, pacing and the shedding steps below still hold.

## Counting

The leader installs a stream on both relays before it answers, so every usable ticket is in some relay's inventory and
nothing about streams is in the store. Writing each grant to the store was rejected without a trial: it would put
2,000 writes/s there and would stop standby replacement during an outage.

Inventories miss a stream whose two relays are both silent. The leader's record, rewritten every 250 ms anyway,
therefore carries the admitted frame rate, and the successor reserves the difference for 5 s.

Real runs, one each, 30 workers (about 590 streams), 1,200 creators:

| Scenario | Admitted | Blank | p99 delay |
| --- | --- | --- | --- |
| `admission_surge.toml`: 1,000 requests in one instant | 466 | 0 | 32 ms |
| `admission_leader_change.toml`: leader killed during the surge | 458 | 0 | 31 ms |

## The limit

`admission.toml` fills the pool and then kills 9% of the workers.

| Limit | Admitted | Blank per million |
| --- | --- | --- |
| 78% (chosen) | 1,157 / 1,155 | 0 / 0 |
| 82% | 1,216 / 1,215 | 0 / 0 |
| 86% | 1,275 / 1,274 | 31,879 / 32,995, all shed |
| 78%, 20 ms round trips | 1,156 / 1,156 | 1,780 / 4,953, late or past the deadline |

I expected 82% to show the knee at 85% that the initial queueing model has. It does not: the dispatcher holds 90% on a fast
network. The last row is why the limit stays at 78%. With stale load reports, the 86% that remains after the loss is
already too much. The next section adapts it.

## One limit does not fit every pool

The promise check saw black frames on running streams during surges, on 12 workers of 2 slots and 20 ms. I expected the
limit to be wrong for that pool. It was not: the simulator gave 0 blanks at 77%, and the causes were synchronized stalls of
the recorder and hedges into the resulting backlog (`promise-check.md`). Other pools did fail. Each row fills 12 to 30 workers
to 30%, requests the pool's whole capacity in one instant, and kills a tenth of the workers. Three seeds together:

| Slots | Median / p99 | Round trip | Fixed 78%: admitted, blank per million | Usable fraction: admitted, blank per million |
| --- | --- | --- | --- | --- |
| 2 | 20 / 30 ms | 0.2 ms | 77%, 0 | 75%, 0 |
| 2 | 20 / 30 ms | 20 ms | 67%, 293 | 47%, 0 |
| 2 | 40 / 80 ms | 0.2 ms | 77%, 5,677 | 49%, 0 |
| 1 | 40 / 60 ms | 0.2 ms | 78%, 73,851 | 24%, 206 |
| 8 | 13 / 26 ms | 20 ms | 76%, 7 | 68%, 0 |
| 8 | 13 / 26 ms | 40 ms | 76%, 93,895 | 42%, 88 |
| 8 | 40 / 80 ms | 20 ms | 77%, 7,996 | 36%, 369 |

The model (`usable_fraction.cpp`) has no fitted coefficient: spare capacity must clear one queue step and one round trip
of work within the slack that a slow attempt leaves, and canaries count as load. They are 18% of a one-slot, 40 ms worker. I
checked it against sweeps of the limit from 24% to 72%. The last row never reaches 0 (265 at 24%), because single attempts
miss the deadline.

It is conservative at 20 ms. The fifth row had 7,092 per million before hedges stopped entering a backlog, so
that change did most of the work there. `admission.toml` at 20 ms now admits 1,060 to 1,067 with 0 blanks in three seeds.

Feedback from the relays' delay was rejected without a trial, since a surge is faster than any report. Applying the whole
fraction to shedding too shed 93 and 916 frames in two of these rows as the estimate drifted; its square root shed none.

A mean of few samples is a second error. One random seed in about 1,100 admitted 92% of the true capacity 0.7 s after
all workers had restarted. The limit is now discounted by three standard errors beyond the first 8%.

## A surge hurts before it reaches the limit

269 streams admitted in one instant stayed under the limit and still cost frames, because each start loads a face on
several workers. Grants are now counted at once and started at half of the pool's capacity per second.

| `admission_surge.toml` | Blank per million | p99 delay | p99 admission time |
| --- | --- | --- | --- |
| Start at once | 676 / 114 | 93 / 89 ms | under 1 ms |
| Paced (chosen) | 0 / 0 | 29 / 29 ms | 0.8 s |

Refusing with a retry time would have been simpler, but turns a surge into ten requests per client per second. Pacing
by slots instead of capacity would take 15 s for 1,000 streams on a few fast workers.

That pace ignored what a load costs. It now also keeps six loads for each stream within half of the spare slots, and a
request that would wait over 2 s is told to retry; before, all such streams started together after 2 s.

| Surge, three seeds | Paced by frame rate: blank per million | Also by load time |
| --- | --- | --- |
| Face loads of 100 ms | 1,785 | 0 |
| Streams of 5 frames/s, so six times as many | 3,339 | 0 |

## Workers do not know that they are slow

The first version took slot time from heartbeats. A worker that slows to 30 ms passes every canary and still reports
13.6 ms. With all workers doing so (`hidden_slowdown.toml`), the leader saw 68% while the pool was at 150%.

| Capacity from | `hidden_slowdown.toml`: blank per million | of which past the deadline | `admission.toml`, 20 ms round trips: admitted |
| --- | --- | --- | --- |
| Heartbeats | 443,871 / 404,729 | 106,502 / 97,131 frames | not run |
| Canary latency where it is higher | not run | not run | 409 / 410 |
| The lower of canary latency and busy slots over throughput (chosen) | 259,004 / 265,158 | 5,033 / 5,565 frames | 1,156 / 1,156 |

Latency mistakes the network for slot time, and Little's law mistakes face loads for it. Only a slow worker raises
both. Detection takes about 1.7 s, during which every stream suffers; an overloaded worker refuses canaries, which
removes samples just when they are needed.

Real frames are a hundred times as many, so relays now report their rate, latency and wait every 100 ms. With standing
queues every slot is busy, and the throughput is the capacity. The leader believes it after 200 ms if the latency has risen
as well, and then follows the latency, because shedding removes the queues. Three seeds:

| Slowdown | Canaries only: first shed frame, blanks on kept streams | With real frames |
| --- | --- | --- |
| To 30 ms, at 68% load | 0.7 to 0.8 s; 5,933 / 6,743 / 6,780 | 0.4 s; 1,092 / 1,181 / 1,335 |
| To 18 ms, at 77% load | never; 10,389 / 9,904 / 10,030 | 0.7 s; 0 / 0 / 0 |

The second row was a hole that I had not suspected: canaries ignore less than 40%, and 32% fills an admitted pool. Closing it
raises the total from 37,000 to 86,000 per million, now all on the newest streams. Real runs of the first row: 0.4 s, and
1,047 / 1,075 / 1,255 blanks on about 134 kept streams.

On distant workers a surge raised both latency and busy slots, which shed 588 frames in three seeds. Heartbeats now report
the slot time of face loads, which is subtracted. With that and the slower pace, and still at the fixed limit, none were
shed; I did not separate the two.

## Shedding is a race of milliseconds

`capacity_loss.toml` passed with no blank frame on a kept stream. Another seed had 1,115, and 19 false quarantines
(see `quarantine.md`). A shortened copy failed on all of eight seeds. At 136% load, queues reach the deadline before a
50 ms capacity tick, a 20 ms leader tick and a 20 ms report delay have passed.

Frames past the deadline, range over the eight seeds:

| Change | 0.2 ms round trips | 6 ms round trips | Shed frames |
| --- | --- | --- | --- |
| Shedding after 44 to 82 ms | 705 to 1,442 | not run | 66,000 to 74,000 |
| After 23 ms: recompute on a reported loss | 0 | 2,567 to 2,837 | 66,000 to 69,000 |
| Also shed to 65% for 250 ms | not run | 0 to 917 | 69,000 to 71,000 |
| Also shed to 50% for 250 ms (chosen, scaled by the excess) | 0 | 0 | 70,000 to 73,000 |

The deeper step is a real trade. On a fast network it blanks 500 more streams for 250 ms and gains nothing (127,466 /
129,276 per million against 125,364 / 127,006). I kept it because it makes the oldest streams intact on both networks.

The level that follows:

| Target | Blank per million | Streams past the deadline |
| --- | --- | --- |
| 84% (chosen) | 127,466 / 129,276 | 0 |
| 90% | 112,468 / 114,142 | 0 |
| 95% | 99,831 / 101,661 | 0 |
| No shedding | 100,697 / 102,162 | all 2,000 |

Shedding does not reduce blank frames; it decides who gets them. 95% looks free here, but only with a sub-millisecond
network, no bursts and no further fault, and 86% already loses frames at 20 ms. A target that follows the relays'
delay could recover up to a fifth of the shed frames. Real, one run at one fifth of the size: 132,944 per million,
none on a kept stream.

Three earlier real runs at full size had 3, 0 and 398 blanks on kept streams. I found no cause in shedding and changed none of
it: later runs on a quiet machine had 0, and one under five cores of steal had 7,491. The report now has
`kept_blank_frames` and `shed_recovery_ms`, and `capacity_loss_small.toml` sets limits on both. Its three real runs had 0
and 300 ms, which includes the restart and probation of the workers.

### A brief overload kept streams shed

When the leader took over the shedding for a raised `witness` quorum, the mean of `raised_quorum.toml` rose from 2,444 to over 12,000
blanks per million. I first suspected that the reported quorum, a maximum, overstated the load. A trace of seed 23 showed it right at the
decision. With a quorum of 3 the pool runs at 91% to 95% and frames wait 3 ms. A quarantine of one worker in 15 makes that 100% for 1.5 s, and the
leader rightly sheds. But it shed to 84% and restored only under 88%, so 10 of 90 streams stayed black to the end, with a wait of 1 ms.

`privacy-relay-simulate tests/simulation/tests/raised_quorum.toml --transform opaque --seed N`, seeds 1 to 48:

| Variant | Mean blanks per million | Worst seed | Blank frames of kept streams, in all |
| --- | --- | --- | --- |
| Fixed 84% and 88% | 12,586 | 66,265 | 9 |
| No cutoff from the leader (seeds 1 to 24) | 2,870 | 66,142 | 361 |
| All streams return 4 points below the utilization at which shedding began | 7,295 | 50,648 | 9 |
| The target follows it too, at once. A standing queue then has less room to clear. | 4,031 | 18,710 | 11 |
| **Both follow the utilization at which the last queue began, once it has cleared** (chosen) | 4,357 | 20,603 | 8 |
| The same, and relays report their mean quorum instead of the highest (seeds 1 to 24) | 4,313 | 23,241 | 144 |

The rest is the margin of 8 points and the first deeper step, which keep the other streams intact.

The maximum did overstate a larger load, of 215 streams on 30 workers: a few frames with a quorum of 4 made the leader shed to 50%. Relays now
report the mean, rounded up. That changed 3 of 24 seeds: the worst fell from 214,225 to 126,628 per million, and kept streams lost 48 frames instead of 47.
With it and later changes to dispatch, `raised_quorum.toml` has a mean of 5,597, and 11 blank frames of kept streams.

### The loss of a tenth shed streams in one seed of 12

`slow_face_loads_surge.toml` shed about 29 streams for 2 s in 5 of 60 seeds. Admission had used Little's estimate of 13.15 ms. The face loads
after the loss raised that to 15 ms, so the unchanged round trip of 13.85 ms became the lower estimate. That step of 5% is the whole distance from
87% to 92%, and the same loads make frames wait over 14 ms for 0.3 s.

| Option | Seeds that fail |
| --- | --- |
| Relays start a quarter as many face loads at once | 17 of 72 |
| Relays with few streams load at half the rate | 63 of 72 |
| The slot time rises at first only by as much as the round trip | 0 of 72, but admission overestimated the capacity by 3% in a unit test |
| **The same, only for shedding** (chosen) | None sheds; 1 of 72 refuses 188 streams instead of 190 |

## The leader's own view is not the pool

Random simulation found that a reset of the leader's connections blacked every stream for 140 ms: its workers rejoined
on probation, so its capacity was 0. I had guarded against a paused and a restarted leader but not against this.
Relays now report how many workers they consider healthy, and a loss counts for shedding only once their median
confirms it. That also covers a leader that is cut off from some workers for good.

The same search found three ways to drop a live stream, all from trusting a timeout: a primary that reported the end
while the publisher was on an unreachable standby, a new pair that the publisher had not reached yet, and a leader
that had missed the newest epoch. An active report now readopts a stream, and one ended by a timeout can resume for
30 s. That let a replaced stream return after its replacement had ended, so replacements are remembered as well.

## Cost

The leader's CPU time in one simulated second with 200 relays, 3,000 workers and 40,000 streams, without sockets and
TLS, on a busy machine, two runs (`tests/unit/controller/scale_test.cpp`):

| Second in which | CPU | Longest callback |
| --- | --- | --- |
| Nothing happens | 70 / 92 ms | 3 ms |
| 2,000 streams are admitted | 171 / 204 ms | 9 ms |
| 10 relays fail | 157 / 200 ms | 11 / 5 ms |
| A new leader rebuilds | 739 / 682 ms | 63 / 60 ms |

The rebuild happens when a controller is probably down, so relays need this one for their majority. Between the two
runs I spread the announcements over 400 ms, so that health reports are answered between inventories. The simulator
cannot show that gain, because its callbacks take no time.

## Open

The model treats the pool as its mean worker, and it is checked on distant workers only in the simulator. A relay's own
capacity is in `relay-overload.md`.
