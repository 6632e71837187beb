# Load threads that fall behind

## Problem

In some runs of `registry.toml`, all streams of one load thread were late for about 0.4 s in the client legs. No deadline was missed, and
the generator lagged by only 49 ms. The suspects were a blocking call in `bench`, the client library, the read budget, and BBR's
round-trip probe, because one case came 41 s after the connections opened.

## Measurement

A temporary probe logged each load thread's CPU time, run-queue wait, page faults and loop iterations every 100 ms, and `TCP_INFO` of
every socket with a backlog.

- Nothing blocks. In each episode, CPU time and run-queue wait add up to nearly the whole interval.
- A thread with 11,250 frames/s used 75 to 77% of a core, or 68 µs a frame. Its share had been sized for half a core.
  The profile is flat: 35% kernel, 27% TLS, and no function above 6%.
- An episode begins when the thread shares its core: for 0.3 to 0.4 s it waited in the run queue for half of the time. Those two runs had 25 and
  27% steal; a third with 6% had no episode.
- An iteration publishes every due frame, but reads at most 256 KiB from each of ten relays: 619 to 650 frames in three iterations. So
  the whole deficit appears as a closed receive window, and little of it as generator lag. The congestion window stayed at 16 or more.

## Options

One thread's share of the scenario (375 streams, 10 relays), with a busy loop on the core of one load thread. Three runs each, alternating.

| Option | Late frames, 1 s of sharing | p99.9, ms |
| --- | --- | --- |
| One thread | 0 / 1,567 / 0 | 43 / 179 / 53 |
| One thread with a read budget of 4 MiB | 0 / 0 / 0 | 61 / 38 / 91 |
| **Two threads (chosen)** | 0 / 0 / 0 | 37 / 37 / 38 |

The run with late frames matches the original fault: 372 streams, a blank run of 267 ms and a generator lag of 44 ms. A larger budget
adds no CPU time, so it moves the deficit to the generator. `bench` now starts a thread for each 6,000 frames/s instead of 12,000.
The offered load is the same, but each relay has twice the egress connections.
