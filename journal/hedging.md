# Hedging across relays

## The problem

A relay had to be detected before its streams could leave: 200 ms of silence, against a deadline of 140 ms. So every silent relay cost each of
its streams two or more frames, and the reactions had been made so fast that they fired on noise. On 02fe6bb, `stalling_fleet` had 46,491 blanks per million,
twice what doing nothing would cost.

## Decisions

`tests/model/hedging.pml` came first. With three frames it has 12.4 million states, and each of its nine mutants fails.

**Hedged frames use the standby's ordinary pipeline and window.** The first plan was a separate pipeline beside it. One window needs only a flag on the slot and
an `ordered_end` that keeps plain subscribers from seeing the gaps. `force-black`, the lease, the stream record, the region history and the audit record then
apply without a second copy of any check. And after a move, the resent frames are duplicates of retained hedged ones, so nothing is dispatched twice
(`MoveDispatchesNoHedgedFrameAgain`). A refused hedge gets no slot, so that a resend can still save it.

**Acknowledgments are held until the oldest frame is 52.5 ms old.** A stalled relay says nothing, so only silence can trigger a hedge, and the relay must speak once
in each hedge delay. With 52.5 ms one acknowledgment covers two frames at 30 frames/s, against three before. The price is a hedge delay of 68 ms instead of about 45.
The cost in CPU time was not measured by itself.

**From two overdue frames on, every frame is hedged at once.** A frame is then lost only if both relays stall for its whole deadline.

**A move is judged by Pings to both relays, not by hedges.** A slow pool delays neither Pong, and it works for publishers that do not hedge, so it replaced `PathComparator`.
- The first version compared the two Pongs with each other. With equal, overlapping stalls, the relay that resumes 50 ms later was late for the whole stall: 38 of 100 streams moved. Each Pong is now
  judged against the standby's shortest round trip, and the standby's lateness counts twice.
- Probes on every second frame kept missing a stall with a period of 400 ms: 7.1 s until the move. Varying periods take under 3 s.
- One stall of 700 ms moved streams out of their zone, so one stall now adds at most 300 of the 400 ms.

**The leader confirms a gray relay for 2 s**, because one stall keeps a relay gray for 1.5 s. It then hands streams over from the loop that already moved shed streams.
That deleted the limit on ejections, the drain of a gray relay that could not be ejected, the load ramp, and the 50 ms loop.
Two seconds alone were too slow for clients that do not hedge: 3.1 s with 40% loss and 5.6 s with 20%. So late canaries in both the oldest and the newest third of the window confirm at once.
That is as specific, because two stalls within 1.5 s already kept a relay gray for 2 s, and it restored the earlier limits of those tests.
Without the ramp, a relay that is gray only under load relapsed five times in a minute instead of at most four, so each relapse triples its backoff instead of doubling it.

## What each step gained

Blanks per million. In the simulator, with frames of 1,000 bytes, one run each:

| Scenario | Hedging, with the old ejection | Ejection after 2 s | A late stream connects to a new standby at once |
| --- | --- | --- | --- |
| `stalling_fleet` | 8,987, with 7,596 moves | 925, with 39 moves | |
| `stalling_relays` | 384 | 976 | 578 |
| `gray_relays` | 12 | 49 | |
| `throttled_relay` | 4 | 132 | 133 |
| `relay_silent` | 2 | | |
| `zone_loss` | 4 | | |

The fast ejection was better for a relay that is really gray, and ten times worse for the fleet: each move left a stream without a standby connection for 0.25 to 2.25 s.
The 132 of `throttled_relay` were the relay's own shedding, which has been replaced since.

Real clusters on an otherwise idle 32-core AMD EPYC VM, one run each, with the third column's code:

| Scenario | 02fe6bb | Limit | Result | Dispatches per frame |
| --- | --- | --- | --- | --- |
| `stalling_fleet` | 46,491 | 1,500 | 1,775. The VM waited 153 s for its host's cores, against 2 to 24 s in the other runs. | 1.065 |
| `relay_silent` | 628 to 728 | 25 | 0 | 1.001 |
| `gray_relays` | 978 | 200 | 0 | 1.006 |
| `stalling_relays` | 1,800 | 750 | 1,377 | 1.006 |
| `throttled_relay` | 799 | 50 | 0 | 1.002 |
| `zone_loss` | 1,336 | 280 | 232, but a run of 133 ms against 100 | 1.005 |

Three changes followed from those runs. A fifth of the fleet's blanks were late frames, so a subscriber gives up missing frames 35 ms before the deadline of the hedged frame behind them.
The standby refuses hedges from a pool wait of 35 ms instead of 20. And a stream whose two relays are both gray gets a new standby without the confirmation.
With those and the corrected wins, the simulator has 899 for `stalling_fleet` and 324 for `stalling_relays`.

Real clusters again, with all of that and the confirmation by recurrence:

| Scenario | Limit | Result | Dispatches per frame |
| --- | --- | --- | --- |
| `stalling_fleet`, two runs | 1,500 | 2,187 and 2,123, with 310 and 136 moved streams | 1.062 |
| `stalling_relays` | 750 | 867, and a run of 533 ms against 500 | 1.014 |
| `zone_loss` | 280 | 0 | 1.003 |
| `noisy_hosts` | Passes | 46 | 1.055 |
| `amplification` | Passes | 0 | 1.000 |

So the fleet got worse on real nodes, from 1,775 with 66 moved streams, while the simulator stayed at 895. That is not traced. The suspects are the stricter wins, which may empty the budget of
losses and so bring back moves on silence, and the 45 ms that a hedge now waits after an acknowledgment.

The slow ejection alone, with `hedging = false`, has 22,192 in the simulator's `stalling_fleet`. In its `noisy_hosts`, hedges raise the dispatches per frame from 1.038 to 1.056, for 0 blanks instead of 1.

## Sending every frame twice

The variant `send_twice` of `bench/ablation/failover_variants.toml`, in the simulator's `stalling_fleet` with twice the workers, one run each:

| | Blanks per million | p99 delay | Dispatches per frame |
| --- | --- | --- | --- |
| Hedging | 897 | 79 ms | 1.05 |
| Every frame twice | 729 | 23 ms | 1.98 |

Most remaining blanks find both relays stopped, which no copy helps. A fifth fewer blanks does not pay for twice the pool, so there is no such class of stream yet. Its real gain is the delay,
and it should help publishers whose round trip is too long for hedges, which was not measured.

## Wrong guesses

- "Idle capacity" was first a pool wait below the median latency. The estimate has no age, so a standby without frames of its own refused every hedge after one short queue.
  Only a real cluster showed it.
- A black result was first no loss while the current relay had not answered either. With a slow pool, 6 to 8% of the frames were then hedged; counting every result but a win keeps that under 3.3% in the first 20 s.
- Frames that the standby had won gave no latency sample. A relay that had become 60 ms slower, but lost no frame, was then hedged until the budget ran out, and its streams left their zone.
- The standby answers at once while the current relay holds its acknowledgment, so behind one saturated uplink every hedge seemed to win. Clients on a stalled host with a link at 1.2 times
  their traffic had 46% more blanks than without hedging. A win now needs a lead of the acknowledgment delay, which leaves 12%.
- The zone's exception for a relay that is always late was deleted, because a publisher whose hedges win leaves by itself. But a relay that needs 130 ms is not 52.5 ms behind the standby,
  so `slow_zone_relay_stays_black` failed in one of three runs. The exception is back.
- Four deviations without a cap gave hedge delays of 80 to 113 ms on a busy host, too late to help.
- A publisher above its rates took the relay's throttling for lateness, so a throttled connection gets no `probe_number`.

## Left to do

- `stalling_fleet` and `stalling_relays` miss their limits on real nodes.
- Three runs of each scenario, and the runs on many hosts.
- A class of stream that is sent twice and that admission counts twice, if distant publishers gain from it.
- A stream whose two relays stall loses frames until the leader has replaced one.
- The backoff is for each stream. Streams of one process that share a saturated link should share it.
- A hedged frame's age omits the time that it waited in a stalled standby's socket behind a newer one, at most one deadline.
- The constants of moves have not been halved: `RelaySelector`, `RelaySearch` and `SilenceDetector` are untouched, and hedging added its own.
