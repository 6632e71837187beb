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

One thread's share of the scenario (375 streams, 10 relays), with a busy loop on the core of one load thread. The table has the late frames
of every run; the options alternated, with at most 1.2% steal.

| Option | 1 s of sharing | 3 s of sharing |
| --- | --- | --- |
| One thread | 0 / 1,567 / 0 | 33,477 / 6,558 / 32,149 / 32,939 / 0 / 33,887 |
| One thread, and 4 MiB for each read and write of every role | 0 / 0 / 0 | 0 / 0 / 3,013 / 0 / 0 / 0 |
| Two threads | 0 / 0 / 0 | 0 in all six |

The run with 1,567 matches the original fault: 372 streams, a blank run of 267 ms and a generator lag of 44 ms.

I expected a larger budget only to move the deficit to the generator, since it adds no CPU time. It removes most late frames, probably
because longer iterations cost less for each frame. Both changes are built:

- A client reads up to 4 MiB from a connection in each iteration; nodes keep 256 KiB. With one thread and 3 s of sharing this alone gave
  126 / 3,505 / 2,364 late frames, against 33,916 / 45,477 / 19,669, with up to 20% steal. The frames of one read share one arrival time, so
  more of a backlog now counts as `client_network` and less as `viewer`.
- `bench` starts a thread for each 6,000 frames/s instead of 12,000. The offered load is the same, but each relay has twice the egress
  connections. In `registry.toml` relays took 93 / 89 / 85 µs a frame, against 91 / 87 / 79 for 0.3.0.

On a quiet machine with 32 cores, `registry.toml` had no blank in three runs with the added threads, and none in three runs of 0.3.0.
So only the experiment above shows the gain.
