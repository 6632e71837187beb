# Where the time goes at evening peak

**The question for many hosts.** One machine carries a twentieth of the cell, over loopback and without other tenants. At 40,000
streams, do the hosts compute, send or wait, and which hosts make the tail? The answer decides what to speed up first.

**The answer: the hosts mostly wait, and the tail is the cluster's own reaction.** A tenth of the hosts has 94% of the blanks, and 93% of all
blanks are on streams that the cluster or a client had moved. Coordination comes first; CPU time for each frame second.

## The run

One run of `scenarios/full_scale.toml` at full size, with 02fe6bb as it is packaged (OpenSSL 3.0, BBR): 40,000 streams, 200 relays and 3,000
workers on 252 virtual AMD EPYC hosts of 6 cores. They were noisy: the median relay host lost 9% of its time to other tenants, a tenth over
27%, and the worst 59%. Their traffic passes through a user-space tunnel. Each stream's clients run on the host of its first relay.
72.0 million frames were measured, and none was wrong, missing, duplicated or reordered.

`bench/time_budget/record_host.py` wrapped each host's command, and `summarize.py` made the tables. The start-up row is from the relays' logs,
and the legs of a typical frame from two samples of each relay's `frame_delay_seconds` and of `ss -ti`.

## The table

| | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| **The whole job** | | | |
| Blanks per million | About 1 (a) | **25,767** | Moves, below |
| Frame delay: p50; p99, ms | 15; 28 (b) | 28; **367** | The same |
| Admission at 1,600 a second: p50; p99, ms | 8 (c) | 111; 500 | Not traced |
| Face write: p50; p99, ms | 7 (d) | 44; 467 | Not traced. A write waits for every relay that has the creator. |
| CPU time for each frame: relay; worker; client and checker, µs | 19 for the relay (e) | 71; 95; 74 | |
| **Phases: half; 90%; the last of the 200 relay hosts** | | | |
| Relay ready, s after the first host's start | | 2.6; 4.3; 4.6 | No tail |
| A million creators imported, s | | 101 for all | Waiting for others: one host imports, and 251 are idle |
| 95% of the full rate, s into the ramp | 23.8 | 24.0; 24.1; 25.8 | No tail to speak of |
| Steady state: the host's p50 delay, ms | 15 | 27; 35; **416** | A slower machine, then more work |
| Steady state: the host's p99 delay, ms | 28 | 60; 166; **3,670** | The same |
| Steady state: the host's blanks per million | 0 | 61; 27,557; **964,857** | The same |
| Exit, s after the last frame was due | | 6.6; 7.2; 7.4 | Waiting for others: all hosts end together |
| **Core time in the steady state, %: the best 90%; the worst 10% of those hosts** | | | |
| Computing: relay, workers and clients in user space | | 12.8; 10.7 | |
| Sending and receiving: the same processes in the kernel | | 8.1; 7.8 | |
| Other processes and kernel threads, mostly the tunnel | | 22.8; 17.8 | |
| On disk (I/O wait) | | 0.0; 0.1 | The disk is busy 0.5%; 1.1% of the time |
| Waiting for the hypervisor (steal) | | 10.0; **34.0** | |
| Idle: waiting for the next frame or a worker's result | | 45.9; 29.3 | |
| Frames whose relay is on another host than their clients, % | 0.25 (f) | 0.3; **38.0** | |
| **A typical frame on the best 90%, mean ms** | | 30.3 | |
| In a worker's slot | 13.6 | 14.3 | |
| Round trip to the worker, as TCP estimates it | 2 | 8.5 | |
| Batching, queues and waiting for a core, by subtraction | 0.2 | 5.9 | A relay is runnable without a core 10% of the time |
| From the publisher and to the viewer, by subtraction | 0.1 | 1.6 | |

How the limits are counted:

- (a) Hedges hide every worker fault. The killed relay costs what a crash costs on one machine. This ignores the hosts' stalls. An independent timer
  was over 100 ms late during 7% of the blanks, so a system that loses only those has about 1,900 per million on these hosts.
- (b) The scenario's service time, 13 and 26 ms, and one idle round trip of 2 ms.
- (c) Four round trips: TCP, TLS, the request, and the installation on the relays.
- (d) Three round trips (client, store quorum, relays) and a sync of 1 ms.
- (e) The kernel's copies, the cipher and the hashes of one frame, calculated for an Intel Emerald Rapids core. A minimal forwarder takes 27 there.
- (f) The streams of the killed relay, one of 200, for half of the measured period.

## The tail

| Steal of the client's host, % | Hosts | Blanks per million |
| --- | --- | --- |
| Under 3 | 24 | 63 |
| 3 to 10 | 86 | 167 |
| 10 to 20 | 57 | 6,772 |
| 20 to 30 | 16 | 41,415 |
| Over 30 | 17 | 240,604 |

I expected stalls: a host that stops for longer than the deadline loses frames, whatever the system does. They explain 7% of the blanks at most.
Three quarters were verified in time, with a mean of 33 ms in the relay and the worker, and then spent **417 ms between the clients and the relay**.

1. A host with much steal has a slow tunnel, so its relay's canaries are slow. The leader ejected relays 39 times, 35 of them for a slow path to the
   workers. The rule for zones stops protecting a relay once three quarters of its canaries take over 105 ms. Relays also declared an overload 51 times.
2. Either moves streams to another host, but their clients stay. A frame used to cross the slow link once, on its way to a worker. Now it crosses
   it twice, to the relay and back.
3. The link saturates, and nothing measures that the move made it worse. The longest blank run was 55 s.

| Streams | Count | Blank frames |
| --- | --- | --- |
| Moved | 5,717 | 1,723,936 |
| Not moved | 36,824 | 131,031 |

This does not show what the moved streams would have lost at home: they are on the worst hosts. The best evidence is host 162, which had 51% steal and
kept 77% of its frames at home, and lost 32,000 frames. Hosts 124 and 87, with 59% and 51%, kept none, and lost 347,000 and 269,000. Release 0.3.0, which ejected nothing, had
10,716 per million on hosts of similar noise, against 17,344 and 39,709 for versions that did ([docs/results/scale.md](../docs/results/scale.md)).

The injected faults are the smaller part. The 5 s after 300 workers failed had 200,000 blanks, 16,000 of them shed, and the 5 s before had 136,000.

## What follows

1. **Judge a move or a hedge from end to end, at the client, and undo one that lost.** A hedge crosses the same link as a move, so hedges must back off to
   nearly nothing while they lose.
2. Hosts under 10% steal have 63 to 167 blanks per million, so the limit of 25 needs hedging too, and not only the end of harmful moves.
3. The typical frame is within twice its limit. Of the 15 ms above it, 6.5 are the tunnel's and about 6 are batching and scheduling.
4. The product and its clients take 21% of the cores. Halving that saves 140 cores, and would by itself change few blanks.
5. The import's 101 s are half of this benchmark's cost.
