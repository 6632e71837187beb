# Running on many hosts

The goal was `full_scale.toml` on real machines. It was not reached: the machines' network carries about 40% of
it. `docs/results/scale.md` has the final figures. This entry has the steps to them. The hosts were up to 256 virtual
machines whose traffic passes through a single-threaded user-space tunnel. Each figure is one run unless it
says otherwise, and the product changed between steps.

## How the hosts cooperate

Each host computes the whole plan (streams, churn, writes) from the seed and runs a shard of it. A creator's
writes and frames share one thread, so the P4 check needs no clock comparison.

| Option for events | Outcome |
| --- | --- |
| Every host computes the targets | Right for `random`. For `busiest` and `leader` each host asks at a slightly different time, and with 33 streams ending a second they can disagree, so that no relay or two die. Rejected without a run. |
| Host 0 selects and serves the targets | Chosen. The same small API also announces the start time, so no paid time is spent on a guessed margin, and a host that fails to start stops the others. |

A real disagreement would be invisible in a passing report, which is why the report lists each event's nodes.

## Finding the limit

| Run | Hosts | Blank ppm | p99, ms | Observation |
| --- | --- | --- | --- | --- |
| `peak.toml` | 1 shared, 16 cores | 999,848 | 13,369 | 34% steal; generator lag 13 s |
| `peak.toml` | 10 × 4 cores, mixed roles | 894,200 | 12,124 | hosts 88% busy, less than half of it ours |
| `peak.toml` | 10 × 8 | 76,592 | 1,982 | hosts half idle; tunnel thread at 81%; TCP round trip 27 to 39 ms |
| `peak.toml` | 12 × 8 | 48,245 | 237 | |
| `peak.toml` | 30 × 4, one role each | 299,203 | 7,111 | worse with more hosts |
| the same, 1,200-byte frames | 12 × 4 | 197 | 92 | so packets cost too, not only bytes |
| 400 streams, 2 relays | 6 × 4 | 577,768 | 4,588 | 160 MB/s and 15,000 packets/s each way on a relay host |
| 400 streams, 4 relays | 12 × 4 | 18 | 54 | 80 MB/s |
| one fifth | 54 × 6, mixed roles | 671,950 | 655 | clean up to about 115,000 frames/s |
| one fifth | 126 × 4, one role each | 224,705 | 2,720 | clean up to about 3,900 frames/s for each relay |

The last ramp gives the limit: 3,900 frames/s × 12.5 KB × 2 is about 100 MB/s each way. The target moves each
frame four times, 60 GB/s in all, or 240 MB/s on each of 250 hosts. More hosts would not help, because one
relay alone needs 150 MB/s. I did not spend a run on confirming that.

Wrong guesses:

- *More cores will fix it.* Doubling them left half idle; the tunnel is one thread.
- *More hosts will fix it.* 30 hosts were worse than 12. With 10 load shards and 10 relays, `stream % 10`
  follows round-robin placement, which would put a relay's whole output on one egress connection. I rotated the
  shards at random; together with a faster relay that gave 143,000 to 163,000 ppm, so the correlation was at
  most half of the cause. I did not measure it alone.
- *BBR's pacing is the cause.* CUBIC without slow start after idle, on the same hosts: 163,389 and 143,321 against
  97,346 and 86,417 ppm for `peak.toml`; 224,705 against 207,838 for one fifth. It helps, and it is not the cause.
  The final runs use it.

## The control plane at the full node count

To find controller limits cheaply I ran 200 relays, 3,000 workers and 40,000 streams at 3 frames/s of 1,200 bytes
on 54 hosts. Each controller used 0.5 cores before any fault. After 300 verdicts it rose to 0.7, ten seconds later
all three saturated, relays went silent, 263 drains and 20,000 quarantines followed, and clients sent 1.1 million
placement requests, 60% to controllers that did not lead. It did not recover. Most hosts were stopped
before they wrote a report, so that run says nothing about the invariants.

Changes:

1. The batch interval for verdicts grows with the relay count (50 ms at 200). At 10 ms it allowed 20,000 messages/s.
2. The controller's loop coalesces for 1 ms, because 12,000 heartbeats/s each cost a wake-up.
3. Clients back off (made later, in the client library). `NOT_LEADER` answers to Resume: 27,253 before, 163 after.

With 1 and 2, on 256 hosts with the controllers alone on theirs, the mean was 0.38 cores and there was no
collapse in four runs. The layout changed at the same time, so **I cannot say what each change gained by itself, or
that the collapse is gone on overloaded hosts**. Heartbeats are still 12,000 of a controller's (simulated) 19,000
messages a second; a longer period is the next step (`ten-times.md`).

| Full node count, 12.5 KB, 256 hosts | Blank ppm | p99, ms | Note |
| --- | --- | --- | --- |
| 7.5 frames/s, 50,000 creators, BBR | 7,607 | 136 | the worst load hosts had 13 to 36% steal; the median host had 6,500 ppm |
| 3 frames/s, BBR | 3,079 | 68 | **4,515 missing frames**, see below |
| 7.5 frames/s, 1 million creators, CUBIC | 1,791 | 89 | final |
| 5 frames/s, 2,000 admissions/s, CUBIC | 314 | 49 | final |

## Runs with missing frames

- At 3 frames/s one host lost most of its connectivity from 61 s to the end: all controllers logged its relay as
  silent, and 31% of its own streams' frames were blank against at most 1.5% elsewhere. Its subscribers could not
  read 112 streams to their end.
- One fifth at 6,000 frames/s for each relay with BBR: 38 frames of one stream did not arrive within 5 s of the
  end. Egress was up to 5 s behind at p99.9. That run cannot be repeated, but see "Late or missing" below.
- In the first 4-core run, 338 publishers lost their streams under CPU starvation (310,613 frames). That was a
  product defect, since fixed; of 8,000 publishers in a later overloaded run, one still ended with
  `UNKNOWN_STREAM`, without a missing frame.

No run that produced a report had a wrong, duplicate, reordered or stale-reference frame, or a lost write.

## Errors of the benchmark itself

- **Face writes shared the load thread.** With full store disks, retries opened hundreds of TLS connections a
  second and the generator fell 655 ms behind: 161,368 ppm, and 5,964 ppm for the power loss. On their own thread,
  both are 0. The generator's lag in the report is what showed it.
- **All streams ended with the run.** Each end costs a handshake with the standby, so the last 300 ms held 10 to
  42% of the late frames at 40,000 streams. The ends now follow the last frame by 150 ms. The burst still makes
  the leader lose its term, in all four runs on 256 hosts; see "The burst at the end" below.

## Late or missing

`scenarios/extra/stream_ends.toml` ends about 40 streams a second while relays and controllers are paused, cut off and
killed. With the whole cluster on one shared core, it reproduces frames that are missing at the end of a stream. Seeds 1
to 3:

| Missing frames | The benchmark waits 5 s after a stream's end | It waits 40 s |
| --- | --- | --- |
| First release | 472 / 706 / 1,204 | 0 / 0 / 0 (with the fix for old placements) |
| With [replicated ends](stream-ends.md) | 8,285 / 5,443 / 1,541 | 0 / 0 / 0 |

The counts on the left follow the machine's other load, which differed between the rows. I expected the lost end reports
to be the cause. They were not: every frame arrived, later than the benchmark waited. One handshake may take 10 s, so 5 s
was too short to call a frame lost. The benchmark now waits 40 s. A frame after 5 s still fails the run, as `overdue_frames`.

## The burst at the end

I had attributed the change of leader to the 40,000 ends alone. Two loads arrive together, and I can size both only on a
shared machine:

- **The ends.** Each was a request with a token and a ticket to all three controllers, besides the relays' statuses. The
  requests are gone ([stream-ends.md](stream-ends.md)). `EveryStreamEnds` in `scale_test.cpp` measures what remains for the
  leader, without sockets: 0.55 and 0.74 s of CPU time for 40,000 ends, on cores with over three times as many runnable
  threads. A follower takes over after 1.4 s. I did not spread that work over time, so a host half as fast is near the limit.
- **The benchmark's read-back** of every creator that streamed, which starts 300 ms later and goes to the first
  controller. With 4,000 streams it cost that controller about 0.7 s, against about 0.1 s for the ends.

The HTTP server ran every waiting request in one iteration of the loop. With `wrk` holding 8,000 connections to the leader
and one follower killed, the relays' health age reached 0.44 to 1.34 s in seven runs, and the leader was replaced in one.
Handlers now get 2 ms of each iteration: 0.37 to 0.61 s in five runs, no change of leader, and the same 4,000 to 5,000
requests/s. In the steady state the age fell from about 0.33 s to 0.2 s, of which 0.1 s is the report period. The remaining
peak is in the first second, probably from `wrk` sending many handshakes at once. The 256-host run has not been repeated,
and I did not reproduce the saturation of all three controllers described above.

## Still open after release 0.2.0

- 88 to 99% of the remaining blanks are verified frames that arrive late. They track the hosts' steal time only
  at the extremes, so I attribute them to the tunnels without having separated the legs of the path.
- At the full node count, a stream's first frames are sometimes blank during the ramp (about 1,000 frames for
  40,000 streams).
- 43 false quarantines in the largest run ([quarantine.md](quarantine.md) removes one cause), and a p99 face write of 2 s: every write waits for all 200 relays, so
  the slowest host sets it.

## Release 0.1.0 on up to 256 hosts of 4 cores

These were the published figures until the full rate ran ([full-rate.md](full-rate.md)). Clients were remote.

### Results

In every run 2% of the workers turn gray and 8% slow; the last three also kill a relay. None has a wrong,
duplicate, reordered, missing or stale-reference frame, a lost write, or a refused stream. Bold figures miss
the scenario's limit.

| | `peak_30_relays` | `fifth_120_relays` | `admission_rate` | `full_count` |
| --- | --- | --- | --- | --- |
| Changed from the target's proportions | 3× the relays | 3× the relays | 5 frames/s, 50,000 creators, 20 s ramp | 7.5 frames/s |
| Runs, hosts | 4, 64 each | 1, 256 | 1, 256 | 1, 256 |
| Streams | 2,000 | 8,000 | 40,000 | 40,000 |
| Relays, workers | 30, 150 | 120, 600 | 200, 3,000 | 200, 3,000 |
| Frames/s | 60,000 | 240,000 | 200,000 | 300,000 |
| Worker utilization | 74% | 73% | 16% | 23% |
| Blank per million | **11, 11, 12, 18** | **468** | **314** | **1,791** |
| of which verified but later than 150 ms | 99% | 92% | 98% | 88% |
| Longest blank run, ms | 67 to **133** | **733** | **800** | **1,333** |
| p50 delay, ms | 22 to 24 | 24 | 21 | 28 |
| p99 delay, ms | 43.5 to **46.3** | 53 | 49 | **89** |
| Dispatches per frame | 1.002 | 1.002 | 1.004 | **1.0104** |
| Quarantine, ms | 231 to 253 | 291 | 516 | 625 |
| False quarantines | 0 | 0 | 2 | 43 |
| Canary share | 1.3% | 1.4% | 8.0% | 5.8% |
| p99 admission, ms | 21 to 42 | 47 | 344 | 369 |
| p99 face write, ms | 48 to 66 | 72 | 432 | 2,073 |
| CPU per frame: relay, worker, µs | 108, 114 | 108, 114 | 164, 172 | 134, 151 |
| Most sockets: relay, worker, controller | 295, 37, 261 | 649, 113, 996 | 2,147, 152, 3,887 | 2,463, 158, 3,878 |
| Peak MiB: relay, worker, controller | 43, 22, 38 | 47, 22, 116 | 50, 22, 142 | 66, 26, 222 |
| Controller cores: mean, busiest second | 0.10, 0.22 | 0.19, 0.46 | 0.40, 0.81 | 0.45, 0.76 |

The cost rows of `peak_30_relays` give the highest of its four runs. The canary rate for each worker is
fixed, so its share rises as the frame rate falls.

With the target's ratio of 6,000 frames/s for each relay, the tunnels of the relay hosts saturate: `peak.toml`
has 86,000 to 97,000 blanks per million, and `fifth.toml` 208,000.

### Controllers

| Load | Result |
| --- | --- |
| 3,000 workers start within 1 s | All are healthy within 7 s. |
| 2,000 admissions/s for 20 s | All are admitted. About 1,000 of the 2 million frames in those 20 s are blank. |
| 300 workers fail at once | The last real frame reaches one of them after 516 to 625 ms. |
| 1 million creators are imported | 112 s |
| 40,000 streams end within 0.2 s, and the benchmark reads their faces back | Every frame is delivered, but another controller takes over as leader. |

A controller is one thread. At the full node count it needs 0.4 cores on these hosts and peaks at 0.8, so give
each a host of its own. On hosts that also ran the store, with an overloaded network, all three saturated and
did not recover while the load lasted.

## Results of releases 0.1.0 to 0.3.0

### Evening peak

Release 0.3.0 on 252 quiet hosts of 6 cores. With 4 cores, the slowest hosts run out of CPU time at this load.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Blanks per million | **276** | **187** | **109** |
| Longest blank run, ms | **733** | **433** | 300 |
| p50 delay, ms | 26 | 27 | 26 |
| p99 delay, ms | **72** | **68** | **60.2** |
| Dispatches per frame | **1.015** | **1.013** | 1.008 |
| Refused streams | **10** | 0 | 0 |
| Quarantine, ms | 241 | 614 | 433 |
| p99 face write, ms | 87 | 80 | 82 |
| Relay CPU per frame, µs | 68 | 68 | 66 |
| Worker CPU per frame, µs | 105 | 104 | 103 |
| Most worker connections of a relay | 59 | 57 | 57 |
| Busiest controller, cores | 0.33 | 0.33 | 0.36 |

No stream was shed, and no healthy worker was quarantined. A relay used at most 132 MiB, a worker 26 and a controller 430.

Three quarters of the blanks missed their deadline, and the rest were verified but arrived after 150 ms. The median host had
none. They recur every 2 s, with cross traffic on the hosts' network: the period does not follow the keyframes. The late frames spent their time as follows:

| Leg, mean ms of the late frames | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Waiting in the load generator | 7 | 5 | 5 |
| Publisher to relay, and relay to viewer | 73 | 68 | 46 |
| Relay and worker | 74 | 77 | 70 |
| Waiting in the viewer | 35 | 32 | 51 |

For comparison, a bare load ran on the same hosts for 30 s before and after: 4,762 requests of 12,500 bytes a second on each host,
over 60 connections, with replies of 700 bytes and no hedging.

| | Before | After |
| --- | --- | --- |
| Round trips over 120 ms, per million | 1,649 | 2,696 |
| p99 round trip of the median host, ms | 36 | 30 |

![Timeline of run 2](../docs/images/scale-timeline.png)

#### On noisy hosts

The same 252 hosts for all three runs, with `--load-threads 2`. **Ejection does not help here, because the clients share their relay's starved host:** a
moved stream crosses that host's link twice instead of once. Runs 1 and 3 ejected such relays.

| | Run 1 | Run 2: release 0.3.0 | Run 3 |
| --- | --- | --- | --- |
| Relay hosts with over 40% steal | 5 | 8 | 15 |
| Blanks per million | **17,344** | **10,716** | **39,709** |
| Of those, on the ten worst client hosts | 85% | 98% | 82% |
| Client hosts without a blank, of 200 | 126 | 153 | 113 |
| Blanks per million on client hosts with under 10% steal | 94 | 35 | 612 |
| With 10 to 20%; 20 to 30% | 6,161; 11,746 | 316; 775 | 128; 1,731 |
| With 30 to 40%; over 40% | 61,622; 441,429 | 5,040; 256,358 | 55,736; 462,230 |
| Frames that a relay shed or could not finish | 54,309 | 346,031 | 97,948 |
| p99 delay, ms | **228** | **144** | **709** |
| Shed; refused streams | 11; 0 | 1,112; 0 | 393; **2** |
| Quarantines of workers without an injected fault | 329 | 860 | 622 |

The two refusals were timeouts. Run 3 also delivered 229 frames more than 5 s after their stream's end.

### Outages at that load

`scenarios/scale/outages.toml` also kills every controller for 25 s, and one failure domain of 10 relays in that time. In one run
of release 0.3.0 on quiet hosts, 5,926 frames per million were blank and the p99 delay was 94 ms. Two hosts that lost over 40% of their time to
other tenants had 89% of the blanks, and their relays shed streams for up to 40 s. The median host had none. Admission resumed
5.7 s after the controllers had started.

### Remote clients

With `--remote-clients` each frame crosses the network three times. `scenarios/scale/remote_clients.toml` is the evening peak
at a lower frame rate; one run each of release 0.3.0 on quiet hosts. Neither rate meets the limits.

| Frames/s in total | Blanks per million | p99 delay, ms |
| --- | --- | --- |
| 240,000 | **1,807** | **75** |
| 400,000 | **6,155** | **126** |

### Ten gray relays

`scenarios/scale/ten_gray_relays.toml` has 160,000 frames/s. It ran on 252 noisy hosts, with remote clients on the 120 that had been quietest; runs 2 and 3 left out one more.
No stream was refused or shed. The fault costs about 2,000 frames, nearly all in its first second. The rates before and after it vary with the client hosts that are starved at the time.

| Blanks per million | Run 1 | Run 2 | Run 3 | Mean |
| --- | --- | --- | --- | --- |
| Before the fault | 2,038 | 1,825 | 404 | 1,422 |
| In its first 3 s | 6,510 | 5,485 | 4,098 | 5,364 |
| Afterwards | 2,253 | 256 | 1,790 | 1,433 |
| The whole run | **2,527** | **1,456** | **1,341** | |

### The control plane

`scenarios/control_plane.toml` has the same nodes and streams with few and small frames, on 64 hosts of 4 cores. Each client has its
own TLS connection to a controller. No run below shed a stream or had a false quarantine.

| Three runs each | Release 0.3.0, quiet hosts | Noisy hosts |
| --- | --- | --- |
| Blanks per million | 0.6 / 6.7 / 0.8 | **1,548** / 417 / **1,057** |
| Moved streams, of which 200 lost their relay | 246 / 247 / 246 | **4,094 / 2,222 / 4,362** |
| p99 admission at 1,600 a second, ms | 81 / 160 / 172 | 154 / 175 / 549 |
| p99 face write, ms | 61 / 63 / 53 | 110 / 103 / 101 |
| Most worker connections of a relay | 53 / 43 / 53 | 54 / 50 / 46 |
| Busiest controller, cores | 0.32 / 0.29 / 0.26 | 0.31 / 0.31 / 0.31 |

On the noisy hosts, at most ten had any blank, their relays were ejected, and blank runs lasted **1.3 to 2.7 s**. One run of release 0.3.0 there had
8,390 blanks per million, 660 shed streams and 341 false quarantines.

Give each controller a host of its own. Importing 1 million creators takes 87 to 109 s.

### Host and network faults

These runs are of release 0.1.0. `scenarios/scale/host_faults.toml` on 16 hosts of 2 cores: 160 streams, 4 relays, 24 workers and 50 face writes/s
for 130 s, with two gray workers twice. One run for each row; blanks and delays cover the whole run. Every
invariant holds, all 6,200 writes are acknowledged, and quarantine takes at most 61 ms.

| Fault | Blank frames of 595,200 | p99, p99.9 delay, ms | p99 write, ms |
| --- | --- | --- | --- |
| None | 0 | 37, 48 | 39 |
| Power loss on all three store hosts, restarted after 7 s | 0 | 41, 61 | 9,634 |
| All three store disks full for 26 s | 0 | 47, 86 | 26,608 |
| Clocks of all node hosts stepped by 10 minutes, alternately forward and back, then restored | 0 | 40, 61 | 38 |
| 20 ms round trip and 0.1% loss between relays and workers | 0 | 56, 81 | 37 |
| One-way partitions of 7 to 8 s, in turn: a relay cannot send; a relay cannot receive; a controller and six workers cannot send | 396, at most 8 in a row | 48, 129 | 3,686 |
| A relay host and a store host destroyed; the store host replaced with an empty disk; then a second store host lost | 103, all on the 41 moved streams | 39, 88 | 2,023 |
