# Quarantine

This is the design of release 0.2.0. [relay-owned-health.md](relay-owned-health.md) replaced it.

P3 must hold with the leader dead and the store down, so every controller judges the same evidence by itself and a
relay merges the verdicts: one "healthy" and no "quarantined". A verdict is then only as good as the worst controller,
and most of the work went into keeping a stalled controller, a faulty relay or an overloaded pool from removing good
workers.

Figures are from the simulator unless marked real. Variants were in that release's `bench/ablation/controller_variants.toml`:
`bench/dispatch_ablation.py SCENARIO --variant NAME --seeds 2`. Two values are seeds 1 and 2.

## Canaries alone

Real cluster, 5 relays, 6 idle workers, from injecting the fault until every relay excludes the worker, two runs of
`tests/integration/test_quarantine.py`:

| Fault | Seconds |
| --- | --- |
| Six kinds of wrong result | 0.15 to 0.66 |
| Stall; 400 ms | 0.91 / 0.56; 0.63 / 0.83 |
| Echo, with the leader killed or paused and the store down | 0.38 to 0.47 |
| Every worker skips a face | 0.66 / 0.50 |

Most of that is the wait for the next canary.

## What each rule gains

| Rule removed | Scenario | With it | Without it |
| --- | --- | --- | --- |
| Comparison with the pool's error rate | `frequent_errors.toml`: every worker wrong on 1% | 0 / 0 blank per million | 557,160 / 551,912 |
| Longer quarantines for repeat offenders | `flapping.toml` | 20 / 20 quarantines | 45 / 45; no blank frame either way |
| Three timeouts from two relays, instead of one | `rare_stalls.toml` | 0 / 0 quarantines | 7 / 10; no blank frame either way |
| Quarantine for wrong real frames | `corruption.toml` | 27 / 30 quarantines | 18 / 22; no blank frame either way |
| Canaries on request (`probe_now`) | `peak.toml` | last frame after 211 / 84 ms | 107 / 143 ms |

Only the first decides whether video flows. One wrong canary must quarantine, so with a 1% error everywhere about 350
quarantines in 20 s are unavoidable. What empties the pool is the feedback: wrong frames trigger more canaries, and
repeats lengthen each quarantine. All three escalations therefore count only what exceeds the other workers' mean. I
removed them together and do not know each one's share.

I expected `probe_now` to be what meets the 500 ms limit of `peak.toml`. It has no measurable effect there, because a
relay that sees a failure probes the worker itself and all ten relays use every worker. It stays for large clusters,
where few relays use a worker often, and because it is how other relays confirm or contradict a wrong canary. I did
not measure it at that size.

A repeat offender's time runs from the start of its quarantine, and the run of passes is capped at 2 s. Timing the
whole penalty from the first pass would hold a worker for up to 16 s after a long fault had ended.

## Overload did cause quarantines

Workers refuse a canary that they cannot finish, and a refusal is not evidence, so I believed that overload was
covered. Then one seed of `capacity_loss.toml` quarantined 19 good workers, all 1.1 s after the loss. The delay gave it
away: 1 s is the relay's timeout for *preparing* a canary. Relays that had just begun to suspect a busy worker needed
their canary face loaded there, that load queued behind hundreds of others, and several relays reported a timeout
together. A queued face load no longer counts unless the relay is an assigned prober. With shedding removed, 10 s at
136% load went from 30 / 32 false quarantines to 0 / 0.

The opposite error followed from the same rule. A stalled worker with two slots of 80 ms refused every canary, since none
could finish in 100 ms behind a busy slot, and the promise check saw it get frames 4.3 s into its stall. Counting long runs
of refusals at the relay would make overload quarantine again. The worker can tell the two apart, because overload does not
lengthen the time in a slot, so it now leaves a canary unanswered while all its slots have been held for 280 ms.

## So did slow relay hosts

The largest real run had 43 false quarantines on hosts with steal time and saturated tunnels. To reproduce them I gave
simulated hosts an extra one-way delay of 50 to 150 ms for 0.2 to 0.8 s at random (a temporary change to the simulator):
60 relays, 900 workers, 12,000 streams at 7.5 frames/s, 16 s, one run each.

| Delayed at any time | Timeouts from two relays suffice | They wait for the other probers |
| --- | --- | --- |
| About 5% of the relays | 371 false quarantines | 5 |
| About 15% of the relays | 2,120 | 20 |
| About 1% of the workers | 242 | Not run |

"Two relays" was meant to exclude one bad path. But every relay that sees a frame time out probes that worker itself, so
with many relays any two slow ones agree on all the workers that they share, and they do so before the assigned probers
can report a pass. The verdict now waits until each prober has timed out too, or for 400 ms. A worker that is really slow
times out for all of them at once: `quarantine_ms` is unchanged, 120 ms in `peak.toml` and 155 ms in `amplification.toml`.
The blanks, which are the delayed relays' own frames, did not change consistently (16,389 to 14,873 and 61,433 to 69,113
per million).

A worker whose own host is delayed beyond the deadline does fail its canaries, and P3 requires that quarantine. The real
run's record cannot tell how many of the 43 were of each kind.

## A faulty relay

With two relays, one that computes wrong answers probes every worker and would quarantine the pool within 0.7 s.
Comparing relays' failure rates is too late: half of the pool is gone before the rates differ. Requiring a second
relay for every wrong canary breaks P3 for a worker that fails only once. So the first three unconfirmed accusations
in a row apply at once, and later ones wait for at most 750 ms. In the unit test such a relay removes at most 3 of 40
workers before it is drained. When all workers are really faulty, the relays confirm each other.

A deferred wrong canary always made the other probers repeat it, but one from a relay that was already drained was
dropped, which left the worker to the periodic canaries. Now both request canaries, and the unit test sees each
quarantine within 220 ms. The drained relay gets no request itself, because its next wrong answer would trigger
another. Probation instead of a repeat would let that relay empty the pool.

I first called a worker that fails only on the drained relay indistinguishable from the relay's own fault. That holds
only while the relay passes no canary. One that was drained for timeouts, or has recovered, shows with each pass that it
can verify, so its next three accusations now apply like any other relay's. A relay that is always wrong gains nothing:
its count of accusations survives the drain. `WorkerThatFailsOnlyOnADrainedRelayIsQuarantined` is the test.

## A stalled controller

After a pause, every node looks silent and the socket buffers hold seconds of old evidence. Discarding that backlog
breaks P3 when all controllers stall together; applying it overrides the others' newer readmissions. The state
"probation" resolves this, because it withdraws a vote without overriding: an old wrong canary and an old quarantine
both become probation. Silence is timed on a clock that advances only while messages arrive, which treats a pause and
a partition alike.

Random simulation found one more case. After an outage of all controllers, one relay could resume before another
relay's old report of a wrong canary had been read. After 1.5 s without contact, healthy workers now pass again too.

## Cost

Each worker's entry is serialized once, in two forms, and a relay's update is their concatenation. With 200 relays,
without sockets and TLS, the restart of 3,000 workers costs a controller 210 / 297 ms of CPU in that second, and 300
verdicts 95 / 161 ms, against 70 / 92 ms when nothing happens (two runs of `tests/unit/controller/scale_test.cpp`).
Reselecting every worker's probers whenever a relay came or went took 17 ms at that size and 68 ms at twice the size;
now only the affected workers are reselected.

## A backlog behind the hello

The promise check saw one false quarantine in 167. A relay restarted while a controller was partitioned, so its hello and 6 s of
reports arrived together. A backlog was recognized by the gap before it, and a new connection has none, so an old wrong canary
counted. A relay that connects within 10 s after the controller heard from no node now starts with the backlog interval. Doing
that for every connection would delay the first healthy workers of each start by 400 ms. A partition of that one connection
alone is still not recognized.
