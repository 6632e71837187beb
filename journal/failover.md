# Moving a stream between relays

## Problem

A relay holds a stream's reorder window in memory. When it dies, pauses, is cut off or drains, the publisher and
every subscriber must reach the standby, and each published frame must still have exactly one output. The budget is
about one black frame per moved stream after a crash, ten after a pause or partition, and none for a drain.

## Design

docs/reference/protocol.md has the rules. These are the decisions behind them.

- **No frame is replicated.** The publisher keeps unacknowledged frames and resends them with their age. Whatever
  the new relay lacks is black, which can always be recomputed.
- **One cursor per subscriber** is the only thing that orders output. Relays need no agreement, and a paused relay
  that resumes can do no harm.
- **A move has two phases,** a ping and then `PublishOpen`. The first changes nothing, so a publisher whose own
  uplink stalled can abandon it.
- **One rule serves crashes and drains.** The new relay announces the first sequence number of its epoch, and the
  subscriber stays with the old relay until its cursor gets there or that relay stops delivering. The first draft had
  a "graceful" flag for subscribers; it turned out to carry no information.
- **Acknowledgments are sent when a frame arrives,** at most every 90 ms. That needs no timer and costs a third of
  a system call per frame. The price is that the last frames before a pause are never acknowledged, so silence is
  measured from a ping: 110 ms without an acknowledgment, then 90 ms without a pong.
- **Relays count timeouts in sweeps,** not in elapsed time. Otherwise a relay that resumes after 14 s would end every
  stream for the absence of its publisher.

## What each mechanism gains

Blank frames per million in the simulator, two seeds each, 2,000 streams. Each row changes one thing
(`bench/dispatch_ablation.py` with `bench/ablation/failover_variants.toml`). The limits are 110 and 1,850.
The simulator charges no CPU time for handshakes, so the crash column is a lower bound.

| Variant | relay_crash | relay_silent |
| --- | --- | --- |
| Product | 0 / 0 | 530 / 504 |
| Never resend | 48 / 48 | 1,451 / 1,428 |
| Subscriber switches as soon as it sees the epoch | 92 / 93 | 557 / 536 |
| An isolated relay finishes its frames, as in a drain | 0 / 0 | 868 / 842 |
| No redirect until health or lease expire | 0 / 0 | 4,033 / 4,008 |
| Silence of 250 ms instead of 200 | 0 / 0 | 613 / 598 |
| Silence of 500 ms | 0 / 0 | 1,278 / 1,258 |
| A drain resends like a crash | 0 / 0 | 528 / 507 |

The plan was to treat isolation as a drain. But an isolated relay can only finish its frames as black, so it has a
redirect of its own that asks for a resend. The last row was a surprise: at a 13 ms service time the graceful
redirect gains no blank frame. It stays because it dispatches no frame twice, and a resent frame has less time left.

After both relays are lost, the subscriber first waited 200 ms before it asked the controllers. With four of eight
relays killed that gave 1,406 per million, nearly all verified but late. Asking after 30 ms when every known relay has
failed gave 78.

## First runs on real clusters

One run each, on 8 cores of a virtual machine that was also compiling. No run had a wrong, duplicate, reordered or
missing frame. The first three rows are the scenarios reduced to 4 relays, 30 workers and 400 streams.

| Scenario | Blank frames | Longest run | Limits |
| --- | --- | --- | --- |
| relay_crash | 23, for about 100 crashed streams; none in the drain | 67 ms | met |
| relay_silent | 255 for the pause, 64 for the partition | 167 ms | met |
| store_outage | 9 | 33 ms | met |
| popular_stream (500 viewers on one stream) | 0 | 0 | met |
| relay_pair_loss | 1,609, and 851 with 4 load threads | 467, 267 ms | missed, met |
| relay_domain_loss (200 streams move) | 552, and 431 with 4 load threads | 300, 267 ms | missed twice |
| rolling_restart | 33 late, and 0 with 4 load threads | 33, 0 ms | missed twice: p99 62 and 47 ms, limit 45 |

The simulator passes the last three, because it charges no CPU time. They had three different causes:
[handshakes during a move](standby-connection.md), [streams piling up in a rolling restart](rolling-restart.md), and,
found later on a slower processor, [a large fan-out](fan-out-slices.md).

After those three changes (commit 33bf785), three runs each on 8 virtual cores of a Zen 5 host that took 0.1 to 16
core-seconds from a run. The last three scenarios are reduced to 4 relays, 45 workers and 600 streams. Every run met its
limits.

| Scenario | Blank per million | p99 delay, ms |
| --- | --- | --- |
| relay_domain_loss | 0 / 0 / 0 | 33 / 32 / 32 |
| relay_pair_loss | 2,128 / 322 / 611 | 52 / 38 / 39 |
| rolling_restart | 0 / 0 / 0 | 40 / 30 / 32 |
| popular_stream | 0 / 0 / 0 | 31 / 29 / 29 |
| relay_crash | 0 / 0 / 0 | 30 / 30 / 30 |
| store_outage | 0 / 0 / 0 | 32 / 29 / 29 |
| relay_silent | 1,050 / 982 / 912 | 32 / 31 / 31 |

No stream that stayed on its relay had a blank. In `relay_silent` the pause cost 2.9 to 3.1 frames for each of its 150
streams, and every blank fell within 0.3 s of a fault. The slack is in the limits, not in CPU time: earlier runs from
which the host took 13 to 29 core-seconds missed them twice in `relay_silent` and once in `relay_pair_loss`, with late
frames on streams that had not moved.

## Overload must cost frames, not streams

On a starved machine, 1,955 of 2,000 publishers ended with `UNKNOWN_STREAM`. The first guess was the absence
timeout of running streams. The streams had in fact never been opened: their handshakes did not finish, the primary
expired the assignment after 5 s, and the controller refused to resume it.

The reproduction runs 800 streams, 3 relays and 60 workers on 2 cores, and stops 700 streams after 14 s. One run each;
the changes are cumulative.

| Change | Streams without an end | Missing frames |
| --- | --- | --- |
| None | 741 | 261,208 |
| Probes no longer restart after 3 s; a resume restarts the absence timeout; silence and locate timeouts back off; handshakes get a quarter of a long loop iteration | 591 | 185,960 |
| Started handshakes go before new ones | 337 | 97,171 |
| The second candidate starts after 1 s instead of 250 ms | 426 | 124,290 |
| X25519 before P-384 | 2 | 39 |

The second row removed `UNKNOWN_STREAM` but not the collapse, and the fourth is within the noise. Throughput was about
70 handshakes/s, far too low for a scheduling problem. A profile showed generic big-number arithmetic: the system's
OpenSSL configuration prefers P-384, which takes 1.1 ms per operation in OpenSSL 3.0, against 0.05 ms for X25519.
By itself, naming the order of groups took 2,000 streams opening within 4 s from 522,941 blanks per million to 0. Profiling
first would have saved two rounds. In the last row, admission also refused 275 streams, so it carried less load.

## The end of a stream

The end was the hardest case, because no later frame reveals what is missing. Random fault schedules in the simulator
found each of these.

1. The primary confirms the end and dies. The publisher therefore also tells the standby, but only after the
   confirmation: earlier, the standby would answer subscribers with black for frames that could still be resent.
2. Both relays are lost, and the stream resumes and ends before the subscriber finds it. The first fix had the relay
   withhold the end from the leader for 2 s. It failed with two subscribers, because the first one cancelled the wait.
   Now the leader remembers ended streams.
3. The last relay dies too. The publisher reports the end to the leader, and the subscriber fills the rest with black.
4. The leader changes just then. Relays list ended streams, with their end, in their inventory for 5 s.
5. A restarted primary timed out while the publisher was on a standby that could not reach the leader, and the leader
   ended a live stream. A relay that has the publisher now refuses that release.
6. The leader and every relay that knew the end are lost together. The publisher now reports the end to every
   controller, and a new leader uses the report when a subscriber asks. A follower does not answer by itself: it lacks
   the placement, so the subscriber would get black for frames that a relay still has.

That still lost the end after a restart of the next leader; [stream-ends.md](stream-ends.md) has the present design.

## A new leader with an old placement

One random seed in 400 left a live stream without output for 60 s. Both current relays and the leader were lost, and a
former standby that had been cut off reported an earlier placement. The new leader adopted it, found both of its relays
available, and answered every request with it. The clients had a higher generation and ignored the answers. The
`failed_generation` of a `ResumeRequest` would reveal that for the publisher, but not for a subscriber. So the leader now
gives a placement of an earlier term a new generation when either client asks about it. Doing that for every stream
after an election would cost two messages for each of 40,000 streams.

## A leader that does not know it was replaced

Fencing by term protects grants, because they need the relays. It did not protect refusals. The promise check found a
partitioned leader that told subscribers for 8 s that its successor's streams did not exist, and that answer is final. A
leader now denies a stream only while it hears from a ready relay, which in turn hears from a majority of controllers.
Requiring a recent renewal in the store would be stricter, but would turn every denial during a store outage into a
timeout.

## An inventory that crosses a release

One seed in 6,000 ended with four streams reserved forever. A paused relay resumed and read a new leader's release of an
ended stream. The new term made it send its inventory first, which still listed the stream, so the leader adopted it
again, while the relay dropped it without a timeout. The leader now adopts no inactive stream that it has itself ended.

## One request, two grants

Another seed dropped a live stream with `STREAM_REPLACED`. The client had sent its request to two leaders, and used the
grant of the old one, whose partition ended just then. The new leader's unused grant had the higher ID, so it won. Two
streams with one `request_id` are now duplicates, of which the opened one stays. If the leader sees the older grant before
its publisher has opened it, it cannot tell, and releases the older one. That publisher then failed before its first frame.

| Option | Outcome |
| --- | --- |
| The publisher requests admission again | Not built: the stream ID would change after `on_admitted()`, each client library would need it, and a truly replaced publisher would take the creator's stream back. |
| The leader leaves both grants on their relays until one is opened | Not built: a standby has no timeout, so the unused grant would need an owner. It does not help if the used grant's relays are lost. |
| The ticket carries the `request_id` | Chosen. The publisher already sends a `ResumeRequest` when its relays refuse it, and the ticket shows which grant it has. No client changes. |

The ticket takes over the duplicate's capacity without admission, so their rates must be equal: a client chooses its
`request_id`. A resumed stream now also keeps that ID, so a late copy of the request cannot replace it. Both tests in
`controller_fault_test.cpp` failed on six of six seeds before. One case remains, from reading the code: a subscriber that
locates the unused grant in that interval stalls, and fails with `UNAVAILABLE` after 60 s.

## A subscription without a leader

In a stress run, 3 of 1,355 new subscriptions failed after 10 s without a leader, while their streams ran. A stalled
subscription waits 60 s, and so does a new one in Python. The C++ library now does too. A wrong address or CA would then be
reported only after a minute, so `subscribe` prints the cause every 10 s. Admission keeps its 10 s: no frame exists yet.

Followers could answer if every relay reported every placement to them. That triples the status traffic and adds an inventory
for each follower, for a case that needs the loss of both the leader and the store's quorum, or repeated elections. Not built.

## Moves that follow the controllers

A relay redirects its publishers 750 ms after its last health update from a majority. When two controllers fail, relays reach
that point up to 100 ms apart, and the promise check saw 46 streams move to relays that were about to do the same.

Simulator: the cluster and load of `relay_crash.toml` (10 relays, 2,000 streams) for 20 s, with two controllers killed at 12 s
and restarted 4 s later. Seeds 1 / 2 / 3; every row but the first includes the second. Moves include the rebalancing that follows.

| Change | Moves | Standby replacements | Blank per million |
| --- | --- | --- | --- |
| None | 5,490 / 5,649 / 5,569 | 2,628 / 2,562 / 2,427 | 262,506 / 266,229 / 264,389 |
| `Pong` is not ready from an update age of 500 ms | 1,478 / 2,450 / 1,786 | 1,398 / 2,735 / 1,836 | 209,914 / 218,150 / 216,493 |
| Nor for 1 s after an isolation | 1,171 / 1,349 / 1,217 | 1,346 / 1,865 / 1,579 | 210,151 / 223,999 / 218,165 |
| Instead, the leader replaces no live relay for 1 s after none was ready | 1,466 / 1,682 / 1,527 | 898 / 806 / 951 | 215,344 / 216,100 / 214,526 |
| Both | 1,235 / 1,194 / 1,168 | 898 / 806 / 951 | 215,365 / 216,549 / 214,625 |
| The third row, and the leader also learns of both intervals (chosen) | 0 / 0 / 0 | 0 / 0 / 0 | 217,535 / 210,118 / 216,824 |

The second row looked complete, because no stream moved during the outage. I blamed the remaining moves on the recovery, and
built the next three rows on that guess. Most came from the outage itself. A publisher whose probe fails asks the leader,
which assigned a new pair on the last relays that were still ready. The publisher could only follow after the recovery.
`RelayLoad.is_readiness_unstable` now gives publishers and the leader the same signal. Moving to the first relay that recovers
gains no frames that these seeds can show.

It has a cost in a double fault. If a relay is still partitioned when the controllers return, its streams wait 1 s longer for
a stable relay. `stream_ends.toml` has that case: over seeds 1 to 10 its mean rose from 68,800 blanks per million to 74,200, and
was 69,100 with the second row alone. I accepted that, because the simulator charges nothing for over a thousand moves to a few
relays, which reserve capacity for only one failure domain.

A relay without any worker result for 120 ms redirects after 230 ms, before the others are unstable, so the streams of a nearly
idle relay can still move. Covering that needs a threshold of 130 ms, which normal update ages come too close to.
