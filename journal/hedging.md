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

## Tracing the remaining blanks

A temporary patch logged each hedge's decision, each result and refusal, each move, each pause and each blank, and a script joined them by frame. On the 32-core machine,
`stalling_fleet` had 3,706 and 4,043 blank frames, of which the limit allows 2,700. The simulator, at the same CPU time for each frame, had 2,090.

| The blank frame's hedge | Real | Simulated | Cause | Change | Real, after |
| --- | --- | --- | --- | --- | --- |
| Refused as busy | 854 | 28 | The standby had just resumed, and took its own backlog for a slow pool | It refuses none for 140 ms after its own stall | 13 to 29 |
| Withheld by the backoff | 525 | 73 | The five failures of one double stall doubled their own cost, and blocked the stream for up to 40 s | [hedge-backoff.md](hedge-backoff.md) | 0 |
| No standby connection | 115 | 6 | Both of the above ended `is_covering()`, so 162 streams moved on silence and then waited 0.25 to 2.25 s | A due hedge connects at once, and waits for it | 0, and no move |
| Sent, but too late | 2,150 | 1,980 | Both relays were stopped | See below | 2,230 to 2,520, with those of the other rows that no hedge saves |

So both suspects above were half right, and the simulator missed the largest cause: its resumed relay reports a shorter pool wait.

- **Every unacknowledged frame is hedged at the first overdue one**, not the second, which is 33 ms earlier. With the new backoff, the simulator went from 1,152 to 920 per million. The two were not measured apart.
- **Hedged frames carry the publisher's clock.** Those of one read shared the newest one's arrival time, so a resumed standby verified expired frames, and 700 to 800 reached viewers late. Now 60 to 100 do.
  I expected 12% fewer blanks, because the expired frames no longer delay the others. The simulator shows none, and the real runs (1,378 to 1,652 before, 1,260 and 1,417 after) differ too much in their hosts' noise to tell.
- **A replaced standby names its successor** in its Pong. In `stalling_relays` the leader replaces standbys while the primary is stalled and cannot tell its publisher, which was a third of the blanks. Simulated: 273 to 164 per million.
- **A relay that sheds for lack of CPU time asks for headers only**, and such frames were never hedged. That was 20 of the 23 blanks in one of three small real runs of `throttled_relay`.

What remains of the fleet: 56% had both relays stopped beyond the frame's last chance, and nearly all the rest had a relay that resumed 15 to 90 ms before the deadline and needed longer for its backlog.
That backlog has been hedged already, so deferring it should help. It needs a flag in each frame, and was not built.

### Conditions that nothing was tuned on

Simulated, 6,000 frames/s, every relay stopped for the given share of the time with its own period, one seed. Each cell has blanks per million and moved streams. The middle column is of b780d02, before the last three changes.

| Relays; frames/s; stall in ms; share | Before this work | After | Without hedges |
| --- | --- | --- | --- |
| 10; 30; 120; 5% | 233; 0 | 12; 0 | 371; 0 |
| 10; 30; 350; 5% | 1,850; 2 | 1,800; 1 | 24,467; 200 |
| 10; 30; 600; 5% | 4,358; 33 | 3,862; 29 | 14,796; 200 |
| 10; 30; 1,200; 5% | 9,588; 193 | 7,629; 197 | 14,442; 196 |
| 2; 30; 220; 5% | 92; 101 | 133; 0 | 38,058; 200 |
| 3; 30; 220; 5% | 1,038; 17 | 754; 0 | 28,779; 200 |
| 24; 30; 220; 5% | 867; 0 | 800; 0 | 27,758; 195 |
| 6; 5; 220; 5% | 1,633; 200 | 1,308; 0 | 30,333; 9 |
| 6; 15; 220; 5% | 1,304; 0 | 829; 0 | 28,496; 356 |
| 6; 60; 220; 5% | 2,533; 15 | 829; 0 | 26,696; 100 |
| 6; 30; 220; 15% | 17,833; 116 | 11,129; 78 | 81,450; 200 |
| 6; 30; 220; 1% | 0; 0 | 0; 0 | 5,071; 184 |

With stalls of 600 and 1,200 ms, the traced blanks were overlaps of two stalls. The stalls of 120 ms cost 7.5% more dispatches instead of 3.4%.
Without faults, the dispatches per frame are 1.000 to 1.001 at 5, 30 and 60 frames/s, with and without hedges.

## Streams stay in their zone

The leader moved a zone's streams away once three quarters of their relay's canaries took 105 ms, which on a starved host made each frame cross its link twice ([time-budget.md](time-budget.md)).
It now does so only for publishers that do not hedge, which have no other way out. A hedging one leaves if the relay is gray, the standby's Pongs are timely, and either its hedges win or the relay has verified nothing for 0.56 s.
Pongs count from when they are read, not from their kernel timestamp: a publisher that stalled with its relay had blamed only that relay. No run on many hosts has checked this. New streams of such a zone still go elsewhere.

## Shared stalls, and streams that do not hedge

Over 24 seeds, every such move was for silence, in the first stall, or was the leader's correction of those. A publisher leaves a silent relay after 153 to 253 ms, by the phase of its acknowledgments, so a first stall of 160 ms cannot be told from
a loss. Waiting 50 ms longer gave no move in 24 seeds, but six blank frames for a lost relay where five are promised. About 15 ms would satisfy both tests and no other stall length, so nothing changed. Stalls of 150 ms moved nothing in 24 seeds.

## Clients of 02fe6bb

The load generator of 02fe6bb ran as a second host on loopback, with 250 streams and five relays, on four shared cores.

| Nodes | `relay_silent`: per million; longest run | `gray_relays` with one gray relay: per million; last blank after the fault began |
| --- | --- | --- |
| 02fe6bb | 1,440; 200 ms | 1,762 and 1,771; 0.5 s |
| New | 1,343; 200 ms | 2,543 and 3,410; 1.3 s |

A first pair of `relay_silent` runs is void: the generator lagged by 200 to 300 ms, and both had over 150,000.

## The promise check

Relays now also stall for 0.15 to 0.35 s, which may cost one black frame for each stream. One run of 200 s had no violation with `--allow-stalls`, 902 frames that only a hedge had verified, each with its audit record, and no black frame in the stalls that had no other fault.

## Size

`RelaySelector` and `RelaySearch` are deleted. A move probes on the standby connection itself, which also keeps hedging meanwhile, and replaces it if it is half open instead of racing a second one. The tolerance for announcing the peer delay, both limits of
the unusable list and three separate confirmation times are gone too. Counted with `wc -l`, and `constexpr` names that start with `k`:

| | 02fe6bb | Before | Now |
| --- | --- | --- | --- |
| Moving: lines; constants | 1,402; 42 | 1,708; 39 | 1,387; 26 |
| What `StandbyConnection`, which no count includes, has gained | | | 75; 1 |
| Shedding | 1,351; 66 | About 1,290; 47 | 1,265; 26 |
| Sum | 2,753; 108 | 3,000; 86 | 2,727; 53 |

Hedging itself moves and sheds nothing, and has 10 more constants. Some of the saving is one constant in place of several equal ones, and a few factors such as 7/8 have no name.

## Three runs of each scenario

Commit a59c82c, on the idle 32-core machine. For lack of time, 02fe6bb ran only three scenarios, once each, and the last three rows ran once.

| Scenario | Limit, blanks per million | Passed | Blanks per million | Longest blank run, ms | 02fe6bb, one run |
| --- | --- | --- | --- | --- | --- |
| `stalling_fleet` | 1,500 | **2 of 3** | **3,992** / 1,369 / 1,339 | **467** / 233 / 200 | 97,823, with 19% steal |
| `shared_worker_stalls` | 100 | 3 of 3 | 5 / 5 / 0 | 33 / 33 / 0 | |
| `relay_silent` | 25 | **2 of 3** | 0 / 0 / **25.4** | 0 / 0 / 67 | |
| `gray_relays` | 200 | 3 of 3 | 0 / 1 / 0 | 0 / 33 / 0 | |
| `stalling_relays` | 750 | 3 of 3 | 172 / 196 / 396 | 267 / 267 / 367 | 1,886 |
| `throttled_relay` | 50 | 3 of 3 | 0 / 0 / 0 | 0 / 0 / 0 | 819 |
| `zone_loss` | 280 | 3 of 3 | 20 / 30 / 38 | 33 / 33 / 33 | |
| `full_pool`: 2,503 / 2,507 / 2,505 streams admitted, of which it requires 2,450 | | 3 of 3 | 0 / 0 / 0 | 0 / 0 / 0 | |
| `amplification` | | 1 of 1 | 0 | 0 | |
| `noisy_hosts`, 1.046 dispatches per frame | 250 | 1 of 1 | 20 | 33 | |
| `capacity_loss` | | 1 of 1 | 105,450 | 10,333 | |

The first runs of `stalling_fleet` and `shared_worker_stalls` had 5.3% and 2.1% steal, and every other run of a59c82c under 1%. In the third of `relay_silent` the load generator
lagged by up to 27 ms, against 15 and 10 in the others. Only `capacity_loss` shed a stream, and no run had a wrong frame.

The fleet moved 226, 4 and 2 streams. The independent timer saw no stall of 100 ms in any run, so the steal came in shorter pieces. Before the surplus of wins stayed with its stream, `throttled_relay` had 0, 70 and 58.
Other changes landed in between, so these runs do not prove that this one fixed it. Earlier real runs of this work: `stalling_fleet` 1,652, 1,479, 1,378, 1,417 and 1,260; `stalling_relays` 510 and 212; `throttled_relay` 235; `noisy_hosts` 41.

## Left to do

- `stalling_fleet` has only 10% of margin, and `relay_silent` missed once, which is not traced.
- The runs on many hosts. `host_stall_blank_ppm` in the report separates the blanks during stalls of the clients' own host; only its arithmetic has a test.
- Relays that all starve alike are still ejected in turn: with 7% steal, `full_pool` moved over half of its streams.
- A move that made things worse is not undone for 60 s.
- Deferring a resumed relay's backlog, as above.
- A stream whose two relays stall asks the controllers only after 1 s.
- The hedging of frames without a payload has no test of its own.
- A class of stream that is sent twice and that admission counts twice, if distant publishers gain from it.
