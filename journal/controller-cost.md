# The cost of a controller

The goal is 0.15 cores at the target, and [the full runs](full-rate.md) had 0.26 to 0.36.

## Where it goes

Real processes on 6 cores of a shared virtual machine, with 8 workers and streams of 1 frame/s. 200 idle relays need over 3 cores and did
not run there, so `scenarios/extra/controller_cost.toml` has 100, with the target's writes and admissions. CPU time is from `schedstat` over 9 s,
under `perf record`, one run each.

| Load | Busiest controller; the others, cores | For each unit, above an estimated 0.025 cores | Largest parts |
| --- | --- | --- | --- |
| 100 idle relays | 0.085; 0.081 | 70 µs for each of a relay's 8.5 messages a second | Waiting and waking 22%, TLS 15%, socket calls 14%, walks over the relays 13%, HTTP probes 13% |
| 10 relays, 100 writes/s | 0.150; 0.073 | 1.2 ms where it is committed, and 0.5 ms elsewhere | libcurl 24%, the change record 18%, sending 13%, waiting and waking 11% |
| 10 relays, 33 admissions and ends/s | 0.082; 0.052 | 1.7 ms on the leader, and 0.8 ms elsewhere | Waiting and waking 18%, libcurl 16%, sending 14%, handshakes 11% |

Worker heartbeats were not measured: 150 a second at the cost of a relay's message are 0.01 cores. The sum for the target is 0.33, which agrees
with the full runs. A profile of the simulated `control_plane.toml` showed no large part that grows with the streams or workers.

No function dominates. The loop woke 1,000 times a second for one or two messages, and ran each with cold caches.

## Options

The host's speed varied by a factor of 1.7 within minutes, so each pair of this table ran at the same time, with 40 relays. One run each.

| Change | Busiest controller, cores | Sum of the three | Median write, ms |
| --- | --- | --- | --- |
| Coalescing for 5 ms instead of 1, with due timers first | 0.191 to 0.170 | 0.468 to 0.387 | 38 to 34 |
| Then at most one append in 20 ms | 0.182 to 0.163 | 0.379 to 0.339 | 28 to 37 |

`controller_cost.toml`, run alternately with 1 ms and with 5 ms:

| Run | Busiest controller, cores | Sum of the three | Its wake-ups/s | Median write, ms | p99 write, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.265 to 0.215 | 0.621 to 0.511 | 1,117 to 421 | 15 to 30 | 34 to 114 |
| 2 | 0.219 to 0.213 | 0.510 to 0.452 | 1,142 to 311 | 10 to 22 | 24 to 36 |
| 3 | 0.214 to 0.197 | 0.501 to 0.421 | 1,158 to 541 | 10 to 69 | 103 to 671 |

So it saves about 15%, and adds at least 11 ms to a write. The last run also had 9% of blanks. Earlier runs with 1 ms had up to 17%, so I attribute
that to the shared host, without having traced it.

The longer interval alone saved as much CPU time, but the median write took 49 ms instead of 19, with 100 relays. Each step that a handler deferred with
a timer waited for a whole interval.

Spacing the appends is not in the product. Writes to one creator are sequential, so the busiest creator's queue grows with the latency, and the p99
of 61 ms at full size has a limit of 100 ms. It would not reach the goal either.

The longer interval is not in the product either. In `control_plane.toml` on 64 hosts, one run each, the busiest controller took 0.306 cores with it and
0.305 without, and the p99 of a write was 110 and 103 ms.

**The goal is still missed.** Not tried: a store client without libcurl, and one periodic message from each relay instead of three.
