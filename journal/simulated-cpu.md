# CPU time in the simulator

## Problem

With the full node count on 64 noisy hosts, 0.2.0 blanked 8% of its frames and moved three quarters of its streams. The
simulator passed the same scenario, because its callbacks took no time: no node could be overloaded. Its random faults also
never removed all controllers while it demanded intact streams, so it had no opinion on the 1.5 s health lease.

## Options

| Option | Result |
| --- | --- |
| Charge each callback its measured CPU time | Not built. A seed would not repeat, and the time has neither system calls nor TLS, which are most of a message's cost. `--profile` keeps this figure beside the model. |
| A fixed cost for each message | Not built. A real loop reads a backlog in batches, so its cost per message falls under load. Without that, every overload would be permanent. |
| Fixed costs for each read, write, message, byte and handshake, with the real loop's order | Chosen. |

## Calibration

I set the costs from the relay's cost per frame on loopback, before the first run, and did not adjust them. All rows are
of the logic of 0.2.0, one run each.

| Figure | Model | Real |
| --- | --- | --- |
| Relay, 12,500-byte frames, 30 workers | 61 µs per frame | 40 to 76 µs with a small pool |
| Busiest controller at the full node count, `--cpu-slowdown 2` | 0.44 cores | 0.45 on the 4-core virtual machines |
| Most worker connections of a relay at the full node count | 1,833 | About 1,650 |
| Worker, 12,500-byte frames | 30 µs per frame | 83 to 101 µs |

The controller's figure is a prediction that happened to hold. The worker's is a miss: it pays for waking from sleep twice per
frame, which the model does not know. No scenario is limited by a worker's CPU, so I left it.

## What it finds in 0.2.0

| Run | Result |
| --- | --- |
| 40 random seeds with the outage phase | 30 fail, from a pause of 1.4 s, a slow CPU or a partition from the controllers |
| `controller_slow.toml --scale 0.3`, before the CPU model | Every stream is black for 10.7 s, as on real processes |

`control_plane.toml`, with `--max-stolen-fraction 0.35` except in the first row:

| Scale | `--cpu-slowdown` | Controller cores | Blank per million | Admitted | Moved | Shed |
| --- | --- | --- | --- | --- | --- | --- |
| 1, no stolen time | 2 | 0.44 | 0 | 40,000 | 200 | 0 |
| 1 | 2 | 0.42 | 47 | 40,000 | 211 | 0 |
| 0.2 | 10 | 0.43 | 1,886 | 8,000 | 1,093 | 14 |
| 0.2 | 16 | 0.72 | 174,074 | 2,646 | 2,690 | 2,685 |
| 0.2 | 22 | 0.87 | 213,757 | 1,445 | 1,459 | 1,450 |

I expected the second row to collapse, since it has the stolen share of the real run. It does not, probably because 50 nodes
shared 4 cores on the real hosts, and each has its own here. The collapse appears once the costs are high enough, and has the real
run's form: nearly every stream is moved and shed while the workers are 7% busy. So the model finds this kind of fault, but does
not predict the load at which it starts.

## What it found in the new code

| Seeds | Cause |
| --- | --- |
| 6 of 300 | A relay that became the standby of its own running stream took its publisher for a stale one, and ended the stream |
| 12 of 200 | When a partition of all relays from the controllers healed, a queued fence arrived before a new grant, and every relay lost its lease for an instant |
| 2 of 210 | An admission request that was delayed between a follower and the leader replaced the creator's newer stream |

All three were fixed. 260 new seeds then passed.

## Ten times the target

| Attempt | Result |
| --- | --- |
| All 32,000 nodes start within 1 s | Their handshakes need 16 s of each controller, which declared relays silent. I stopped it after 29 simulated seconds. The simulator now starts 1,000 nodes a second, workers first. |
| 400,000 streams at 0.5 frames/s | At a tenth of the size, the busiest controller used 0.24 cores, mostly for 10,000 `LocateRequest`s a second: a subscriber asks after 2 s without a frame. That was my scenario's fault. The ramp alone would also have saturated the leader. |
| 10,000 streams of 30 s, for the same 333 admissions a second | Chosen. The busiest controller uses 0.51 cores, and 0.68 in its busiest second. |

The run takes 26 minutes with tcmalloc on a busy machine, 19 of them before the load starts. Every relay receives the list of all
30,000 workers from each of three controllers and keeps it, so a relay's memory and start-up still grow with the pool, although its
41 connections do not.

The model held for 0.2.0 but not for the new controller: 0.05 cores at the target's node count, or 0.10 with `--cpu-slowdown 2`, against 0.32
measured with 40,000 streams. I did not find the cause. The candidates are work for each running stream, the HTTP and store
clients, and the wake-up that each message of a mostly idle loop pays.

## Checks that were wrong

- The outage phase first demanded intact streams when only some relays were cut off from running controllers. A controller must
  revoke such a relay's lease before it can acknowledge a write, so those streams move. The phase now cuts off all relays, and
  the random faults any number.
- A subscriber had 30 s to finish at the end of a seed. It now waits 70 s for a crashed publisher, so only that case gets 75 s.
