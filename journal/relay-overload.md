# A relay that lacks CPU time

Admission trusted `relay.max_frames_per_second`. Under host steal whole runs had 50 to 70% blanks and a p99 of seconds,
because a frame's deadline starts when the relay reads it, and the queue before that is invisible.

All figures are from real clusters on one 8-core virtual machine, with `bench/measure_overload.py`. One relay has one
core and shares it with busy processes for 10 s of 18. The machine's own speed varied by about 20% between runs, so only
alternating runs compare.

The sections before [One rule](#one-rule) describe release 0.2.0. [gray-relays.md](gray-relays.md) has since replaced the rule
for shared stalls, and extended the limit to the workers.

## Result

550 streams on one relay, which is left a third of its core. Three alternating runs:

| | Without the limit | With it |
| --- | --- | --- |
| Blank per million | 578,444 / 545,421 / 592,407 | 355,838 / 371,081 / 466,675 |
| p99 delay | 2,048 / 3,424 / 2,687 ms | 272 / 199 / 281 ms |
| Intact streams once the limit has settled | 0 | 226 to 281 / 184 to 247 / 128 to 140 |
| Blanks for each stream that was never shed | no such stream | 39 / 20 / 36 |
| False quarantines | 4 / 0 / 0 | 0 |

The blanks of the kept streams are at the start of the shortage, except for one stall of the host after it. Shedding ended
0.5 to 1.5 s after the competitors.

| Case | Without the limit | With it |
| --- | --- | --- |
| 900 streams on 3 relays, one left a third of its core | 126,586 per million (one run) | 4,942 / 5,986 / 5,794; about 150 streams shed for under 1 s, then handed over |
| 550 streams, half of a core: barely overloaded | 126,293 / 189,024 / 118,906, on every stream | 66,397 / 91,832 / 216,963; 6 to 24 blanks for each kept stream |
| 550 streams, stopped for 60 ms of every 120 | not run | 314,818; 19 blanks for each kept stream, p99 224 ms |
| 600 streams, stopped for 80 ms every 2 s | not run | 0, nothing shed |
| 850 streams at 85 to 94% of a whole core (`measure_relay.py`) | not run | 0 / 0 / 0 |

The third barely overloaded run shows the price: the limit settled at 340 to 370 streams where the relay almost carried
550. Shedding decides who gets the blanks, and near the capacity it adds some.

## What to measure

| Signal | Outcome |
| --- | --- |
| CPU time of the thread | Not tried as a trigger: a starved relay shows 30%, like an idle one. |
| Idle time, as a linear estimate of capacity | Wrong. The loop was 75% busy with 150 streams and 82% with 500, because a busier loop makes longer batches. Raising the limit in proportion took 3 s. It now serves only as "there is room". |
| Three long iterations, the last over 28 ms | Shed half of the streams during an ordinary ramp, with no frame late. |
| The same at 47 ms | Once in four runs at 95% load, one 55 ms iteration cost 5,098 shed frames, again with no frame late. |
| Two at 47 ms, and a quarter of the frames slow (chosen) | No shedding at a steady 90 to 100% in four runs. |
| Only iteration lengths | Missed a backlog for 1.5 s in which every kept frame was black. Each connection has a read budget, so I believe that results queued in the 12 worker sockets; iterations stayed under 40 ms. Hence the rule on slow frames without idle time. |
| Only between iterations | At about five times the capacity, one iteration took 3 s. The relay now also checks at each input frame, and does not count gaps, which are stalls. |

A late wake-up from the coalescing sleep counts as busy time, since another process has the core.

## Shed frames are not free

I expected a frame without a payload to cost a tenth of a whole one. With 699 of 700 streams shed and one header per
read, the relay still needed over a quarter of a core: the system call costs more than the cipher. Streams kept of 450 on a
third of a core, one run each:

| A shed publisher sends | Kept |
| --- | --- |
| Whole frames, as clients of release 0.1 do | 105 |
| A header for each frame | 141 |
| Three headers at a time (chosen) | 176 |

Not reading those sockets at all would be cheaper, but their publishers would take the silence for a failure and move.

## Raising the limit

| Rule | Outcome |
| --- | --- |
| Up to 85% busy, by 11% or more per 100 ms | A moment of faster hardware raised it twice, and the relay overloaded again. A relay that had run at 93% would never get its last streams back. |
| Slowly on to 95% | With a competitor it reached the capacity within seconds, and 3,700 frames of all streams were lost. |
| In proportion to the distance from 85%; on to 95% only if at most a fifth is shed (chosen) | Usually constant, or rising, for the whole shortage. In 1 of 4 runs of that version the hardware slowed and a second step followed. |

## Two surprises

**One slow relay blacked the whole pool.** Its late canaries looked like slow workers, and the leader shed every stream
for seconds. A delayed relay now reports canaries without a latency.

**The benchmark's ramp was an overload.** 150 new streams per second on a relay near 90% cost 1,200 to 19,000 frames of the
running ones, hidden in the warm-up. A saturated relay now tells the leader to place elsewhere, a limit that is new or rising
yields `UNAVAILABLE` instead of a refusal, and the benchmark ramps for 10 s. The saturation flag does not prevent
the overload at 150 streams per second: the relay still shed in 3 of 4 runs.

## Open

The start of a shortage costs every stream of the relay 0.2 to 1.3 s. Most of it is the wait that tells a shortage from a
stall, and then results that the relay must read although their frames are already black.

## Omitted payloads counted as invalid input

A run of `cold_restarts` with a third of the machine stolen had 8 `invalid_input` frames, although the generator sends none. The
relay accepted empty payloads only until the first whole frame after shedding ended. A publisher that lags by more than the gap
between two periods of shedding sends whole frames and then empty ones again. A unit test reproduces that sequence; I did not trace
the run itself. The frames are black either way, but the reason blamed the client. An empty payload is now `shed` on every stream
that the relay has ever shed.

## One rule

The limiter above inferred the queue from the lengths of iterations, with four triggers and 22 constants, because a frame's
deadline began when the relay read it. Two faults followed. After 3 s without CPU time, frames that were 2.6 s old were
processed and shown. And hosts that lose their cores for up to 0.7 s shed 25,801 of 40,000 streams with workers 12% busy, since
every trigger fired within 300 ms.

**Arrival times.** I expected kernel timestamps to settle the first fault. They do not: TCP keeps one timestamp for a read, that
of the newest segment, and frames behind a closed window have not arrived at all. A backlog therefore looks young.

| Estimate of a frame's arrival | Outcome |
| --- | --- |
| The timestamp | Too late for every frame of a backlog but the last |
| The previous distinct timestamp | Not built: it ages every frame of a healthy stream by one interval |
| The previous frame plus the declared interval, always | Not built: a publisher that sends less than it declared would age without bound |
| The same, only from a stall of this relay on and while frames follow each other at once (chosen) | Exact for a steady publisher; for others too early by at most the stall |

**The rule** is CoDel's. A backlog is a quarter of the frames over 93 ms with under 15% idle time. One that stands for 1 s halves the
limit. My first threshold, the old 105 ms, let single samples of a marginal overload reset the interval, so nothing was ever shed.
The interval is a real trade: a true shortage now costs every stream at least a second, where the old triggers needed 0.2 s.

My first version also reset the interval at any sample with 3% idle time. On real processes that was much worse than the old limiter
(550 streams, a third of a core, one run each): 653,259 blanks per million against 353,700, and 6 s instead of 1 s until the kept streams
were intact. I believe that dropping expired frames gave the loop moments of idle time, which reset the interval and raised the limit; I did
not trace it. Such a sample now resets nothing, only time without late frames counts against the interval, and the limit does not rise
while frames are late.

| 550 streams, a third of a core for 10 s; one run each, not alternated | Blank per million | Until the kept streams are intact | p99 delay |
| --- | --- | --- | --- |
| Release 0.2.0 | 353,700 | 1 s | 180 ms |
| First version | 653,259 | 6 s | 909 ms |
| Now | 471,421 | 4 s | 918 ms |

So a sudden, lasting shortage on one relay is still clearly worse than it was. The backlog of the first second must be read and decrypted
before shedding helps, and the limit is halved twice more meanwhile. Raising the limit is then fast. An earlier first step for a backlog that
keeps growing would help here, but is what a burst of steal looks like too.

Two relays with 40 streams, left under 1% of one core for 3 s:

| | Release 0.2.0 (one run) | Now (three runs) |
| --- | --- | --- |
| Visible frames over 150 ms | 226 | 69 / 48 / 68 |
| Longest delay of a visible frame | 2.2 s | 1.4 / 0.2 / 0.5 s |
| Last blank after the shortage | 1.2 s | 0.8 / 0.2 / 0.2 s |
| A new stream is published after | 6.5 s | 1.1 / 1.1 / 0.6 s |

Black outputs are still up to 2.6 s late, since a relay that does not run sends nothing. Before I also checked the deadline at emission,
frames that were verified in time waited behind an earlier one and went out after 1.9 s. The late frames that remain are, I believe,
mostly those of connections that opened during the shortage, whose backlog the relay first reads after its timer has run again. Treating
the 100 ms after a stall as part of it would catch them, but would also blank the first frames of every move to a noisy host; not built.

The 10 ms sampling timer is gone too, which saves 100 wake-ups a second on each loop.

| Lines / named constants | Before | After |
| --- | --- | --- |
| `cpu_limiter`, `overload_guard`, `overload_relief`, `stall_detector`; now the first two, `overload_migrator`, `arrival_estimator`, `stall_monitor` | 532 / 30 | 349 / 17 |

## Stalls that many relays share

Publishers leave a relay after 200 ms of silence, so each long burst of steal moves all its streams, and the rebalancer moves them
back. A relay's own history cannot prevent the first move, and 200 relays have 200 first moves. The leader therefore tells every
relay when three or more have stalled recently, and their publishers then wait 1 s.

Simulated, one run each: 400 streams on 10 relays, each paused for 150 ms every 2.5 s and for 600 ms every 20 s.

| | Streams moved | Blank per million |
| --- | --- | --- |
| Publishers move after 200 ms | 353 | 20,023 |
| They wait 1 s (chosen) | 0 | 30,402 |

So this is not free: a move does save frames of a long stall, at least where, as in the simulator, its standby is running and
handshakes are cheap. I chose stability because moves cost controller work, handshakes and locality on hosts that are already short
of CPU time. With the short stalls of `noisy_hosts.toml`, and with 35% of simulated steal in `control_plane.toml` at a tenth of its
size, it changes nothing: the latter gave 36 per million and 210 moves, those of the killed relay, both ways.

## Packets outside dispatch

Counted from the protocol, for one stream of 30 frames/s: 30 inputs, 30 outputs, 10 acknowledgments, and 0.5 pings and pongs on
the standby connection. Acknowledgments are sent when a frame arrives, so they wake the relay no further. They cannot be rarer,
because released clients ping after 110 ms without one, which costs two packets instead.
