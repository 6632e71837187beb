# Hedging and shedding under steal time

It continues [hedging.md](hedging.md) and [shedding-order.md](shedding-order.md). Real runs are of `bench/run_scenarios.py` on a 32-core AMD EPYC virtual machine. *Noise* is the share of every core
that real-time processes take in bursts of 5 to 40 ms; in the simulator it is `--stall-share`. Figures are blanks per million.

## The problem

`stalling_fleet` had 10% of margin, `relay_silent` had missed once, and `full_pool` failed with 3% of steal. The first runs happened to meet a busy host, with 6 to 20% of steal beside the noise.
The fleet then moved 559 streams without any ejection, and 1,147 once relays shed. So the publishers' own comparison of their relays caused the moves, not the leader, as I had assumed.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| A publisher whose hedges cover its late frames needs 1.2 s of evidence for a move, not 0.4 s, and gets none to a standby that sheds. With 1.6 s, a zone's streams left a stalling relay too late. | 133 moves in a small simulated fleet with 20% noise and steal | 6, measured with 1.6 s |
| A resumed relay does not dispatch the frames that its standbys have delivered. Two real runs each. | 1,407 and 1,387; 1.059 dispatches a frame; 14,000 hedges to workers | 1,388 and 1,259; 1.026; 4,400 |
| The hedge delay grows gradually as the bucket drains | The table below | |
| Streams move back to an ejected relay after 10 s, then 30 s | 237 of the 250 blanks of the bandwidth cap in `gray_links` were two relapses | Not measured on many hosts |

I expected 40% from the second change, and it gave about 5%. A trace of the simulated fleet shows why: for 75% of the blanks both relays read the frame after 125 ms, or stopped with it. No two relays can save those.
Its first version delayed the whole backlog by one iteration of the loop, which cost 30% more blanks under noise. Skipping after stalls of under 140 ms hid a shortage of CPU time from the shedder.

### A silent relay with a little noise

With 5% noise, the simulator reproduces the miss of `relay_silent`. Of its blanks, 40% were hedged only after 100 ms and 30% were refused. Needless hedges kept the bucket under half, where the delay jumped to 110 ms.
Means of three to six seeds; one of ten relays stops for 280 ms every 4 s, or all stall as in the fleet.

| Hedge delay | One relay, 5% noise | 15% noise | Fleet, 5% noise |
| --- | --- | --- | --- |
| 110 ms under half of the bucket | 49 | 162 | 644 |
| 90 ms under half | 12 | 710 | 510 |
| Linear from a full to a half-full bucket (chosen) | 17 | 160 | 523 |
| Linear from three quarters to a quarter | 17 | 172 | 503 |

A fixed 90 ms empties the bucket in more noise. The linear delay settles where the bucket can afford it. A margin of 15 ms instead of up to 30 gave 46, and accepting hedges for 70 ms after a queue has begun gave 38; neither was kept.

## A host that lacks CPU time: more shedding does not pay

`bench/overload/adaptive_headroom.patch` keeps a resource idle by four times its recent share of missed frames. Both variants ran at the same time, each with 1,000 streams on 16 cores.

| Noise | Product: blanks; of which missed or late | With headroom |
| --- | --- | --- |
| 30% | 33,686; all | 82,630; 48,000 |
| 40% | 170,130; 163,000 | 219,400; 85,000 (also for the workers) |
| Simulated, 20% and steal | 62,235 | 293,237 |

A frame crosses five scheduling delays, and bursts of 40 ms add up past the deadline at any load. Shedding cures only the part that is a queue, and a relay cannot tell the two apart. So all streams still lose frames on such a host.

## A slow pool

Simulated, with and without hedging, four seeds each: 0 and 0 for workers of 22 ms, 413,700 and 412,600 for 40 ms, and 304,700 and 302,400 for 70 ms. With 100 ms for a tenth of the results, 16 seeds had 11,010 ± 600 and 10,000 ± 520,
which does not show a difference. Refusing hedges for a second after the pool had cost frames gave 11,130, and was removed.

## Shedding that never ended

In simulator seed 104, a relay whose cutoff was above its only stream believed that the cluster kept 39%, and so took 80% of utilization for a double overload. Its share was the leader's median, and restarted the other relays' shedding every 2 s.
Now the leader's mean counts only relays that shed a stream, and if none does, the utilization is that of the whole load. A restart also resets the count that ends the shedding.

Seeds 31406, 31542 and 31559 remain. All are small `witness` pools that are over 90% busy without a fault. In 104 the canaries of held frames took a quarter of the pool, and they grow with the relays that have streams; I infer the same cause.
Ignoring queues under 47 ms once all streams had returned cured none of them, and cost kept streams up to 185 frames with a raised quorum, so it was reverted.

## Gray links on 64 hosts

One run of 747217b had 1,039, against a limit of 100. `host_stall_blank_ppm` was 76; on one machine, stopping the load for 0.5 s put all 246 blanks into that field.

| Client hosts | Blank frames | When |
| --- | --- | --- |
| One with 60% steal | 3,142 | Throughout |
| Two with 15% | 702 | 15 to 20 s, without a fault; 70 to 80 s |
| The other 25, which had 167 per million | 67 | The delay of 70 ms, in its first second |
| | 326 | The loss, in the 5 s before the ejection |
| | 13 and 237 | The bandwidth cap: its start, and two relapses |

Hedging removed most of the cost of the delay and the cap, which had been 750 to 1,800 frames each. Loss between a relay and its viewers is invisible to the publisher, so it causes no hedge.

## Conditions that nothing was tuned on

Simulated, one seed, 6,000 frames/s; every relay stalls 5% of the time. Cells have blanks per million and moved streams.

| Relays; frames/s; stall in ms | With hedges | Without |
| --- | --- | --- |
| 4; 24; 180 | 344; 0 | 23,917; 214 |
| 7; 50; 300 | 1,594; 0 | 29,000; 120 |
| 16; 12; 450 | 1,667; 18 | 28,833; 500 |
| 12; 30; 100 | 0; 0 | 0; 16 |
| 5; 30; 800 | 2,256; 200 | 9,528; 200 |

The load generator of 02fe6bb, with 100 streams on five real relays, lost at most 167 ms to a silent relay. With a gray one, its last blank came 1.6 s after the fault began. Each ran once.

## The last runs were worse

On 35b368e, `full_pool` had 7,000 to 13,000 blanks during its ramp in all three runs, where a build with only the first two changes had 9 an hour earlier. The load generator's p99 lag had doubled in every scenario.
Other changes lie in between, among them the allocator and the record layer, and each set of runs had a new machine. The simulator shows nothing of it.
In a small local run the relays took 7,973 page faults in 6 s, against 19 before mimalloc and 2,271 without its decommit and reset.

On a 32-core Intel machine the ramp of `full_pool` does not show a regression, in one run each: 945 for a build with only the first two changes, 0 for b68b4ca, 0 without mimalloc's decommit, and 31,766 without mimalloc and huge pages.
So the load is near the machine's limit, and the last AMD machine may have been slower. That is not proved.

## The cutoff after the loss of the leader

`expired_cutoff_blanks_kept_streams` failed once. Its pool is 97% busy, and without the median each relay's noise could shed the last kept stream, which then lacked the margin to return.

| Build | Runs in which a kept stream lost frames; that failed |
| --- | --- |
| 845d842 | 4 of 10; 0 |
| b68b4ca | 1 of 10; 1 |
| The same target wait with and without a leader | 7 of 24; 1 |
| A relay keeps the last median while its own share is within about a stream of it (chosen) | 0 of 36; 0 |

A stream that is shed at the moment of the loss can now stay shed although it would barely fit.

## Left to do

0. Compare 35b368e with 845d842 on one machine, for the section above.
1. Detect packet loss sooner, for example from the relay's own retransmissions.
2. `full_pool` leaves 2% between its admitted streams and its limit, and slots take 5% longer with 7% steal.
3. In small clusters, relays that differ by over a fifth keep their own cutoffs for 1 to 2 s. They could follow the median if they reach as many slots as the leader counts.
4. The promise check saw one publisher's burst of 60 frames cost 10 other streams a frame, with `witness` and workers of two slots. The simulator, with four slots, does not show it.
5. The constants for moving and shedding are still 53, and 63 with hedging's.
